package replica_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/cluster"
	"github.com/pocket-arena/sparecast/internal/storage/replica"
	"github.com/pocket-arena/sparecast/internal/storage/replica/replicatest"
	"github.com/pocket-arena/sparecast/internal/tools/knownbug"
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

func TestNearlyFullDisksKeepACopyBesideTwoDrainingServers(t *testing.T) {
	replicatest.Run(t, replicatest.Options{NodeCount: 4}, func(t *testing.T, c *replicatest.Cluster) {
		for index, node := range c.Nodes {
			if node.Disk.SetCapacity(16 << 20); index >= 2 {
				node.UpdateServer(func(server *cluster.Server) { server.State = cluster.StateDraining })
			}
		}
		data, drainingIDs := make([]byte, 40<<10), []cluster.ServerID{c.Nodes[2].ID, c.Nodes[3].ID}
		for sparedCount := 0; sparedCount < 8; time.Sleep(time.Second) {
			ref := writeObject(t, c.Nodes[0], data, 0)
			require.NotSubset(t, drainingIDs, ref.Holders[:], "the object is lost once the drained servers stop")
			if slices.Contains(drainingIDs, ref.Holders[0]) || slices.Contains(drainingIDs, ref.Holders[1]) {
				sparedCount++
			}
		}
	})
}

// A drain's third copies take up to 90% of the other disks and stay until they expire, so a load that varies has no room.
func TestDrainOfDisksThatAreFourFifthsFullRefusesNoWrite(t *testing.T) {
	knownbug.ExpectFailure(t, `(?s)disk is full.*isDrained is true`, func(t *testing.T) {
		const capacityBytes, size, retentionSeconds, drainSecond, burstSecond = 17 << 20, 75_000, 76, 80, 100
		for _, isDrained := range []bool{false, true} {
			replicatest.Run(t, replicatest.Options{NodeCount: 3}, func(t *testing.T, c *replicatest.Cluster) {
				for _, node := range c.Nodes {
					node.Disk.SetCapacity(capacityBytes)
				}
				data := make([]byte, size)
				for second := range int64(burstSecond + 3) {
					if c.Revision.Store(second + 1); isDrained && second == drainSecond {
						c.Nodes[2].UpdateServer(func(server *cluster.Server) { server.State = cluster.StateDraining })
					}
					writeCount := 3
					if second >= burstSecond {
						writeCount = 15
					}
					for index := range writeCount {
						_, err := c.Nodes[index%3].Write(t.Context(), replica.WriteRequest{Body: bytes.NewReader(data), Size: size})
						require.NoError(t, err, "second %d, isDrained is %t", second, isDrained)
						time.Sleep(time.Second / time.Duration(writeCount))
					}
					for _, node := range c.Nodes {
						node.SetFloors([]int64{second - retentionSeconds})
					}
				}
			})
		}
	})
}
