package replica_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/cluster"
	"github.com/pocket-arena/sparecast/internal/storage/replica/replicatest"
	"github.com/pocket-arena/sparecast/internal/storage/vfs/vfstest"
	"github.com/pocket-arena/sparecast/internal/storage/writelatency"
)

func delaySyncs(node *replicatest.Node, delay time.Duration) (revert func()) {
	node.Disk.SetHook(func(operation vfstest.Operation) error {
		if operation == vfstest.Sync {
			time.Sleep(delay)
		}
		return nil
	})
	return func() { node.Disk.SetHook(nil) }
}

// writeForDuration writes every 100 ms at most, and returns the longest latency.
func writeForDuration(t *testing.T, node *replicatest.Node, duration time.Duration) (maxLatency time.Duration) {
	for start := time.Now(); time.Since(start) < duration; time.Sleep(100 * time.Millisecond) {
		_, latency := measureWrite(t, node)
		maxLatency = max(maxLatency, latency)
	}
	return maxLatency
}

func TestSlowDiskOfAZonesOnlyServerCongestsNoWriter(t *testing.T) {
	const zones = "aaba"
	for _, delay := range []time.Duration{400 * time.Millisecond, 800 * time.Millisecond, 1500 * time.Millisecond} {
		for name, writerIndex := range map[string]int{"another zone": 0, "the slow server": 2} {
			t.Run(delay.String()+"/"+name, func(t *testing.T) {
				runInDomains(t, zones, assignZone, func(t *testing.T, c *replicatest.Cluster) {
					writer, slow := c.Nodes[writerIndex], c.Nodes[2]
					writeForDuration(t, writer, time.Second)
					revert := delaySyncs(slow, delay)
					before := writer.GetStatus()
					writeForDuration(t, writer, 3*time.Second)
					after := writer.GetStatus()
					require.Less(t, (after.ReplicationTime-before.ReplicationTime)/time.Duration(after.Replications-before.Replications), writelatency.Congested)
					require.Len(t, after.Unresponsive, 1)
					require.Less(t, writeForDuration(t, writer, 20*time.Second), writelatency.Queued)

					revert()
					writeForDuration(t, writer, 5*time.Second)
					waitForUnderReplicated(t, writer, 0)
					require.Empty(t, writer.GetStatus().Unresponsive)
					ref, _ := measureWrite(t, writer)
					requireTwoDomains(t, c, zones, ref)
				})
			})
		}
	}
}

func TestOccasionalSlowSyncsKeepCopiesInTwoZones(t *testing.T) {
	runInDomains(t, "aab", assignZone, func(t *testing.T, c *replicatest.Cluster) {
		for range 10 {
			writeForDuration(t, c.Nodes[0], 3*time.Second)
			revert := delaySyncs(c.Nodes[2], 600*time.Millisecond)
			ref, _ := measureWrite(t, c.Nodes[0])
			requireTwoDomains(t, c, "aab", ref)
			revert()
		}
	})
}

func TestSlowDisksEverywhereAreCongestionAndKeepTwoZones(t *testing.T) {
	runInDomains(t, "aabb", assignZone, func(t *testing.T, c *replicatest.Cluster) {
		for _, node := range c.Nodes {
			delaySyncs(node, 400*time.Millisecond)
		}
		writeForDuration(t, c.Nodes[0], 20*time.Second)
		before := c.Nodes[0].GetStatus()
		for range 20 {
			ref, _ := measureWrite(t, c.Nodes[0])
			requireTwoDomains(t, c, "aabb", ref)
		}
		require.Greater(t, c.Nodes[0].GetStatus().ReplicationTime-before.ReplicationTime, 20*writelatency.Congested)
	})
}

func TestDrainDoesNotWaitForAnUnresponsiveZone(t *testing.T) {
	runInDomains(t, "aaba", assignZone, func(t *testing.T, c *replicatest.Cluster) {
		drained := c.Nodes[0]
		delaySyncs(c.Nodes[2], 1500*time.Millisecond)
		writeForDuration(t, drained, 5*time.Second)
		for index := range 40 {
			writeObject(t, drained, generateData(index, 1<<20), 0)
		}
		drained.UpdateServer(func(server *cluster.Server) { server.State = cluster.StateDraining })
		time.Sleep(5 * time.Second)
		require.Zero(t, drained.GetStatus().UnderReplicated)
		require.Positive(t, c.Nodes[1].GetStatus().UnderReplicated+c.Nodes[3].GetStatus().UnderReplicated)
	})
}
