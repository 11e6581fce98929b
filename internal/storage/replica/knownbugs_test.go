package replica_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/cluster"
	"github.com/pocket-arena/sparecast/internal/storage/replica"
	"github.com/pocket-arena/sparecast/internal/storage/replica/replicatest"
	"github.com/pocket-arena/sparecast/internal/tools/knownbug"
)

// countUnrepairedObjects fails a holder after one minute of writes, and continues the writes for another minute.
func countUnrepairedObjects(t *testing.T, isCPUBusy bool) (unrepairedCount int) {
	options := replicatest.Options{NodeCount: 3, Configure: func(_ int, options *replica.Options) {
		options.IsCPUBusy = func() bool { return isCPUBusy }
	}}
	replicatest.Run(t, options, func(t *testing.T, c *replicatest.Cluster) {
		const writeCount = 1200
		writeForOneMinute := func(holderIndex int) {
			for index := range writeCount {
				writeObject(t, c.Nodes[0], generateData(holderIndex*writeCount+index, 100), c.Nodes[holderIndex].ID)
				time.Sleep(time.Minute / writeCount)
			}
		}
		c.Nodes[2].UpdateServer(markDead)
		writeForOneMinute(1)
		c.Nodes[2].UpdateServer(func(server *cluster.Server) { server.State = cluster.StateServing })
		c.Nodes[1].Stop()
		c.Nodes[1].UpdateServer(markDead)
		writeForOneMinute(2)
		unrepairedCount = 2*writeCount - c.Nodes[2].GetStatus().Objects
	})
	return unrepairedCount
}

// See journal/bugs/busy-servers-repair-slowly.md.
func TestBusyServerRepairsItsCopiesWithinAMinute(t *testing.T) {
	knownbug.ExpectFailure(t, `busy server has \d+ objects with one copy`, func(t *testing.T) {
		require.Zero(t, countUnrepairedObjects(t, false))
		unrepairedCount := countUnrepairedObjects(t, true)
		require.Zero(t, unrepairedCount, "busy server has %d objects with one copy", unrepairedCount)
	})
}
