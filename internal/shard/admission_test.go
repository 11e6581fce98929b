package shard

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/cluster/kv/kvtest"
	"github.com/pocket-arena/sparecast/internal/ingest/admission"
)

func TestTakeoverCountsItsChannelsBeforeTheNextSample(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startTestCluster(t, 1, nil)
		c.save(c.newSource(1, 0))
		ownerIndex := c.findOwner()
		c.getServer(ownerIndex).stop()
		time.Sleep(3 * time.Second)
		countAdmissions := func(server *testServer) (count int) {
			for server.admission.Admit(server.getNow(), admission.Request{Channel: channel.ID(count + 2)}) == nil {
				count++
			}
			return count
		}
		successor, other := c.getServer(ownerIndex+1), c.getServer(ownerIndex+2)
		if len(successor.ListLiveChannels()) == 0 {
			successor, other = other, successor
		}
		require.Len(t, successor.ListLiveChannels(), 1)
		require.Equal(t, countAdmissions(other)-1, countAdmissions(successor))
	})
}

func TestServerWithoutSpareCPUTakesOnlyOrphanedShards(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startTestCluster(t, 1, nil)
		c.getServer(0).stop()
		time.Sleep(3 * time.Second)
		c.startServer(0)
		server := c.getServer(0)
		for range time.Minute / admission.SampleInterval {
			server.admission.AddSample(0, admission.Sample{Usage: admission.Usage{admission.CPU: 0.3}, ForeignCPU: 0.7})
		}
		time.Sleep(4 * rebalanceDelay)
		require.Empty(t, server.listShards())
		c.getServer(1).stop()
		time.Sleep(3 * time.Second)
		require.NotEmpty(t, server.listShards())
	})
}

func TestTakeoverIsPendingUntilTheShardsAreLoaded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startTestCluster(t, 1, nil)
		server := c.getServer(1)
		require.False(t, server.HasPendingTakeover())
		server.client.SetFaultHook(func(call kvtest.Call) kvtest.Fault {
			if len(call.Transactions) == 0 { // The read of a load.
				return kvtest.Fault{ResponseDelay: 600 * time.Millisecond}
			}
			return kvtest.Fault{}
		})
		initialCount := len(server.listShards())
		c.getServer(0).stop()
		pendingCount := 0
		for range 300 {
			time.Sleep(10 * time.Millisecond)
			synctest.Wait()
			if view, _ := server.GetView(); len(view.ListEligible(0)) == 2 && len(server.listShards()) == initialCount {
				require.True(t, server.HasPendingTakeover())
				pendingCount++
			}
		}
		require.Greater(t, pendingCount, 30)
		require.False(t, server.HasPendingTakeover())
	})
}
