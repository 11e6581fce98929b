package etcd

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3rpc"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/pocket-arena/sparecast/internal/cluster/kv"
	"github.com/pocket-arena/sparecast/internal/cluster/kv/kvtest"
)

// stalledWatchServer is etcd's watch service with a send loop that stalls at the start of each
// stream, as on an overloaded machine, and with a connection that fails after a progress response.
type stalledWatchServer struct {
	pb.UnimplementedWatchServer
	etcd pb.WatchServer
}

type stalledWatchStream struct {
	pb.Watch_WatchServer
	hasDecoy atomic.Bool
	fail     context.CancelFunc
	ctx      context.Context
}

// decoyID is a watch whose creation response is what the send loop stalls on.
const decoyID = 99

func (s *stalledWatchServer) Watch(stream pb.Watch_WatchServer) error {
	stalled := &stalledWatchStream{Watch_WatchServer: stream}
	stalled.ctx, stalled.fail = context.WithCancel(stream.Context())
	defer stalled.fail()
	return s.etcd.Watch(stalled)
}

func (s *stalledWatchStream) Context() context.Context { return s.ctx }

func (s *stalledWatchStream) Recv() (*pb.WatchRequest, error) {
	if !s.hasDecoy.Swap(true) {
		return &pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: []byte("decoy"), WatchId: decoyID}}}, nil
	}
	return s.Watch_WatchServer.Recv()
}

func (s *stalledWatchStream) Send(response *pb.WatchResponse) error {
	if response.WatchId == decoyID {
		time.Sleep(4 * progressInterval)
		return nil
	}
	if s.ctx.Err() != nil {
		return s.ctx.Err()
	}
	if !response.Created && len(response.Events) == 0 {
		defer s.fail()
	}
	return s.Watch_WatchServer.Send(response)
}

// Until etcd's send loop has sent a watch's creation response, it holds back that watch's events but
// not progress responses, and it picks at random between the two queues.
func TestProgressNeverOvertakesEvents(t *testing.T) {
	t.Parallel()
	server := startServer(t, createSpecs(t, 1)[0])
	waitUntilHealthy(t, server.Store)
	_, startRevision, err := server.Commit(t.Context(), kvtest.NewPut("other", 0, "x"))
	require.NoError(t, err)
	_, eventRevision, err := server.Commit(t.Context(), kvtest.NewPut("watched", 0, "x"))
	require.NoError(t, err)

	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	service := grpc.NewServer()
	pb.RegisterWatchServer(service, &stalledWatchServer{etcd: v3rpc.NewWatchServer(server.supervisor.instance.Load().server)})
	go func() { _ = service.Serve(listener) }()
	defer service.Stop()
	connection, err := grpc.NewClient(listener.Addr().String(), grpc.WithTransportCredentials(insecure.NewCredentials()))
	require.NoError(t, err)
	defer connection.Close()

	const watcherCount = 100
	finished := make(chan *watcher, watcherCount)
	for range watcherCount {
		go func() {
			w := &watcher{store: server.Store, prefix: "watched", apply: func(kv.Change) {}, revision: startRevision, appliedRevision: startRevision, stalledLimit: 10 * maxStalledCount}
			_ = w.follow(t.Context(), &endpoint{connection: connection})
			finished <- w
		}()
	}
	skippedCount := 0
	for range watcherCount {
		// The next stream would start at w.revision, and only that revision would be sent again.
		w := <-finished
		require.GreaterOrEqual(t, w.revision, eventRevision)
		if w.appliedRevision < eventRevision {
			skippedCount++
		}
	}
	require.Zero(t, skippedCount, "watchers that advanced past an event without applying it")
}
