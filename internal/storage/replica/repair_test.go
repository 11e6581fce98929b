package replica_test

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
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

// writeObjects stores 20 objects on the first two nodes. The others count as dead meanwhile, because
// a slow put would be hedged to them.
func writeObjects(t *testing.T, c *replicatest.Cluster) map[object.Ref][]byte {
	for _, node := range c.Nodes[2:] {
		node.UpdateServer(markDead)
		defer node.UpdateServer(func(server *cluster.Server) { server.State = cluster.StateServing })
	}
	objects := map[object.Ref][]byte{}
	for index := range 20 {
		data := generateData(index, 1+index*5000)
		objects[writeObject(t, c.Nodes[0], data, c.Nodes[1].ID)] = data
	}
	return objects
}

func waitUntilStored(t *testing.T, node *replicatest.Node, objectCount int) {
	t.Helper()
	testenv.WaitUntil(t, waitTimeout, "the server has every object", func() bool { return node.GetStatus().Objects == objectCount })
}

func markDead(server *cluster.Server) { server.State = cluster.StateDown }

func TestObjectsSurviveSuccessiveLossOfBothHolders(t *testing.T) {
	replicatest.Run(t, replicatest.Options{NodeCount: 5}, func(t *testing.T, c *replicatest.Cluster) {
		objects := writeObjects(t, c)
		for index := range 3 {
			c.Nodes[index].Stop()
			c.Nodes[index].UpdateServer(markDead)
			for _, node := range c.Nodes[index+1:] {
				require.NoError(t, node.WaitUntilReplicated(t.Context()))
			}
		}
		c.Nodes[0].Disk = vfstest.NewDisk(0)
		c.Nodes[0].Start()
		for ref, data := range objects {
			requireContent(t, c.Nodes[0], ref, data)
		}
	})
}

func TestServerWithEmptyDiskIsRefilled(t *testing.T) {
	replicatest.Run(t, replicatest.Options{NodeCount: 2}, func(t *testing.T, c *replicatest.Cluster) {
		objects := writeObjects(t, c)
		c.Nodes[1].Stop()
		c.Nodes[1].UpdateServer(markDead)
		testenv.WaitUntil(t, waitTimeout, "the deficit is reported", func() bool { return c.Nodes[0].GetStatus().UnderReplicated == len(objects) })
		for range 2 { // The second time, only StartRevision and the address change.
			c.Nodes[1].Stop()
			c.Nodes[1].Disk = vfstest.NewDisk(0)
			c.Nodes[1].Start()
			waitUntilStored(t, c.Nodes[1], len(objects))
			testenv.WaitUntil(t, waitTimeout, "no deficit is reported", func() bool { return c.Nodes[0].GetStatus().UnderReplicated == 0 })
		}
		requireNoBufferLeak(t, c)
	})
}

// The log has a second entry for an object after corruption, and after a repair of a write in progress.
func TestObjectWithTwoLogEntriesIsOneDeficit(t *testing.T) {
	replicatest.Run(t, replicatest.Options{NodeCount: 2}, func(t *testing.T, c *replicatest.Cluster) {
		node, peer := c.Nodes[0], c.Nodes[1]
		replaceCorruptCopy(t, node, generateData(0, 50_000))
		peer.Stop()
		node.Stop()
		peer.UpdateServer(markDead)
		node.Start()
		require.Greater(t, node.CountLogEntries(), 1)
		testenv.WaitUntil(t, waitTimeout, "one deficit is reported", func() bool { return node.GetStatus().UnderReplicated == 1 })
	})
}

func TestDrainMovesEveryCopy(t *testing.T) {
	replicatest.Run(t, replicatest.Options{NodeCount: 3}, func(t *testing.T, c *replicatest.Cluster) {
		objects := writeObjects(t, c)
		c.Nodes[0].UpdateServer(func(server *cluster.Server) { server.State = cluster.StateDraining })
		require.NoError(t, c.Nodes[0].WaitUntilReplicated(t.Context()))
		require.Equal(t, len(objects), c.Nodes[1].GetStatus().Objects)
		require.Equal(t, len(objects), c.Nodes[2].GetStatus().Objects)
		hedgeCount := c.Nodes[0].GetStatus().Hedges
		if ref := writeObject(t, c.Nodes[0], []byte("x"), 0); slices.Contains(ref.Holders[:], c.Nodes[0].ID) {
			require.Greater(t, c.Nodes[0].GetStatus().Hedges, hedgeCount, "a draining server gets a copy only as a hedge")
		}
	})
}

func TestDrainingServerTakesACopyWhileAnotherHasFailed(t *testing.T) {
	failDisk := func(vfstest.Operation) error { return syscall.EIO }
	for name, fault := range map[string]struct{ inject, revert func(*replicatest.Node) }{
		"crash":        {func(n *replicatest.Node) { n.Stop(); n.UpdateServer(markDead) }, (*replicatest.Node).Start},
		"pause":        {(*replicatest.Node).Pause, (*replicatest.Node).Resume},
		"failing disk": {func(n *replicatest.Node) { n.Disk.SetHook(failDisk) }, func(n *replicatest.Node) { n.Disk.SetHook(nil) }},
	} {
		t.Run(name, func(t *testing.T) {
			replicatest.Run(t, replicatest.Options{NodeCount: 3}, func(t *testing.T, c *replicatest.Cluster) {
				writer, draining, failed := c.Nodes[0], c.Nodes[1], c.Nodes[2]
				draining.UpdateServer(func(server *cluster.Server) { server.State = cluster.StateDraining })
				fault.inject(failed)
				ref := writeObject(t, writer, []byte("segment"), 0)
				require.ElementsMatch(t, []cluster.ServerID{writer.ID, draining.ID}, ref.Holders)
				testenv.WaitUntil(t, waitTimeout, "the deficit is reported", func() bool { return writer.GetStatus().UnderReplicated > 0 })
				fault.revert(failed)
				waitUntilStored(t, failed, 1)
			})
		})
	}
}

func TestCopiesOnFailingDiskAreReplaced(t *testing.T) {
	replicatest.Run(t, replicatest.Options{NodeCount: 3}, func(t *testing.T, c *replicatest.Cluster) {
		objects := writeObjects(t, c)
		c.Nodes[0].Disk.SetHook(func(vfstest.Operation) error { return syscall.EIO })
		testenv.WaitUntil(t, waitTimeout, "the objects are copied to the third server", func() bool {
			writeObject(t, c.Nodes[0], []byte("traffic"), 0)
			status := c.Nodes[0].GetStatus()
			return status.Repairs >= int64(len(objects)) && status.UnderReplicated == 0
		})
		c.Nodes[0].Stop()
		c.Nodes[1].Stop()
		for ref, data := range objects {
			requireContent(t, c.Nodes[2], ref, data)
		}
	})
}

// replaceCorruptCopy writes data, corrupts node's copy, and reads it, which makes node write it again.
func replaceCorruptCopy(t *testing.T, node *replicatest.Node, data []byte) object.Ref {
	ref := writeObject(t, node, data, 0)
	node.Stop()
	node.Start()
	require.Equal(t, node.CountLogEntries(), node.Disk.Corrupt(data[:16]))
	requireContent(t, node, ref, data)
	testenv.WaitUntil(t, waitTimeout, "the copy is written again", func() bool {
		status := node.GetStatus()
		return status.Corruptions == 1 && status.Objects == 1
	})
	return ref
}

func TestCorruptCopyIsReplaced(t *testing.T) {
	replicatest.Run(t, replicatest.Options{NodeCount: 2}, func(t *testing.T, c *replicatest.Cluster) {
		node, data := c.Nodes[0], generateData(0, 50_000)
		ref := replaceCorruptCopy(t, node, data)
		c.Nodes[1].Stop()
		node.Stop()
		node.Start()
		requireContent(t, node, ref, data)
	})
}

// Every confirmed write must be on two disks, so it survives a power loss of all servers in the
// middle of the writes together with the loss of any one disk.
func TestConfirmedWritesSurvivePowerLossAndLossOfOneDisk(t *testing.T) {
	for seed := range 6 {
		replicatest.Run(t, replicatest.Options{NodeCount: 3}, func(t *testing.T, c *replicatest.Cluster) {
			random := rand.New(rand.NewPCG(uint64(seed), 0))
			writesBeforeLoss := 20 + random.IntN(100)
			var mutex sync.Mutex
			var group sync.WaitGroup
			objects := map[object.Ref][]byte{}
			for writerIndex := range 12 {
				group.Go(func() {
					for index := writerIndex * 1000; ; index++ {
						data := generateData(index, 1+index*7919%100_000)
						ref, err := c.Nodes[writerIndex%3].Write(t.Context(), replica.WriteRequest{Body: bytes.NewReader(data), Size: len(data)})
						if err != nil {
							return
						}
						mutex.Lock()
						if objects[ref] = data; len(objects) == writesBeforeLoss {
							for _, node := range c.Nodes {
								node.Disk.LosePower()
							}
						}
						mutex.Unlock()
					}
				})
			}
			group.Wait()
			require.GreaterOrEqual(t, len(objects), writesBeforeLoss)
			for _, node := range c.Nodes {
				node.Stop()
			}
			c.Nodes[seed%3].Disk = vfstest.NewDisk(0)
			for _, node := range c.Nodes {
				node.Start()
			}
			for ref, data := range objects {
				requireContent(t, c.Nodes[random.IntN(3)], ref, data)
			}
		})
	}
}

func TestRepairYieldsToWritesWhileTheCoresAreBusy(t *testing.T) {
	requireRepairYields(t, 500, func(options *replica.Options, isBusy func() bool) { options.IsCPUBusy = isBusy })
}

func TestRepairYieldsMoreWhileTheLinksAreBusy(t *testing.T) {
	requireRepairYields(t, 100, func(options *replica.Options, isBusy func() bool) { options.AreLinksBusy = isBusy })
}

// requireRepairYields checks that the new holder has fewer than maxObjectCount objects after 5 s of writes, and all once isBusy ends.
func requireRepairYields(t *testing.T, maxObjectCount int, configure func(options *replica.Options, isBusy func() bool)) {
	var isBusy atomic.Bool
	options := replicatest.Options{NodeCount: 3, Configure: func(_ int, options *replica.Options) { configure(options, isBusy.Load) }}
	replicatest.Run(t, options, func(t *testing.T, c *replicatest.Cluster) {
		const objectCount, writeCount = 1000, 50
		c.Nodes[2].UpdateServer(markDead)
		for index := range objectCount {
			writeObject(t, c.Nodes[0], generateData(index, 100), c.Nodes[1].ID)
		}
		c.Nodes[2].UpdateServer(func(server *cluster.Server) { server.State = cluster.StateServing })
		isBusy.Store(true)
		c.Nodes[1].Stop()
		c.Nodes[1].UpdateServer(markDead)
		for index := range writeCount {
			writeObject(t, c.Nodes[0], generateData(objectCount+index, 100), c.Nodes[2].ID)
			time.Sleep(100 * time.Millisecond)
		}
		require.Greater(t, c.Nodes[2].GetStatus().Objects, writeCount)
		require.Less(t, c.Nodes[2].GetStatus().Objects, maxObjectCount)
		isBusy.Store(false)
		waitUntilStored(t, c.Nodes[2], objectCount+writeCount)
	})
}
