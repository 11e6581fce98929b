package replica_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/storage/replica/replicatest"
	"github.com/pocket-arena/sparecast/internal/storage/vfs/vfstest"
)

func TestObjectsOfAnotherHistoryAreDiscardedAndNotSpread(t *testing.T) {
	replicatest.Run(t, replicatest.Options{NodeCount: 2}, func(t *testing.T, c *replicatest.Cluster) {
		node, emptied := c.Nodes[0], c.Nodes[1]
		c.Revision.Store(1000)
		writeObject(t, node, []byte("foreign"), 0)
		c.Revision.Store(5)
		shared := writeObject(t, node, []byte("shared"), 0)
		node.Stop()
		emptied.Stop()
		emptied.Disk = vfstest.NewDisk(0)
		emptied.Start()
		node.Start()
		time.Sleep(10 * time.Second)
		for _, n := range c.Nodes {
			require.Equal(t, 1, n.GetStatus().Objects)
			require.Zero(t, n.GetStatus().UnderReplicated)
			requireContent(t, n, shared, []byte("shared"))
		}
		node.SetFloors([]int64{6})
		time.Sleep(time.Minute)
		require.Zero(t, node.GetStatus().DiskBytes)
	})
}
