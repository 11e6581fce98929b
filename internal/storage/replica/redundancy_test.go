package replica_test

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/cluster"
	"github.com/pocket-arena/sparecast/internal/storage/object"
	"github.com/pocket-arena/sparecast/internal/storage/replica"
	"github.com/pocket-arena/sparecast/internal/storage/replica/replicatest"
	"github.com/pocket-arena/sparecast/internal/storage/vfs/vfstest"
	"github.com/pocket-arena/sparecast/internal/storage/writelatency"
	"github.com/pocket-arena/sparecast/internal/tools/testenv"
)

// runInDomains starts one node for each letter of domains, which assign puts into its record.
func runInDomains(t *testing.T, domains string, assign func(*cluster.Server, byte), test func(*testing.T, *replicatest.Cluster)) {
	replicatest.Run(t, replicatest.Options{NodeCount: len(domains)}, func(t *testing.T, c *replicatest.Cluster) {
		for index, node := range c.Nodes {
			node.UpdateServer(func(server *cluster.Server) { assign(server, domains[index]); server.StartRevision++ })
		}
		test(t, c)
	})
}

func assignZone(server *cluster.Server, domain byte) { server.Zone = string(domain) }
func assignHost(server *cluster.Server, domain byte) { server.BootID = uint64(domain) }

func requireTwoDomains(t *testing.T, c *replicatest.Cluster, domains string, ref object.Ref) {
	t.Helper()
	getDomain := func(id cluster.ServerID) byte {
		return domains[slices.IndexFunc(c.Nodes, func(node *replicatest.Node) bool { return node.ID == id })]
	}
	require.NotEqual(t, getDomain(ref.Holders[0]), getDomain(ref.Holders[1]))
}

func delayPacketsBetweenZones(c *replicatest.Cluster, zones string, roundTrip time.Duration) {
	for from, node := range c.Nodes {
		for to, other := range c.Nodes {
			if zones[from] != zones[to] {
				node.DelayPackets(other, roundTrip/2)
			}
		}
	}
}

func measureWrite(t *testing.T, node *replicatest.Node) (object.Ref, time.Duration) {
	t.Helper()
	start := time.Now()
	return writeObject(t, node, generateData(0, 1000), 0), time.Since(start)
}

func waitForUnderReplicated(t *testing.T, node *replicatest.Node, expectedCount int) {
	t.Helper()
	testenv.WaitUntil(t, waitTimeout, fmt.Sprint(expectedCount, " objects are under-replicated"), func() bool { return node.GetStatus().UnderReplicated == expectedCount })
}

func fillDisk(node *replicatest.Node) (revert func()) {
	node.Disk.SetHook(func(vfstest.Operation) error { return syscall.ENOSPC })
	return func() { node.Disk.SetHook(nil) }
}

// serverFaults have the longest time that the first write may take, if it has to do without the server.
var serverFaults = map[string]struct {
	inject     func(*testing.T, *replicatest.Node) (revert func())
	maxLatency time.Duration
}{
	"crash":           {func(_ *testing.T, n *replicatest.Node) func() { n.Stop(); n.UpdateServer(markDead); return n.Start }, 100 * time.Millisecond},
	"full disk":       {func(_ *testing.T, n *replicatest.Node) func() { return fillDisk(n) }, 100 * time.Millisecond},
	"hung disk":       {func(t *testing.T, n *replicatest.Node) func() { return stallDisk(t, n, vfstest.Sync) }, 2100 * time.Millisecond},
	"unnoticed pause": {func(_ *testing.T, n *replicatest.Node) func() { n.Pause(); return n.Resume }, 2100 * time.Millisecond},
}

func TestWritesAndHedgesKeepCopiesInTwoDomains(t *testing.T) {
	const domains = "aabc"
	for domainName, assign := range map[string]func(*cluster.Server, byte){"hosts": assignHost, "zones": assignZone} {
		for faultName, fault := range serverFaults {
			t.Run(domainName+"/"+faultName, func(t *testing.T) {
				runInDomains(t, domains, assign, func(t *testing.T, c *replicatest.Cluster) {
					for index := range 16 {
						requireTwoDomains(t, c, domains, writeObject(t, c.Nodes[index%4], []byte("x"), c.Nodes[index/4].ID))
					}
					revert := fault.inject(t, c.Nodes[2])
					defer revert()
					for range 30 {
						ref, latency := measureWrite(t, c.Nodes[0])
						requireTwoDomains(t, c, domains, ref)
						require.Less(t, latency, 300*time.Millisecond)
					}
				})
			})
		}
	}
}

func TestRepairKeepsCopiesInTwoDomains(t *testing.T) {
	for name, assign := range map[string]func(*cluster.Server, byte){"hosts": assignHost, "zones": assignZone} {
		t.Run(name, func(t *testing.T) {
			runInDomains(t, "abac", assign, func(t *testing.T, c *replicatest.Cluster) {
				objects := writeObjects(t, c)
				c.Nodes[1].Stop()
				c.Nodes[1].UpdateServer(markDead)
				waitUntilStored(t, c.Nodes[3], len(objects))
				waitForUnderReplicated(t, c.Nodes[0], 0)
				require.Zero(t, c.Nodes[2].GetStatus().Objects)
			})
		})
	}
}

func TestCopiesOnOneOfTwoHostsAreNeverConfirmed(t *testing.T) {
	for name, fault := range serverFaults {
		t.Run(name, func(t *testing.T) {
			runInDomains(t, "aab", assignHost, func(t *testing.T, c *replicatest.Cluster) {
				revert := fault.inject(t, c.Nodes[2])
				_, err := c.Nodes[0].Write(t.Context(), replica.WriteRequest{Body: strings.NewReader("x"), Size: 1})
				require.ErrorIs(t, err, replica.ErrUnavailable)
				require.Zero(t, c.Nodes[1].GetStatus().Objects)
				revert()
				testenv.WaitUntil(t, waitTimeout, "a write succeeds", func() bool {
					_, err := c.Nodes[0].Write(t.Context(), replica.WriteRequest{Body: strings.NewReader("x"), Size: 1})
					return err == nil
				})
			})
		})
	}
}

func TestCopiesFromBeforeASecondDomainAreMoved(t *testing.T) {
	for name, assign := range map[string]func(*cluster.Server, byte){"hosts": assignHost, "zones": assignZone} {
		t.Run(name, func(t *testing.T) {
			runInDomains(t, "aaa", assign, func(t *testing.T, c *replicatest.Cluster) {
				objects := writeObjects(t, c)
				waitForUnderReplicated(t, c.Nodes[0], 0)
				c.Nodes[2].UpdateServer(func(server *cluster.Server) { assign(server, 'b'); server.StartRevision++ })
				waitUntilStored(t, c.Nodes[2], len(objects))
			})
		})
	}
}

func TestWritesWithoutTheOtherZoneAreReportedAndRepaired(t *testing.T) {
	const zones, writeCount = "aab", 20
	for name, fault := range serverFaults {
		t.Run(name, func(t *testing.T) {
			runInDomains(t, zones, assignZone, func(t *testing.T, c *replicatest.Cluster) {
				writer, other := c.Nodes[0], c.Nodes[2]
				time.Sleep(10 * time.Second) // Repair has made its last pass.
				revert := fault.inject(t, other)
				_, latency := measureWrite(t, writer)
				require.Less(t, latency, fault.maxLatency)
				for range writeCount - 1 {
					_, latency = measureWrite(t, writer)
					require.Less(t, latency, 100*time.Millisecond)
				}
				waitForUnderReplicated(t, writer, writeCount)
				time.Sleep(15 * time.Second)
				waitForUnderReplicated(t, writer, writeCount)

				revert()
				waitUntilStored(t, other, writeCount)
				waitForUnderReplicated(t, writer, 0)
				ref, _ := measureWrite(t, writer)
				requireTwoDomains(t, c, zones, ref)
			})
		})
	}
}

// See journal/bugs/partition-between-sites-stalls-viewers.md.
func TestWriteInOneZoneWaitsForTheCommitOfTheOtherZonesVerdict(t *testing.T) {
	const verdictTime = 600 * time.Millisecond
	for name, isWriterIsolated := range map[string]bool{"the verdict is committed": false, "the opposite verdict is committed": true} {
		t.Run(name, func(t *testing.T) {
			runInDomains(t, "aab", assignZone, func(t *testing.T, c *replicatest.Cluster) {
				writer, other := c.Nodes[0], c.Nodes[2]
				other.Pause()
				defer other.Resume()
				time.AfterFunc(verdictTime/2, func() {
					other.UpdateServer(func(s *cluster.Server) { s.State, s.IsProvisional = cluster.StateSlow, true })
				})
				time.AfterFunc(verdictTime, func() {
					if isWriterIsolated {
						writer.UpdateServer(func(s *cluster.Server) { s.State, s.Reason = cluster.StateSlow, cluster.ReasonIsolated })
						other.UpdateServer(func(s *cluster.Server) { s.State = cluster.StateServing })
					}
					other.UpdateServer(func(s *cluster.Server) { s.IsProvisional = false })
				})
				_, latency := measureWrite(t, writer)
				expected := verdictTime
				if isWriterIsolated { // By then its shards have other owners.
					expected = 2 * time.Second
				}
				require.InDelta(t, expected, latency, float64(100*time.Millisecond))
			})
		})
	}
}

func TestExpiryEndsTheReportOfAnAbsentZone(t *testing.T) {
	runInDomains(t, "aab", assignZone, func(t *testing.T, c *replicatest.Cluster) {
		c.Nodes[2].UpdateServer(markDead)
		ref, _ := measureWrite(t, c.Nodes[0])
		time.Sleep(10 * time.Second)
		require.Equal(t, 1, c.Nodes[0].GetStatus().UnderReplicated)
		c.Nodes[0].SetFloors([]int64{ref.Revision + 1})
		waitForUnderReplicated(t, c.Nodes[0], 0)
	})
}

func TestManyRefusalsOfOneZoneFailNoWrite(t *testing.T) {
	runInDomains(t, "aa"+strings.Repeat("b", 10), assignZone, func(t *testing.T, c *replicatest.Cluster) {
		for _, node := range c.Nodes[2:] {
			fillDisk(node)
		}
		ref, _ := measureWrite(t, c.Nodes[0])
		require.ElementsMatch(t, []cluster.ServerID{c.Nodes[0].ID, c.Nodes[1].ID}, ref.Holders)
	})
}

func TestRepairUsesTheSameZoneWhileTheOtherRefuses(t *testing.T) {
	runInDomains(t, "ababb", assignZone, func(t *testing.T, c *replicatest.Cluster) {
		objects := writeObjects(t, c)
		earlierRepairCount := c.Nodes[0].GetStatus().Repairs // Of a write that was in progress at a change of view.
		fillDisk(c.Nodes[3])
		revert := fillDisk(c.Nodes[4])
		c.Nodes[1].Stop()
		c.Nodes[1].UpdateServer(markDead)
		waitUntilStored(t, c.Nodes[2], len(objects))
		time.Sleep(10 * time.Second)
		require.Equal(t, len(objects), c.Nodes[0].GetStatus().UnderReplicated)
		require.EqualValues(t, len(objects), c.Nodes[0].GetStatus().Repairs-earlierRepairCount)
		revert()
		waitUntilStored(t, c.Nodes[4], len(objects))
		waitForUnderReplicated(t, c.Nodes[0], 0)
	})
}

func TestDrainOfAZonesLastServerEnds(t *testing.T) {
	runInDomains(t, "aba", assignZone, func(t *testing.T, c *replicatest.Cluster) {
		objects := writeObjects(t, c)
		c.Nodes[1].UpdateServer(func(server *cluster.Server) { server.State = cluster.StateDraining })
		waitUntilStored(t, c.Nodes[2], len(objects))
		waitForUnderReplicated(t, c.Nodes[1], 0)
		waitForUnderReplicated(t, c.Nodes[0], len(objects))
	})
}

func TestDistantZonesGetEveryObjectWithoutHedges(t *testing.T) {
	const zones = "abcabc"
	for _, roundTrip := range []time.Duration{40 * time.Millisecond, 80 * time.Millisecond, 140 * time.Millisecond} {
		t.Run(roundTrip.String(), func(t *testing.T) {
			runInDomains(t, zones, assignZone, func(t *testing.T, c *replicatest.Cluster) {
				writer := c.Nodes[0]
				runWrites := func() (hedgeCount int64) {
					initialCount := writer.GetStatus().Hedges
					for index := range 120 {
						requireTwoDomains(t, c, zones, writeObject(t, writer, generateData(index, 50_000), c.Nodes[index%len(zones)].ID))
					}
					return writer.GetStatus().Hedges - initialCount
				}
				runWrites()
				delayPacketsBetweenZones(c, zones, roundTrip)
				runWrites() // The estimates adapt meanwhile.
				require.Zero(t, runWrites())
			})
		})
	}
}

func TestHedgeDelayFollowsEachPeersDistance(t *testing.T) {
	runInDomains(t, "abcd", assignZone, func(t *testing.T, c *replicatest.Cluster) {
		writer, near, distant := c.Nodes[0], c.Nodes[1], c.Nodes[3]
		delayPacketsBetweenZones(c, "aaab", 140*time.Millisecond)
		write := func(preferred *replicatest.Node) (object.Ref, time.Duration) {
			start := time.Now()
			ref, err := writer.Write(t.Context(), replica.WriteRequest{Body: bytes.NewReader([]byte("x")), Size: 1, Rendition: 1, Preferred: preferred.ID})
			require.NoError(t, err)
			return ref, time.Since(start)
		}
		for range 30 {
			write(distant)
		}
		for range 30 {
			write(near)
		}
		ref, _ := write(distant)
		require.Contains(t, ref.Holders, distant.ID, "near writes must not make a distant peer late")

		for range 30 {
			write(distant)
		}
		c.Nodes[3].UpdateServer(markDead)
		near.Pause()
		_, latency := write(near)
		require.Less(t, latency, 200*time.Millisecond, "distant writes must not delay the hedge of a near peer")
	})
}

func TestDistanceBetweenZonesIsNoCongestion(t *testing.T) {
	runInDomains(t, "ab", assignZone, func(t *testing.T, c *replicatest.Cluster) {
		delayPacketsBetweenZones(c, "ab", 140*time.Millisecond)
		measureMeanLatency := func() time.Duration {
			before := c.Nodes[0].GetStatus()
			for range 20 {
				measureWrite(t, c.Nodes[0])
			}
			after := c.Nodes[0].GetStatus()
			return (after.ReplicationTime - before.ReplicationTime) / time.Duration(after.Replications-before.Replications)
		}
		measureMeanLatency() // The round trip is measured meanwhile.
		require.Less(t, measureMeanLatency(), writelatency.Queued/2)
		c.Nodes[1].Disk.SetHook(func(operation vfstest.Operation) error {
			if operation == vfstest.Sync {
				time.Sleep(writelatency.Congested)
			}
			return nil
		})
		require.GreaterOrEqual(t, measureMeanLatency(), writelatency.Congested)
	})
}
