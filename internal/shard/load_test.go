package shard

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/cluster/kv/kvtest"
)

func TestEveryServerKnowsTheLoadOfAShard(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startTestCluster(t, 1, nil)
		source := c.newSource(1, 0)
		c.save(source)
		time.Sleep(2 * loadPublicationInterval)
		for _, server := range c.servers {
			require.Equal(t, []int64{0, channelLoad + int64(source.Object.Size), 0, 0}, server.listLoads()[:testShardCount])
		}
		time.Sleep(time.Minute) // The broadcast ends.
		for _, server := range c.servers {
			require.Equal(t, make([]int64, testShardCount), server.listLoads()[:testShardCount])
		}
	})
}

func TestOnlyTheControllerReadsEveryHead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startTestCluster(t, 1, nil)
		view, _ := c.servers[0].GetView()
		controller, _ := view.FindController()
		for _, server := range c.servers {
			go server.PublishFloors(t.Context(), func() time.Duration { return time.Second }, func([]int64) {})
		}
		time.Sleep(2 * floorPublicationInterval)
		listCounts := make([]atomic.Int64, len(c.servers))
		for index, server := range c.servers {
			server.client.SetFaultHook(func(call kvtest.Call) kvtest.Fault {
				if call.Method == kvtest.MethodList {
					listCounts[index].Add(1)
				}
				return kvtest.Fault{}
			})
		}
		time.Sleep(3 * maxSummaryAge)
		for index, server := range c.servers {
			view, _ := server.GetView()
			require.Equal(t, view.Self == controller.ID, listCounts[index].Load() > 0)
		}
	})
}

func TestLowLatencyAddsToTheLoadOfAShard(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startTestCluster(t, 1, nil)
		source := c.newSource(1, 0)
		source.LatencyMode = channel.LatencyLow
		c.save(source)
		time.Sleep(2 * loadPublicationInterval)
		require.Equal(t, channelLoad+partsLoad+int64(source.Object.Size), c.servers[0].listLoads()[1])
	})
}
