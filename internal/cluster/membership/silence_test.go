package membership

import (
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/cluster"
	"github.com/pocket-arena/sparecast/internal/cluster/kv"
	"github.com/pocket-arena/sparecast/internal/cluster/kv/kvtest"
	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
	"github.com/pocket-arena/sparecast/internal/protocols/wire"
)

func countLive(view *cluster.View) int {
	return len(slices.DeleteFunc(slices.Clone(view.Servers), func(s cluster.Server) bool { return !s.IsLive() }))
}

// runInBothFormats runs test with the heartbeats of release 0.3.1, and with today's.
func runInBothFormats(t *testing.T, count int, test func(*testing.T, *kvtest.Store, []*testServer)) {
	t.Run("format 3", func(t *testing.T) { runZones(t, make([]string, count), new(wire.Format), test) })
	t.Run("latest format", func(t *testing.T) { runZones(t, make([]string, count), nil, test) })
}

func TestHeartbeatsChangeNoWatchedKey(t *testing.T) {
	runCluster(t, 12, func(t *testing.T, store *kvtest.Store, _ []*testServer) {
		var commitCount, recordCount atomic.Int64
		store.SetCommitHook(func(change kv.Change) {
			commitCount.Add(1)
			if slices.ContainsFunc(change.Entries, func(entry kv.Entry) bool { return strings.HasPrefix(entry.Key, keyPrefix) }) {
				recordCount.Add(1)
			}
		})
		time.Sleep(50 * timing.Heartbeat)
		require.InDelta(t, 12*50, commitCount.Load(), 12)
		require.Zero(t, recordCount.Load())
	})
}

func TestServersThatFailWithTheirNeighborsAreDetectedTogether(t *testing.T) {
	runCluster(t, 30, func(t *testing.T, _ *kvtest.Store, servers []*testServer) {
		for _, server := range servers[10:] {
			server.crash()
		}
		time.Sleep(timing.Failure + 2*timing.Heartbeat)
		require.Equal(t, 10, countLive(servers[5].getSettledView()))
	})
}

// See journal/bugs/silent-after-slow-store.md.
func TestRecoveryOfASlowStoreMakesNoServerSilent(t *testing.T) {
	runInBothFormats(t, 5, func(t *testing.T, _ *kvtest.Store, servers []*testServer) {
		before := servers[0].getSettledView()
		for index := range 60 {
			end := time.Now().Add(3*time.Second + time.Duration(index)*37*time.Millisecond)
			for _, server := range servers {
				server.client.SetFaultHook(func(kvtest.Call) (fault kvtest.Fault) {
					if time.Now().Before(end) {
						fault.RequestDelay = []time.Duration{500, 900, 1500}[index%3] * time.Millisecond
					}
					return fault
				})
			}
			time.Sleep(time.Until(end) + 6*time.Second)
			require.Same(t, before, servers[0].getSettledView(), "round %d", index)
		}
	})
}

func TestFailureInstantsCoverSilencesAndQuickRestarts(t *testing.T) {
	runInBothFormats(t, 3, func(t *testing.T, store *kvtest.Store, servers []*testServer) {
		requireInstants := func(expected ...time.Duration) {
			t.Helper()
			require.InDeltaSlice(t, toSeconds(expected), toSeconds(servers[2].ListFailureInstants()), 2*timing.Heartbeat.Seconds())
		}
		require.Empty(t, servers[2].ListFailureInstants())
		crashedAt := monotonic.Now()
		servers[0].crash()
		restarted := startServerWithOptions(t, store.NewClient(), Options{Name: "server-00", Format: servers[0].format})
		time.Sleep(3 * time.Second)
		requireInstants(crashedAt)

		silentAt := monotonic.Now()
		restarted.client.SetPartitioned(true)
		time.Sleep(2 * time.Second)
		requireInstants(crashedAt, silentAt)
		restarted.client.SetPartitioned(false)
		time.Sleep(2 * time.Second)
		requireInstants(silentAt)
	})
}

func toSeconds(instants []time.Duration) (seconds []float64) {
	for _, instant := range slices.Sorted(slices.Values(instants)) {
		seconds = append(seconds, instant.Seconds())
	}
	return seconds
}

func TestCrashIsDetectedWhileTheFormatRises(t *testing.T) {
	for _, raisedIndexes := range [][]int{{}, {0}, {1, 2}, {0, 1, 2}} {
		runZones(t, nil, nil, func(t *testing.T, store *kvtest.Store, servers []*testServer) {
			for _, name := range []string{"a", "b", "c"} {
				servers = append(servers, startServerWithOptions(t, store.NewClient(), Options{Name: name, Format: new(wire.Format)}))
			}
			time.Sleep(2 * time.Second)
			before := servers[1].getSettledView()
			for _, index := range raisedIndexes {
				servers[index].format.Raise(heartbeatKeyVersion)
				time.Sleep(2 * time.Second)
			}
			require.Same(t, before, servers[1].getSettledView())
			servers[0].crash()
			time.Sleep(timing.Failure / 2)
			servers[1].format.Raise(servers[0].format.GetVersion()) // All servers learn of a new version within a second.
			time.Sleep(timing.Failure)
			require.Equal(t, 2, countLive(servers[2].getSettledView()), "raised: %v", raisedIndexes)
		})
	}
}
