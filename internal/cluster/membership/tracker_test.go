package membership

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/cluster"
	"github.com/pocket-arena/sparecast/internal/cluster/kv"
	"github.com/pocket-arena/sparecast/internal/cluster/kv/kvtest"
	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
	"github.com/pocket-arena/sparecast/internal/protocols/wire"
)

type testServer struct {
	*Tracker
	client *kvtest.Client
	crash  func()
	result chan error // Of Run.
}

func startServer(t *testing.T, store *kvtest.Store, name string) *testServer {
	return startServerWithClient(t, store.NewClient(), name)
}

func startServerWithClient(t *testing.T, client *kvtest.Client, name string) *testServer {
	return startServerWithOptions(t, client, Options{Name: name, Zone: "zone"})
}

func startServerWithOptions(t *testing.T, client *kvtest.Client, options Options) *testServer {
	options.Store, options.PeerURL, options.PublicURL, options.History, options.Logger = client, "peer", "public", time.Minute, slog.New(slog.DiscardHandler)
	s := &testServer{client: client, result: make(chan error, 1)}
	var err error
	s.Tracker, err = New(options)
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	s.crash = cancel
	go func() { s.result <- s.Run(ctx) }()
	synctest.Wait()
	return s
}

// runCluster runs test in virtual time on registered servers whose heartbeats are out of phase.
func runCluster(t *testing.T, count int, test func(*testing.T, *kvtest.Store, []*testServer)) {
	runZones(t, slices.Repeat([]string{"zone"}, count), nil, test)
}

// runZones is runCluster with one server for each element of zones.
func runZones(t *testing.T, zones []string, format *wire.Format, test func(*testing.T, *kvtest.Store, []*testServer)) {
	synctest.Test(t, func(t *testing.T) {
		store := kvtest.NewStore()
		var servers []*testServer
		for index, zone := range zones {
			servers = append(servers, startServerWithOptions(t, store.NewClient(), Options{Name: fmt.Sprintf("server-%02d", index), Zone: zone, Format: format}))
			require.NoError(t, servers[index].WaitUntilRegistered(t.Context()))
			time.Sleep(7 * time.Millisecond)
		}
		time.Sleep(2 * time.Second)
		test(t, store, servers)
	})
}

func (s *testServer) getSettledView() *cluster.View {
	synctest.Wait()
	view, _ := s.GetView()
	return view
}

func TestCrashIsDetectedAfterOneSecond(t *testing.T) {
	for _, count := range []int{2, 60} {
		runCluster(t, count, func(t *testing.T, store *kvtest.Store, servers []*testServer) {
			before := servers[1].getSettledView()
			require.Len(t, before.Servers, count)
			require.Equal(t, cluster.Server{
				ID: cluster.ComputeServerID("server-00"), Name: "server-00", Zone: "zone", PeerURL: "peer", PublicURL: "public", StartRevision: 2, State: cluster.StateServing,
			}, before.Servers[0])
			servers[0].crash()
			time.Sleep(790 * time.Millisecond)
			require.Same(t, before, servers[1].getSettledView())
			time.Sleep(420 * time.Millisecond)
			after := servers[1].getSettledView()
			require.False(t, after.Servers[0].IsLive())
			require.Equal(t, before.Servers[1:], after.Servers[1:])
			require.False(t, startServer(t, store, "server-new").getSettledView().Servers[0].IsLive(), "a new server knows at once")

			startServer(t, store, "server-00")
			restarted := servers[1].getSettledView().Servers[0]
			require.True(t, restarted.IsLive())
			require.Greater(t, restarted.StartRevision, before.Servers[count-1].StartRevision)
		})
	}
}

func TestElectionAndLaggingWatchAreNotSilence(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, store *kvtest.Store, servers []*testServer) {
		before := servers[0].getSettledView()
		store.SetStalled(true)
		time.Sleep(2 * time.Second)
		store.SetStalled(false)
		servers[0].client.SetWatchPaused(true)
		time.Sleep(time.Minute)
		servers[0].client.SetWatchPaused(false)
		require.Same(t, before, servers[0].getSettledView())
	})
}

func TestPartitionedServerLosesQuorumAndAccusesNobody(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, _ *kvtest.Store, servers []*testServer) {
		before := servers[0].getSettledView()
		servers[0].client.SetPartitioned(true)
		time.Sleep(quorumTimeout + time.Millisecond)
		require.Equal(t, &cluster.View{Self: before.Self, Servers: before.Servers}, servers[0].getSettledView())
		require.False(t, servers[1].getSettledView().Servers[0].IsLive())
		servers[0].client.SetPartitioned(false)
		time.Sleep(time.Second)
		after := servers[0].getSettledView()
		require.Positive(t, after.Servers[0].RecoveryRevision, "a server that was silent loses its seniority")
		before.Servers[0].RecoveryRevision = after.Servers[0].RecoveryRevision
		require.Equal(t, before, after)
	})
}

func TestLateHeartbeatsDoNotReviveASilentServer(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, _ *kvtest.Store, servers []*testServer) {
		servers[0].client.SetFaultHook(func(kvtest.Call) kvtest.Fault { return kvtest.Fault{RequestDelay: 1500 * time.Millisecond} })
		time.Sleep(1300 * time.Millisecond)
		for range 100 {
			require.False(t, servers[1].getSettledView().Servers[0].IsLive())
			time.Sleep(100 * time.Millisecond)
		}
		servers[0].client.SetFaultHook(func(kvtest.Call) kvtest.Fault { return kvtest.Fault{} })
		time.Sleep(1500*time.Millisecond + timing.Heartbeat)
		require.True(t, servers[1].getSettledView().Servers[0].IsLive())
	})
}

func TestViewHasNoQuorumUntilItListsTheServers(t *testing.T) {
	runCluster(t, 2, func(t *testing.T, store *kvtest.Store, _ []*testServer) {
		client := store.NewClient()
		client.SetWatchPaused(true)
		server := startServerWithClient(t, client, "server-new")
		time.Sleep(time.Second)
		require.False(t, server.getSettledView().HasQuorum)
		client.SetWatchPaused(false)
		require.True(t, server.getSettledView().HasQuorum)
		require.Len(t, server.getSettledView().Servers, 3)
	})
}

func TestAnnouncementsAreImmediateAndSurviveDuplicates(t *testing.T) {
	runCluster(t, 2, func(t *testing.T, _ *kvtest.Store, servers []*testServer) {
		servers[0].client.SetFaultHook(func(kvtest.Call) kvtest.Fault { return kvtest.Fault{ApplyTwice: true, ApplyAfter: time.Second} })
		time.Sleep(time.Second)
		start := time.Now()
		servers[0].SetDraining(true)
		require.True(t, servers[1].getSettledView().Servers[0].IsDraining())
		require.NoError(t, servers[0].Leave(t.Context()))
		require.Zero(t, time.Since(start))
		servers[0].crash()
		view := servers[1].getSettledView()
		require.False(t, view.Servers[0].IsLive())
		time.Sleep(2 * time.Second)
		require.Same(t, view, servers[1].getSettledView())
	})
}

func TestRemoveServer(t *testing.T) {
	runCluster(t, 2, func(t *testing.T, _ *kvtest.Store, servers []*testServer) {
		require.ErrorIs(t, servers[1].RemoveServer(t.Context(), "absent"), ErrUnknownServer)
		require.ErrorIs(t, servers[1].RemoveServer(t.Context(), "server-00"), ErrServerLive)
		servers[0].client.SetPartitioned(true)
		time.Sleep(2 * time.Second)
		servers[1].client.SetWatchPaused(true)
		time.AfterFunc(time.Second, func() { servers[1].client.SetWatchPaused(false) })
		require.NoError(t, servers[1].RemoveServer(t.Context(), "server-00"))
		require.Len(t, servers[1].getSettledView().Servers, 1)
		servers[0].client.SetPartitioned(false)
		time.Sleep(time.Second)
		controller, _ := servers[1].getSettledView().FindController()
		require.Len(t, servers[1].getSettledView().Servers, 2)
		require.Equal(t, "server-01", controller.Name, "the returning server registers as a new one")
	})
}

func TestConflictingServersAreRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := kvtest.NewStore()
		first := startServer(t, store, "plumless")
		require.ErrorIs(t, <-startServer(t, store, "buckeroo").result, ErrConflict) // The same CRC-32.
		second := startServer(t, store, "plumless")
		require.ErrorIs(t, <-first.result, ErrConflict)
		require.False(t, first.getSettledView().HasQuorum)
		require.True(t, second.getSettledView().HasQuorum)
	})
}

func TestClockErrsTowardThePast(t *testing.T) {
	runCluster(t, 2, func(t *testing.T, store *kvtest.Store, servers []*testServer) {
		var commitInstants sync.Map
		store.SetCommitHook(func(change kv.Change) { commitInstants.Store(change.Revision, monotonic.Now()) })
		random := rand.New(rand.NewPCG(1, 1))
		servers[0].client.SetFaultHook(func(kvtest.Call) kvtest.Fault {
			return kvtest.Fault{RequestDelay: time.Duration(random.Int64N(2e8)), ResponseDelay: time.Duration(random.Int64N(2e8))}
		})
		require.Zero(t, servers[0].GetRevisionAt(time.Minute))
		time.Sleep(3 * time.Minute)
		earlierRevision := store.GetRevision()
		time.Sleep(3 * timing.Heartbeat) // A call takes up to two.
		synctest.Wait()
		require.Greater(t, servers[0].GetRevision(), earlierRevision)
		require.LessOrEqual(t, servers[0].GetRevision(), store.GetRevision())
		for age := time.Duration(0); age <= time.Minute; age += 100 * time.Millisecond {
			revision := servers[0].GetRevisionAt(age)
			stored, _ := commitInstants.Load(revision)
			require.InDelta(t, 500*time.Millisecond, monotonic.Now()-age-stored.(time.Duration), float64(500*time.Millisecond))
			stored, _ = commitInstants.Load(revision + 1)
			if instant, ok := servers[0].GetInstantBefore(revision + 1); stored != nil {
				require.True(t, ok)
				require.LessOrEqual(t, instant, stored.(time.Duration))
				require.Less(t, stored.(time.Duration)-instant, time.Second)
			}
		}
		_, ok := servers[0].GetInstantBefore(10)
		require.False(t, ok, "the revision is older than History")
	})
}

func TestOutageIsReportedWhileItLasts(t *testing.T) {
	runCluster(t, 2, func(t *testing.T, _ *kvtest.Store, servers []*testServer) {
		require.False(t, servers[0].isInOutage(), "a start is not an outage")
		servers[0].client.SetPartitioned(true)
		time.Sleep(10 * time.Second)
		require.True(t, servers[0].isInOutage())
		servers[0].client.SetPartitioned(false)
		time.Sleep(4 * time.Second)
		require.False(t, servers[0].isInOutage())
		require.False(t, servers[1].isInOutage())
	})
}

func TestReturningServerDoesNotBecomeTheControllerAgain(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, _ *kvtest.Store, servers []*testServer) {
		servers[0].client.SetPartitioned(true)
		time.Sleep(10 * time.Second)
		servers[0].client.SetPartitioned(false)
		time.Sleep(4 * time.Second)
		for _, server := range servers {
			view := server.getSettledView()
			require.True(t, view.Servers[0].IsLive())
			controller, _ := view.FindController()
			require.Equal(t, "server-01", controller.Name)
		}
	})
}

func TestNewServerCopiesTheClockHistory(t *testing.T) {
	runCluster(t, 2, func(t *testing.T, store *kvtest.Store, servers []*testServer) {
		results, revision, err := store.NewClient().Commit(t.Context(), kv.Transaction{Puts: []kv.Entry{{Key: "marker"}}})
		require.True(t, err == nil && results[0].Succeeded)
		committedAt := monotonic.Now()
		time.Sleep(5 * time.Second)
		added := startServer(t, store, "added")
		_, isKnown := added.GetInstantBefore(revision)
		require.False(t, isKnown)

		requestedAt := monotonic.Now()
		time.Sleep(100 * time.Millisecond)
		samples := servers[0].ListSamples()
		time.Sleep(100 * time.Millisecond)
		added.MergeSamples(samples, requestedAt)
		instant, isKnown := added.GetInstantBefore(revision)
		require.True(t, isKnown)
		require.LessOrEqual(t, instant, committedAt)
		require.Greater(t, instant, committedAt-400*time.Millisecond)
		require.Less(t, added.GetRevisionAt(monotonic.Now()-committedAt), revision)
		require.Greater(t, added.GetRevisionAt(4*time.Second), revision)
	})
}
