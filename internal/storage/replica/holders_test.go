package replica_test

import (
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/storage/replica/replicatest"
	"github.com/pocket-arena/sparecast/internal/storage/vfs/vfstest"
)

// settleTime outlasts the second survey after a change of view.
const settleTime = 10 * time.Second

func countSurveyed(nodes []*replicatest.Node) (count int) {
	for _, node := range nodes {
		count += node.CountSurveyedObjects()
	}
	return count
}

func TestRestartSurveysOnlyTheRestartedServersObjects(t *testing.T) {
	replicatest.Run(t, replicatest.Options{NodeCount: 12}, func(t *testing.T, c *replicatest.Cluster) {
		time.Sleep(settleTime)
		writeEvenly(t, c.Nodes, 1200, 100, time.Millisecond)
		restarted, others := c.Nodes[0], c.Nodes[1:]
		objectCount, surveyedCount := restarted.GetStatus().Objects, countSurveyed(others)
		restarted.Stop()
		restarted.Start()
		time.Sleep(settleTime)
		require.Equal(t, 2*objectCount, countSurveyed(others)-surveyedCount)
	})
}

// The first holder's copy names a server that never stored the object.
func TestHolderOfAHedgedWriteNoticesTheOthersLoss(t *testing.T) {
	replicatest.Run(t, replicatest.Options{NodeCount: 5}, func(t *testing.T, c *replicatest.Cluster) {
		time.Sleep(settleTime)
		writer, first := c.Nodes[0], c.Nodes[1]
		writer.Disk.SetHook(func(vfstest.Operation) error { return syscall.ENOSPC })
		ref := writeObject(t, writer, []byte("segment"), first.ID)
		require.Equal(t, first.ID, ref.Holders[0])
		time.Sleep(time.Second)
		second := c.Nodes[slices.IndexFunc(c.Nodes, func(node *replicatest.Node) bool { return node.ID == ref.Holders[1] })]
		second.Stop()
		second.UpdateServer(markDead)
		time.Sleep(settleTime)
		require.EqualValues(t, 1, first.GetStatus().Repairs)
	})
}

func TestRetriesOfAFailingRepairDoNotGrowWithTheBacklog(t *testing.T) {
	const objectCount, seconds = 8000, 10
	replicatest.Run(t, replicatest.Options{NodeCount: 2}, func(t *testing.T, c *replicatest.Cluster) {
		writeEvenly(t, c.Nodes[:1], objectCount, 10, 100*time.Microsecond)
		c.Nodes[1].Stop()
		c.Nodes[1].UpdateServer(markDead)
		time.Sleep(settleTime)
		surveyedCount := c.Nodes[0].CountSurveyedObjects()
		time.Sleep(seconds * time.Second)
		require.Less(t, c.Nodes[0].CountSurveyedObjects()-surveyedCount, objectCount*seconds/3)
		require.Equal(t, objectCount, c.Nodes[0].GetStatus().UnderReplicated)
	})
}
