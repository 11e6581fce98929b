package replica_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/cluster"
	"github.com/pocket-arena/sparecast/internal/storage/object"
	"github.com/pocket-arena/sparecast/internal/storage/replica"
	"github.com/pocket-arena/sparecast/internal/storage/replica/replicatest"
	"github.com/pocket-arena/sparecast/internal/storage/vfs/vfstest"
	"github.com/pocket-arena/sparecast/internal/tools/testenv"
)

func TestCopiesOnHungDiskAreReplaced(t *testing.T) {
	for _, operation := range []vfstest.Operation{vfstest.Write, vfstest.Sync, vfstest.Read} {
		t.Run(string(operation), func(t *testing.T) {
			replicatest.Run(t, replicatest.Options{NodeCount: 3}, func(t *testing.T, c *replicatest.Cluster) {
				objects, hung := writeObjects(t, c), c.Nodes[0]
				time.Sleep(10 * time.Second) // Repair has made its last pass.
				resume := stallDisk(t, hung, operation)
				writeObject(t, hung, []byte("traffic"), 0)
				testenv.WaitUntil(t, waitTimeout, "the disk counts as failing", func() bool { return hung.GetStatus().Failing })
				testenv.WaitUntil(t, waitTimeout, "no deficit is reported", func() bool { return hung.GetStatus().UnderReplicated == 0 })
				require.GreaterOrEqual(t, c.Nodes[2].GetStatus().Objects, len(objects))

				resume()
				testenv.WaitUntil(t, waitTimeout, "the disk counts as working", func() bool { return !hung.GetStatus().Failing })
			})
		})
	}
}

func TestHungReadsLeaveMemoryForReadsFromPeers(t *testing.T) {
	options := replicatest.Options{NodeCount: 2, Configure: func(_ int, options *replica.Options) { options.MaxMemoryBytes = replica.MinMemoryBytes }}
	replicatest.Run(t, options, func(t *testing.T, c *replicatest.Cluster) {
		data, hung := generateData(0, replica.MinMemoryBytes/8), c.Nodes[0]
		var refs []object.Ref
		for range 8 {
			refs = append(refs, writeObject(t, hung, data, 0))
		}
		hung.Stop()
		hung.Start() // This empties the cache.
		stallDisk(t, hung, vfstest.Read)
		for _, ref := range refs {
			requireContent(t, hung, ref, data)
		}
	})
}

// Every write needs a hedge here, because the draining server is only the last resort.
func TestHungDiskBesideADrainDelaysWritesByOneHedge(t *testing.T) {
	for name, timeoutCount := range map[string]int{"from the start": 0, "after timeouts": 10} {
		t.Run(name, func(t *testing.T) {
			replicatest.Run(t, replicatest.Options{NodeCount: 3}, func(t *testing.T, c *replicatest.Cluster) {
				writer, hung, draining := c.Nodes[0], c.Nodes[1], c.Nodes[2]
				draining.UpdateServer(func(s *cluster.Server) { s.State = cluster.StateDraining })
				stallDisk(t, hung, vfstest.Sync)
				resume := stallDisk(t, draining, vfstest.Sync)
				for range timeoutCount {
					_, err := writer.Write(t.Context(), replica.WriteRequest{Channel: 1, Body: strings.NewReader("a"), Size: 1})
					require.ErrorIs(t, err, replica.ErrUnavailable)
				}
				resume()
				var latency time.Duration
				for range 60 {
					start := time.Now()
					writeObject(t, writer, []byte("source"), 0)
					latency = time.Since(start)
				}
				require.Less(t, latency, 200*time.Millisecond)
			})
		})
	}
}
