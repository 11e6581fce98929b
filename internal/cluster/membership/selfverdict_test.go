package membership

import (
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/cluster"
	"github.com/pocket-arena/sparecast/internal/cluster/health"
	"github.com/pocket-arena/sparecast/internal/cluster/kv"
	"github.com/pocket-arena/sparecast/internal/cluster/kv/kvtest"
	"github.com/pocket-arena/sparecast/internal/protocols/wire"
)

func TestOneAccuserConvincesAServerOnlyInASmallCluster(t *testing.T) {
	for serverCount, isSlow := range map[int]bool{5: true, 6: false} {
		tracker, err := New(Options{Store: kvtest.NewStore().NewClient(), Name: "0", Logger: slog.New(slog.DiscardHandler)})
		require.NoError(t, err)
		change := kv.Change{Revision: 1, IsSnapshot: true}
		for index := range serverCount {
			stored := tracker.self
			stored.server.Name, stored.processID = fmt.Sprint(index), stored.processID+uint64(index)
			change.Entries = append(change.Entries, kv.Entry{Key: formatKey(stored.server.Name), Value: wire.Append(nil, wire.LatestVersion, &stored), Revision: 1})
		}
		tracker.applyChange(change)
		tracker.confirmQuorum(time.Now())
		tracker.SetHealth(health.Report{OwnLinks: health.OwnLinks{IsAccusationConfirmed: true}})
		view, _ := tracker.GetView()
		require.Equal(t, isSlow, view.GetSelf().IsSlow(), "%d servers", serverCount)
	}
}

// Its outgoing connections are blocked, so the others' probes succeed, and no one accuses it.
func TestOthersLearnThatAServerFindsItselfAtFault(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, _ *kvtest.Store, servers []*testServer) {
		servers[0].SetHealth(health.Report{OwnLinks: health.OwnLinks{IsSelfAtFault: true}})
		require.True(t, servers[1].getSettledView().Servers[0].IsSlow())
		servers[0].SetHealth(health.Report{})
		require.True(t, servers[1].getSettledView().Servers[0].IsEligible())

		for _, server := range servers {
			server.SetHealth(health.Report{OwnLinks: health.OwnLinks{IsSelfAtFault: true}})
		}
		require.False(t, servers[1].getSettledView().Servers[0].IsSlow(), "no server could take over")
	})
}

func TestDrainingServerCountsAsAnAccuser(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, _ *kvtest.Store, servers []*testServer) {
		ids := []cluster.ServerID{servers[0].getSettledView().Self, servers[1].getSettledView().Self, servers[2].getSettledView().Self}
		servers[1].SetDraining(true)
		servers[2].SetHealth(health.Report{Accusations: map[cluster.ServerID][]cluster.ServerID{ids[1]: ids[:1], ids[2]: ids[:1]}})
		require.True(t, servers[2].getSettledView().Servers[0].IsSlow())
		servers[2].SetDraining(true)
		require.False(t, servers[2].getSettledView().Servers[0].IsSlow(), "no server could take over")
	})
}
