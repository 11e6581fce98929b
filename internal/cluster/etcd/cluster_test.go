package etcd

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/stretchr/testify/assert"

	"github.com/pocket-arena/sparecast/internal/cluster/kv"
	"github.com/pocket-arena/sparecast/internal/tools/testenv"
)

const testTimeout = 60 * time.Second

// serverSpec is the serializable part of a test server's options.
type serverSpec struct {
	Name                                                          string
	Members                                                       []Member
	Directory                                                     string
	ListenAddress, EtcdPeerListenAddress, EtcdClientListenAddress string
}

// drawAddress returns an address that stays free across restarts: one of 15 million loopback hosts,
// with a port below the ephemeral range. A trial listener would not do, because a child process that
// a parallel test is forking keeps it open for a moment.
func drawAddress() string {
	return fmt.Sprintf("127.%d.%d.%d:%d", 1+rand.IntN(250), rand.IntN(250), 2+rand.IntN(250), 20_000+rand.IntN(10_000))
}

func createSpecs(t testing.TB, count int) []serverSpec {
	specs, members := make([]serverSpec, count), make([]Member, count)
	for index := range specs {
		spec := serverSpec{
			Name: fmt.Sprintf("server-%d", index), Members: members, Directory: filepath.Join(t.TempDir(), "metadata"),
			ListenAddress: drawAddress(), EtcdPeerListenAddress: drawAddress(), EtcdClientListenAddress: drawAddress(),
		}
		members[index] = Member{
			Name: spec.Name, PeerURL: "http://" + spec.ListenAddress,
			EtcdPeerURL: "http://" + spec.EtcdPeerListenAddress, EtcdClientURL: "http://" + spec.EtcdClientListenAddress,
		}
		specs[index] = spec
	}
	return specs
}

func (spec serverSpec) buildOptions() Options {
	level := slog.LevelError + 1
	if os.Getenv("SPARECAST_TEST_LOG") != "" {
		level = slog.LevelInfo
	}
	return Options{
		Name: spec.Name, ClusterID: "test", Members: spec.Members, Directory: spec.Directory,
		PeerListenAddress: spec.EtcdPeerListenAddress, ClientListenAddress: spec.EtcdClientListenAddress,
		PeerClient: &http.Client{Transport: &http.Transport{}},
		Logger:     slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: level})).With("server", spec.Name),
	}
}

// testServer is a Store behind a peer listener.
type testServer struct {
	*Store
	stop func()
}

func startServer(t testing.TB, spec serverSpec, modifiers ...func(*Options)) *testServer {
	options := spec.buildOptions()
	for _, modify := range modifiers {
		modify(&options)
	}
	store, err := New(options)
	require.NoError(t, err)
	mux := http.NewServeMux()
	store.RegisterPeerRoutes(mux)
	listener, err := listenTCP(spec.ListenAddress)
	require.NoError(t, err)
	peers := &http.Server{Handler: mux}
	go func() { _ = peers.Serve(listener) }()
	expired, cancel := context.WithCancel(t.Context())
	cancel()
	if err := store.Start(expired); err != nil { // The member starts in the background. A leader may be known already.
		require.ErrorIs(t, err, context.Canceled)
	}
	server := &testServer{Store: store, stop: func() { store.Close(); _, _ = peers.Close(), listener.Close() }}
	t.Cleanup(server.stop)
	return server
}

func startServers(t testing.TB, specs []serverSpec, modifiers ...func(*Options)) (servers []*testServer) {
	for _, spec := range specs {
		servers = append(servers, startServer(t, spec, modifiers...))
	}
	return servers
}

// startClient starts a server that runs no member, and waits for a leader.
func startClient(t testing.TB, members []Member, modifiers ...func(*Options)) *Store {
	options := serverSpec{Name: "client", Members: members}.buildOptions()
	for _, modify := range modifiers {
		modify(&options)
	}
	store, err := New(options)
	require.NoError(t, err)
	t.Cleanup(store.Close)
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	require.NoError(t, store.Start(ctx))
	return store
}

// waitUntilHealthy waits until every member votes under its current identity, and returns the leader's index.
func waitUntilHealthy(t testing.TB, store *Store) (leaderIndex int) {
	t.Helper()
	testenv.WaitUntil(t, testTimeout, "all members have caught up", func() bool {
		fresh := store.poller.fetchReports(t.Context(), reportTimeout)
		leader := fresh.findLeader()
		for index, member := range store.options.Members {
			r := fresh[member.Name]
			if leader == nil || r == nil || !r.isReplicating() || r.LeaderID != leader.ID || !leader.Configuration[r.ID] {
				return false
			}
			if r == leader {
				leaderIndex = index
			}
		}
		return true
	})
	return leaderIndex
}

func scrubOften(o *Options) { o.scrubInterval = time.Second }

// retryWhileUnavailable repeats a call, which on a busy machine may time out although the group is healthy.
func retryWhileUnavailable(call func(context.Context) error) (err error) {
	ctx, cancel := context.WithTimeout(context.Background(), testTimeout)
	defer cancel()
	for err = kv.ErrUnavailable; errors.Is(err, kv.ErrUnavailable) && ctx.Err() == nil; {
		err = call(ctx)
	}
	return err
}

// commitUntilApplied requires a conditional transaction, which is applied once.
func commitUntilApplied(t *testing.T, store kv.Store, transaction kv.Transaction) {
	assert.NoError(t, retryWhileUnavailable(func(ctx context.Context) error {
		_, _, err := store.Commit(ctx, transaction)
		return err
	}))
}

func listUntilAnswered(t *testing.T, store kv.Store, prefix string) (entries []kv.Entry) {
	require.NoError(t, retryWhileUnavailable(func(ctx context.Context) (err error) {
		entries, _, err = store.List(ctx, prefix)
		return err
	}))
	return entries
}
