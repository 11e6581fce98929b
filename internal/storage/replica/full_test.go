package replica_test

import (
	"bytes"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/storage/replica"
	"github.com/pocket-arena/sparecast/internal/storage/replica/replicatest"
	"github.com/pocket-arena/sparecast/internal/storage/vfs/vfstest"
)

func TestRefusedWritesDoNotFillTheOnlyWritableDisk(t *testing.T) {
	replicatest.Run(t, replicatest.Options{NodeCount: 3}, func(t *testing.T, c *replicatest.Cluster) {
		data := generateData(0, 1000)
		for _, node := range c.Nodes[1:] {
			node.Disk.SetHook(func(vfstest.Operation) error { return syscall.ENOSPC })
		}
		for index := range 60 {
			_, err := c.Nodes[index%len(c.Nodes)].Write(t.Context(), replica.WriteRequest{Body: bytes.NewReader(data), Size: len(data)})
			require.ErrorContains(t, err, "disk is full")
			time.Sleep(100 * time.Millisecond)
		}
		require.LessOrEqual(t, c.Nodes[0].GetStatus().Objects, len(c.Nodes), "only each server's first write may leave a copy")

		c.Nodes[2].Disk.SetHook(nil)
		time.Sleep(time.Second)
		for _, node := range c.Nodes {
			requireContent(t, c.Nodes[1], writeObject(t, node, data, 0), data)
		}
	})
}
