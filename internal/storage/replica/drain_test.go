package replica_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/cluster"
	"github.com/pocket-arena/sparecast/internal/storage/replica"
	"github.com/pocket-arena/sparecast/internal/storage/replica/replicatest"
)

func TestDrainEndsWhileTheOtherZoneIsFull(t *testing.T) {
	runInDomains(t, "aaba", assignZone, func(t *testing.T, c *replicatest.Cluster) {
		revert := fillDisk(c.Nodes[2])
		objects := writeObjects(t, c)
		c.Nodes[0].UpdateServer(func(server *cluster.Server) { server.State = cluster.StateDraining })
		waitUntilStored(t, c.Nodes[3], len(objects))
		waitForUnderReplicated(t, c.Nodes[0], 0)
		waitForUnderReplicated(t, c.Nodes[1], len(objects))
		revert()
		waitUntilStored(t, c.Nodes[2], len(objects))
		waitForUnderReplicated(t, c.Nodes[1], 0)
	})
}

func TestDrainWaitsInsteadOfFillingTheOtherDisks(t *testing.T) {
	// This load fits on three disks, but not on two.
	const capacityBytes, size, writesPerSecond, retentionSeconds = 16 << 20, 60 << 10, 5, 52
	replicatest.Run(t, replicatest.Options{NodeCount: 3}, func(t *testing.T, c *replicatest.Cluster) {
		for _, node := range c.Nodes {
			node.Disk.SetCapacity(capacityBytes)
		}
		data := make([]byte, size)
		for second := range int64(3 * retentionSeconds) {
			c.Revision.Store(second + 1)
			if second == retentionSeconds+10 {
				c.Nodes[2].UpdateServer(func(server *cluster.Server) { server.State = cluster.StateDraining })
			}
			for index := range writesPerSecond {
				_, err := c.Nodes[(int(second)+index)%3].Write(t.Context(), replica.WriteRequest{Body: bytes.NewReader(data), Size: size})
				require.NoError(t, err, "second %d", second)
				time.Sleep(time.Second / writesPerSecond)
			}
			for _, node := range c.Nodes {
				node.SetFloors([]int64{second - retentionSeconds})
			}
		}
		require.Positive(t, c.Nodes[2].GetStatus().UnderReplicated)
	})
}
