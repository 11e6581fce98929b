package etcd

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/bbolt"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/config"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/etcdhttp"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3rpc"
	"go.etcd.io/etcd/server/v3/features"
	"go.uber.org/zap"
	"golang.org/x/crypto/bcrypt"
	"golang.org/x/net/netutil"
	"google.golang.org/grpc"
	"google.golang.org/grpc/keepalive"

	"github.com/pocket-arena/sparecast/internal/platform/timing"
)

const (
	tickInterval      = timing.Tick
	electionTickCount = 10 // Raft draws each timeout from one to two times this.
	maxRequestSize    = 16 << 20
	closeTimeout      = timing.Session / 2
)

var errStopped = errors.New("etcd has stopped")

// Limits of each etcd listener. A server opens only a few connections to each member.
const (
	handshakeTimeout = timing.Session
	maxConnections   = 4096
)

// instance is one run of the embedded etcd member. It owns its listeners instead of using package
// embed, so that it can be cut off from its peers even when etcd is deadlocked after a failure.
type instance struct {
	*guard
	id            memberID
	directory     string
	server        *etcdserver.EtcdServer
	kv            pb.KVServer
	peers         *http.Server
	peerSockets   *peerListener
	clients       *grpc.Server
	clientSockets net.Listener

	confirmation atomic.Pointer[confirmation] // The latest one; nil until the member has caught up and votes.
	observation  atomic.Pointer[observation]
	compactions  compactionPacer
	// The result of the last scrub. Both are false before the first.
	isVerified, isDamaged atomic.Bool
	isLogDeleted          atomic.Bool
	installCount          atomic.Int64 // Of the snapshots that serveSnapshot has.

	joinedServers sync.Map   // Has the cluster.ServerID of each member that has been in an observation.
	admission     sync.Mutex // Serializes the changes of configuration that this member makes as the leader.

	checkpointMutex sync.Mutex // Held while the checkpoint is read or replaced.
	checkpointIndex uint64     // The checkpoint includes at least this entry.
}

func buildEtcdConfig(options *Options, directory string, logger *zap.Logger) config.ServerConfig {
	self, _ := options.findMember(options.Name)
	return config.ServerConfig{
		Name:            options.Name,
		DataDir:         getRuntimeDirectory(directory),
		DedicatedWALDir: getLogDirectory(directory),
		PeerURLs:        types.MustNewURLs([]string{self.EtcdPeerURL}),
		ClientURLs:      types.MustNewURLs([]string{self.EtcdClientURL}),
		PeerTLSInfo:     options.getTLSInfo(),
		Logger:          logger,

		TickMs:                     uint(tickInterval.Milliseconds()),
		ElectionTicks:              electionTickCount,
		PreVote:                    true, // A returning or one-way-partitioned member cannot depose the leader.
		MaxLearners:                math.MaxInt,
		InitialElectionTickAdvance: true,
		// StrictReconfigCheck is off: it delays every rejoin by 5 s, and replaceMember checks the quorum itself.

		SnapshotCount:          5000,
		SnapshotCatchUpEntries: cmp.Or(options.retainedEntryCount, 2000), // Kept in memory. A member that lags further receives a snapshot.
		MaxSnapFiles:           2,
		MaxWALFiles:            0,                       // truncateLog removes them, once a checkpoint covers them.
		BackendBatchInterval:   timing.Failure,          // The write-ahead log is what makes a commit durable.
		BackendFreelistType:    bbolt.FreelistArrayType, // The default, a hash map, fragments the file when values are large.
		QuotaBackendBytes:      -1,                      // etcd's quota stops all writes, including those that would free space. See Store.IsFull.
		MaxRequestBytes:        maxRequestSize,
		MaxTxnOps:              1 << 20, // The request size is the effective limit.
		MaxConcurrentStreams:   math.MaxUint32,

		WarningApplyDuration:        timing.Housekeeping,
		WarningUnaryRequestDuration: timing.Housekeeping,
		BcryptCost:                  uint(bcrypt.DefaultCost),
		V2Deprecation:               config.V2DeprDefault,
		ServerFeatureGate:           features.NewDefaultServerFeatureGate(options.Name, logger),
	}
}

// startInstance starts etcd on directory, which must already hold log and a link to its database.
func startInstance(g *guard, options *Options, polls *poller, log *raftLog, directory string) (*instance, error) {
	var serverTLS *tls.Config
	if options.TLS != nil {
		var err error
		if serverTLS, err = options.getTLSInfo().ServerConfig(); err != nil {
			return nil, fmt.Errorf("load the TLS files: %w", err)
		}
		serverTLS.Time = options.TLS.GetTime
	}
	probes, err := rafthttp.NewRoundTripper(options.getTLSInfo(), probeDialTimeout)
	if err != nil {
		return nil, fmt.Errorf("load the TLS files: %w", err)
	}
	peerSockets, clientListener, err := openListeners(options)
	if err != nil {
		return nil, err
	}
	i := &instance{guard: g, id: log.id, directory: directory, checkpointIndex: log.checkpoint.Index, peerSockets: peerSockets, clientSockets: clientListener}
	if err := g.run(func() (err error) {
		i.server, err = etcdserver.NewServer(buildEtcdConfig(options, directory, g.logger))
		return err
	}); err != nil {
		return nil, errors.Join(fmt.Errorf("start etcd in %s: %w", directory, err), peerSockets.Close(), clientListener.Close())
	}
	i.updateObservation()
	g.startServer(i.server, &i.checkpointMutex)
	i.kv = v3rpc.NewKVServer(i.server)
	i.clients = v3rpc.Server(i.server, serverTLS, i.interceptCall, grpc.ConnectionTimeout(handshakeTimeout),
		grpc.KeepaliveParams(keepalive.ServerParameters{Time: keepaliveInterval}),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: keepaliveInterval / 2, PermitWithoutStream: true}))
	routes := http.NewServeMux()
	routes.Handle("/", etcdhttp.NewPeerHandler(g.logger, i.server))
	routes.HandleFunc("POST "+rafthttp.RaftSnapshotPrefix, func(w http.ResponseWriter, r *http.Request) {
		if options.beforeInstall != nil {
			options.beforeInstall(i)
		}
		i.serveSnapshot(w, r)
	})
	peerHandler := peerSockets.monitorStreams(g.ctx, options, polls, probes, routes)
	i.peers = &http.Server{
		Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			peerHandler.ServeHTTP(raftResponseWriter{w}, r)
		}),
		ReadHeaderTimeout: rafthttp.ConnReadTimeout,
		ErrorLog:          slog.NewLogLogger(options.Logger.Handler(), slog.LevelDebug),
	}
	peerListener := netutil.LimitListener(peerSockets, maxConnections)
	if serverTLS != nil {
		peerListener = tls.NewListener(peerListener, serverTLS)
	}
	go func() { g.cancel(fmt.Errorf("serve etcd peers: %w", i.peers.Serve(peerListener))) }()
	go func() { g.cancel(errors.Join(errStopped, i.clients.Serve(clientListener))) }()
	go func() {
		select {
		case <-i.server.StoppingNotify(): // etcd stops itself when it is removed from the group.
			g.cancel(errStopped)
		case <-g.ctx.Done():
		}
	}()
	return i, nil
}

func openListeners(options *Options) (*peerListener, net.Listener, error) {
	peers, err := listenTCP(options.PeerListenAddress)
	if err != nil {
		return nil, nil, fmt.Errorf("open the etcd peer listener: %w", err)
	}
	clients, err := listenTCP(options.ClientListenAddress)
	if err != nil {
		return nil, nil, errors.Join(fmt.Errorf("open the etcd client listener: %w", err), peers.Close())
	}
	return &peerListener{tcpListener: peers}, netutil.LimitListener(clients, maxConnections), nil
}

// close disconnects the member, and returns once nothing writes to its directory or etcd is deadlocked.
func (i *instance) close() {
	timeout := closeTimeout
	if cause := context.Cause(i.ctx); cause != nil && !errors.Is(cause, errStopped) {
		timeout /= 10 // A failed etcd is usually deadlocked.
	}
	i.cancel(errStopped)
	_ = i.peers.Close()
	_, _ = i.peerSockets.Close(), i.clientSockets.Close() // The servers close them only once they serve.
	go i.clients.Stop()
	// Even if HardStop blocks, it ends the loop that consumes Raft's output, so the member falls silent.
	stopped := make(chan struct{})
	go func() {
		i.server.HardStop()
		<-i.server.StopNotify()
		i.checkpointMutex.Lock()
		defer i.checkpointMutex.Unlock()
		close(stopped)
	}()
	select {
	case <-stopped:
	case <-time.After(timeout):
	}
}

// raftResponseWriter replaces status 403. etcd sends it for a message to a previous identity at the
// same URL, and the sender, which may be healthy, would conclude that it was itself removed.
type raftResponseWriter struct{ http.ResponseWriter }

func (w raftResponseWriter) WriteHeader(status int) {
	if status == http.StatusForbidden {
		status = http.StatusServiceUnavailable
	}
	w.ResponseWriter.WriteHeader(status)
}

func (w raftResponseWriter) Flush() { _ = http.NewResponseController(w.ResponseWriter).Flush() }
