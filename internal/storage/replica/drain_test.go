package replica_test

import (
	"testing"

	"github.com/pocket-arena/sparecast/internal/cluster"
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
