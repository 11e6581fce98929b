package replica_test

import (
	"bytes"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/cluster"
	"github.com/pocket-arena/sparecast/internal/storage/replica"
	"github.com/pocket-arena/sparecast/internal/storage/replica/replicatest"
)

// writeEvenly starts one write per interval, on each node in turn, and returns the sorted latencies.
// Every other one is a source that prefers another node.
func writeEvenly(t *testing.T, nodes []*replicatest.Node, count, size int, interval time.Duration) []time.Duration {
	data, latencies := make([]byte, size), make([]time.Duration, count)
	var group sync.WaitGroup
	for index := range count {
		time.Sleep(interval)
		group.Go(func() {
			request, round := replica.WriteRequest{Body: bytes.NewReader(data), Size: size, Rendition: 3, IsResult: true}, index/len(nodes)
			if round%2 == 0 {
				request.Rendition, request.IsResult, request.Preferred = 0, false, nodes[(index+round/2)%len(nodes)].ID
			}
			start := time.Now()
			_, err := nodes[index%len(nodes)].Write(t.Context(), request)
			assert.NoError(t, err)
			latencies[index] = time.Since(start)
		})
	}
	group.Wait()
	slices.Sort(latencies)
	return latencies
}

func TestSmallDiskDoesNotFill(t *testing.T) {
	const capacityBytes, size = 80 << 20, 28 << 10
	replicatest.Run(t, replicatest.Options{NodeCount: 6}, func(t *testing.T, c *replicatest.Cluster) {
		for _, node := range c.Nodes[1:] {
			node.Disk.SetCapacity(capacityBytes)
		}
		c.Nodes[0].Disk.SetCapacity(capacityBytes / 10)
		writeEvenly(t, c.Nodes, 3*capacityBytes/2/size, size, 50*time.Millisecond) // Half of an even share of each disk.
		require.False(t, c.Nodes[0].GetStatus().Full)
		require.Greater(t, c.Nodes[0].GetStatus().WrittenBytes, int64(capacityBytes/10/4))
	})
}

func TestDiskWithTooLittleRateDelaysNoWrite(t *testing.T) {
	const writeCount, size, interval = 3000, 8 << 10, 4 * time.Millisecond
	const neededRate = 2 * size * int64(time.Second/interval) / 6
	replicatest.Run(t, replicatest.Options{NodeCount: 6}, func(t *testing.T, c *replicatest.Cluster) {
		c.Nodes[0].Disk.SetWriteRate(neededRate * 4 / 10)
		latencies := writeEvenly(t, c.Nodes, writeCount, size, interval)
		var hedgeCount int64
		for _, node := range c.Nodes {
			hedgeCount += node.GetStatus().Hedges
		}
		t.Log(hedgeCount, "hedges;", c.Nodes[0].GetStatus().Writes, "copies on the slow disk; p90, p99 and maximum:", latencies[writeCount*9/10], latencies[writeCount*99/100], latencies[writeCount-1])
		require.Less(t, latencies[writeCount-1], time.Second)
		require.Less(t, hedgeCount, int64(writeCount/10))
	})
}

func TestCopiesFollowTheServersWeights(t *testing.T) {
	replicatest.Run(t, replicatest.Options{NodeCount: 3}, func(t *testing.T, c *replicatest.Cluster) {
		c.Nodes[1].UpdateServer(func(server *cluster.Server) { server.Derating = 75 })
		writeEvenly(t, c.Nodes[:1], 2000, 100, time.Millisecond)
		require.InDelta(t, 400, c.Nodes[1].GetStatus().Objects, 120)
	})
}

func TestFreelyPlacedCopiesStayInTheCopyset(t *testing.T) {
	replicatest.Run(t, replicatest.Options{NodeCount: 20}, func(t *testing.T, c *replicatest.Cluster) {
		writeEvenly(t, c.Nodes[:1], 500, 100, time.Millisecond)
		holders := slices.DeleteFunc(slices.Clone(c.Nodes), func(node *replicatest.Node) bool { return node.GetStatus().Objects == 0 })
		require.Len(t, holders, 6)
	})
}

func TestHedgesOfRenditionsStayWithinTheirBudget(t *testing.T) {
	replicatest.Run(t, replicatest.Options{NodeCount: 6}, func(t *testing.T, c *replicatest.Cluster) {
		for _, node := range c.Nodes {
			node.Disk.SetWriteRate(1 << 20) // All writes become late at once.
		}
		data := make([]byte, 4<<10)
		var group sync.WaitGroup
		for range 500 {
			group.Go(func() {
				_, err := c.Nodes[0].Write(t.Context(), replica.WriteRequest{Body: bytes.NewReader(data), Size: len(data), Rendition: 3})
				assert.NoError(t, err)
			})
		}
		group.Wait()
		require.Less(t, c.Nodes[0].GetStatus().Hedges, int64(150))
	})
}
