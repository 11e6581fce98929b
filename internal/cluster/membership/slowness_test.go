package membership

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/cluster"
	"github.com/pocket-arena/sparecast/internal/cluster/health"
	"github.com/pocket-arena/sparecast/internal/cluster/kv/kvtest"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
)

// requireSlow checks that every server's view has exactly the expected slow servers, by index.
func requireSlow(t *testing.T, servers []*testServer, expected ...int) {
	t.Helper()
	for _, observer := range servers {
		var indexes []int
		for index, server := range observer.getSettledView().Servers {
			if server.IsSlow() {
				indexes = append(indexes, index)
			}
		}
		require.Equal(t, expected, indexes)
	}
}

// setAccused makes two neighbors of a server accuse it, or ends that.
func setAccused(servers []*testServer, index int, isAccused bool) {
	for _, accuser := range []*testServer{servers[index-1], servers[index+1]} {
		var report health.Report
		if isAccused {
			report.Accusations = map[cluster.ServerID][]cluster.ServerID{accuser.getSettledView().Self: {servers[index].getSettledView().Self}}
		}
		accuser.SetHealth(report)
	}
	time.Sleep(timing.Heartbeat)
}

func TestOnlyTheFirstAccusedServersAreSlow(t *testing.T) {
	runCluster(t, 21, func(t *testing.T, _ *kvtest.Store, servers []*testServer) {
		for _, index := range []int{14, 2, 10, 6} {
			setAccused(servers, index, true)
		}
		servers[18].SetHealth(health.Report{OwnLinks: health.OwnLinks{IsSelfAtFault: true}})
		requireSlow(t, servers, 2, 14)
		setAccused(servers, 2, false)
		requireSlow(t, servers, 10, 14)

		// A server that has failed stays accused, and must not hide a slow one.
		servers[14].crash()
		time.Sleep(2 * time.Second)
		requireSlow(t, slices.Delete(servers, 14, 15), 6, 10)
	})
}

func TestVerdictIsProvisionalUntilItsAccusationsAreCommitted(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, _ *kvtest.Store, servers []*testServer) {
		getID := func(index int) cluster.ServerID { return servers[index].getSettledView().Self }
		servers[0].SetHealth(health.Report{Accusations: map[cluster.ServerID][]cluster.ServerID{getID(0): {getID(1)}, getID(2): {getID(1)}}})
		time.Sleep(timing.Heartbeat)
		accused := servers[0].getSettledView().Servers[1]
		require.True(t, accused.IsSlow() && accused.IsProvisional, "only a probe has brought the second accusation")
		setAccused(servers, 1, true)
		accused = servers[0].getSettledView().Servers[1]
		require.True(t, accused.IsSlow() && !accused.IsProvisional)
	})
}

func TestWholeZoneCanBeSlow(t *testing.T) {
	runZones(t, strings.Split("abcabcabc", ""), nil, func(t *testing.T, _ *kvtest.Store, servers []*testServer) {
		for _, index := range []int{1, 4, 7} {
			setAccused(servers, index, true)
		}
		servers[0].SetHealth(health.Report{Accusations: servers[0].health.Accusations, OwnLinks: health.OwnLinks{IsSelfAtFault: true}})
		requireSlow(t, servers, 1, 4, 7)
	})
}

func TestNewProcessIsSlowOnlyIfTheAccusationsContinue(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, store *kvtest.Store, servers []*testServer) {
		setAccused(servers, 1, true)
		servers[1].crash()
		servers[1] = startServer(t, store, "server-01")
		time.Sleep(timing.Failure / 2)
		requireSlow(t, servers)
		time.Sleep(timing.Failure + 2*timing.Heartbeat)
		requireSlow(t, servers, 1)
	})
}
