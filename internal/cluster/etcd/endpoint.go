package etcd

import (
	"cmp"
	"context"
	"math"
	"math/rand/v2"
	"net/url"
	"slices"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/keepalive"

	"github.com/pocket-arena/sparecast/internal/cluster"
)

const (
	keepaliveInterval = 10 * time.Second // gRPC's minimum.
	penaltyDuration   = 2 * time.Second
)

// endpoint is the client's path to one member.
type endpoint struct {
	name       string
	connection *grpc.ClientConn
	local      *supervisor               // Set if the member is in this process; its calls then bypass gRPC.
	penaltyEnd atomic.Pointer[time.Time] // Until then, other members are preferred.
}

func (s *Store) newEndpoint(member Member) (*endpoint, error) {
	security := insecure.NewCredentials()
	if s.options.TLS != nil {
		config, err := s.options.getTLSInfo().ClientConfig()
		if err != nil {
			return nil, err
		}
		config.Time = s.options.TLS.GetTime
		security = credentials.NewTLS(config)
	}
	address, err := url.Parse(member.EtcdClientURL)
	if err != nil {
		return nil, err
	}
	e := &endpoint{name: member.Name}
	e.penaltyEnd.Store(&time.Time{})
	if member.Name == s.options.Name {
		e.local = s.supervisor
	}
	e.connection, err = grpc.NewClient("passthrough:///"+address.Host,
		grpc.WithTransportCredentials(security),
		grpc.WithNoProxy(),
		grpc.WithDisableRetry(),
		grpc.WithConnectParams(grpc.ConnectParams{
			Backoff:           backoff.Config{BaseDelay: 50 * time.Millisecond, Multiplier: 2, MaxDelay: 250 * time.Millisecond},
			MinConnectTimeout: 2 * time.Second,
		}),
		grpc.WithKeepaliveParams(keepalive.ClientParameters{Time: keepaliveInterval, Timeout: 2 * time.Second, PermitWithoutStream: true}),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(math.MaxInt32)),
	)
	return e, err
}

func (e *endpoint) penalize() { e.penaltyEnd.Store(new(time.Now().Add(penaltyDuration))) }

func (e *endpoint) runTransaction(ctx context.Context, request *pb.TxnRequest) (*pb.TxnResponse, error) {
	if e.local != nil {
		if i := e.local.instance.Load(); i != nil {
			return i.runTransaction(ctx, request)
		}
	}
	return pb.NewKVClient(e.connection).Txn(addVersionHeader(ctx), request)
}

// rankEndpoints orders the members by preference. Among the healthy ones, the local member costs
// the least CPU, and the leader has the lowest latency. Watches go to the followers instead, in an order
// that differs between servers: each heartbeat is sent to every server, which would fill the leader's link.
func (s *Store) rankEndpoints(isWatch bool) []*endpoint {
	latest, now := s.poller.getReports(), time.Now()
	computeRank := func(e *endpoint) int64 {
		switch r, penalty := latest[e.name], int64(e.penaltyEnd.Load().Sub(now)); {
		case r == nil || r.State != StateRunning:
			return math.MaxInt64
		case s.options.IsSlow != nil && e.local == nil && s.options.IsSlow(cluster.ComputeServerID(e.name)):
			return math.MaxInt64 - 1
		case penalty > 0:
			return penalty
		case !r.isReplicating() || r.LeaderID == 0:
			return 0
		case e.local != nil:
			return -3
		case (r.LeaderID == r.ID) != isWatch:
			return -2
		default:
			return -1
		}
	}
	ranked := slices.Clone(s.endpoints)
	if isWatch {
		rand.New(rand.NewPCG(uint64(cluster.ComputeServerID(s.options.Name)), 0)).Shuffle(len(ranked), func(a, b int) { ranked[a], ranked[b] = ranked[b], ranked[a] })
	}
	slices.SortStableFunc(ranked, func(a, b *endpoint) int { return cmp.Compare(computeRank(a), computeRank(b)) })
	return ranked
}
