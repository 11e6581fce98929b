package replica_test

import (
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/storage/replica"
	"github.com/pocket-arena/sparecast/internal/storage/replica/replicatest"
	"github.com/pocket-arena/sparecast/internal/storage/vfs/vfstest"
	"github.com/pocket-arena/sparecast/internal/tools/testenv"
)

func waitUntilRepaired(t *testing.T, node *replicatest.Node, corruptionCount int64) {
	t.Helper()
	testenv.WaitUntil(t, waitTimeout, "the damaged copies are replaced", func() bool {
		status := node.GetStatus()
		return status.Corruptions == corruptionCount && status.UnderReplicated == 0
	})
}

func TestUnreadCorruptCopySurvivesLossOfTheOtherHolder(t *testing.T) {
	t.Parallel()
	replicatest.Run(t, replicatest.Options{NodeCount: 2}, func(t *testing.T, c *replicatest.Cluster) {
		node, objects := c.Nodes[0], writeObjects(t, c)
		for _, index := range []int{1, 19} { // A packed object and a page-aligned one.
			require.Positive(t, node.Disk.Corrupt(generateData(index, 16)))
		}
		waitUntilRepaired(t, node, 2)
		c.Nodes[1].Stop()
		node.Stop()
		node.Start()
		for ref, data := range objects {
			requireContent(t, node, ref, data)
		}
	})
}

func TestCopiesCountAsUnderReplicatedUntilVerifiedAtTheRepairRate(t *testing.T) {
	t.Parallel()
	const objectCount, objectSize, bytesPerSecond = 12, 1 << 20, 8 << 20
	c := replicatest.StartWithOptions(t, replicatest.Options{NodeCount: 2, Configure: func(_ int, options *replica.Options) {
		options.RepairBytesPerSecond = bytesPerSecond
	}})
	node := c.Nodes[0]
	for index := range objectCount {
		writeObject(t, node, generateData(index, objectSize), 0)
	}
	node.Stop()
	node.Start() // This seals the log file, which the next start therefore does not scan.
	node.Stop()
	require.Positive(t, node.Disk.Corrupt(generateData(0, 16)))
	start := time.Now()
	node.Start()
	testenv.WaitUntil(t, waitTimeout, "no deficit is reported", func() bool { return node.GetStatus().UnderReplicated == 0 })
	status := node.GetStatus()
	require.EqualValues(t, 1, status.Corruptions)
	require.Equal(t, objectCount, status.Objects)
	require.Greater(t, time.Since(start), 900*time.Millisecond, "8 MiB exceed the burst of 4 MiB")
}

func TestUnreadableCopyIsReplacedOnlyFromAnotherCopy(t *testing.T) {
	t.Parallel()
	replicatest.Run(t, replicatest.Options{NodeCount: 2}, func(t *testing.T, c *replicatest.Cluster) {
		node, peer, data := c.Nodes[0], c.Nodes[1], generateData(0, 50_000)
		ref := writeObject(t, node, data, 0)
		node.Stop()
		node.Start()
		waitUntilRepaired(t, node, 0)
		peer.Stop()
		var failedReadCount atomic.Int64
		node.Disk.SetHook(func(operation vfstest.Operation) error {
			if operation != vfstest.Read {
				return nil
			}
			failedReadCount.Add(1)
			return syscall.EIO
		})
		testenv.WaitUntil(t, waitTimeout, "the scrubber has retried", func() bool { return failedReadCount.Load() > 4 })
		status := node.GetStatus()
		require.Equal(t, 1, status.Objects)
		require.Positive(t, status.UnderReplicated)

		peer.Start()
		testenv.WaitUntil(t, waitTimeout, "the copy is written again", func() bool { return node.GetStatus().Writes > 0 })
		node.Disk.SetHook(nil)
		requireContent(t, node, ref, data)
	})
}
