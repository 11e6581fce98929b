package membership

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/cluster"
	"github.com/pocket-arena/sparecast/internal/cluster/health"
	"github.com/pocket-arena/sparecast/internal/cluster/kv/kvtest"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
)

func TestServerIsSlowOnlyWhileNoOtherIsAccused(t *testing.T) {
	runCluster(t, 12, func(t *testing.T, _ *kvtest.Store, servers []*testServer) {
		getID := func(index int) cluster.ServerID { return servers[index].getSettledView().Self }
		setAccusations := func(index int, accused ...cluster.ServerID) {
			for _, neighbor := range []int{index - 1, index + 1} {
				servers[neighbor].SetHealth(health.Report{Accusations: map[cluster.ServerID][]cluster.ServerID{getID(neighbor): accused}})
			}
			time.Sleep(timing.Heartbeat)
		}
		requireSlow := func(expected ...string) {
			t.Helper()
			for _, observer := range servers {
				var names []string
				for _, server := range observer.getSettledView().Servers {
					if server.IsSlow() {
						names = append(names, server.Name)
					}
				}
				require.Equal(t, expected, names)
			}
		}
		setAccusations(2, getID(2))
		requireSlow("server-02")
		setAccusations(8, getID(8))
		requireSlow()
		setAccusations(2)
		time.Sleep(timing.Session - time.Second)
		requireSlow()
		time.Sleep(time.Second)
		requireSlow("server-08")

		// A server that has failed stays accused, and must not hide a slow one.
		servers[8].crash()
		time.Sleep(timing.Session + 2*time.Second)
		servers = append(servers[:8:8], servers[9:]...)
		setAccusations(2, getID(2))
		requireSlow("server-02")
	})
}
