package replica_test

import (
	"bytes"
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/cluster"
	"github.com/pocket-arena/sparecast/internal/storage/object"
	"github.com/pocket-arena/sparecast/internal/storage/replica"
	"github.com/pocket-arena/sparecast/internal/storage/replica/replicatest"
)

// A slow connection carries five sources per second.
const sourceSize, nanosecondsPerByte = 500_000, 400

func TestLowestRenditionPassesTheSourcesOnAFullLink(t *testing.T) {
	replicatest.Run(t, replicatest.Options{NodeCount: 2}, func(t *testing.T, c *replicatest.Cluster) {
		c.Nodes[1].NanosecondsPerByte.Store(nanosecondsPerByte)
		writeZeros := func(size int, isResult bool) {
			_, err := c.Nodes[0].Write(t.Context(), replica.WriteRequest{Body: bytes.NewReader(make([]byte, size)), Size: size, IsResult: isResult})
			assert.NoError(t, err)
		}
		var sources sync.WaitGroup
		defer sources.Wait()
		for range 15 {
			sources.Go(func() { writeZeros(sourceSize, false) })
		}
		time.Sleep(100 * time.Millisecond)
		start := time.Now()
		writeZeros(sourceSize/25, true)
		require.Less(t, time.Since(start), time.Second)
	})
}

func TestViewersReadsOnAFullLinkDelayNoInputAndHoldBoundedMemory(t *testing.T) {
	options := replicatest.Options{NodeCount: 3, Configure: func(_ int, o *replica.Options) { o.MaxMemoryBytes = replica.MinMemoryBytes }}
	replicatest.Run(t, options, func(t *testing.T, c *replicatest.Cluster) {
		holder, reader, data := c.Nodes[0], c.Nodes[2], generateData(0, sourceSize)
		refs := make([]object.Ref, 80)
		for index := range refs {
			refs[index] = writeObject(t, holder, data, c.Nodes[1].ID)
		}
		holder.NanosecondsPerByte.Store(nanosecondsPerByte)
		c.Nodes[1].NanosecondsPerByte.Store(nanosecondsPerByte)
		var viewers sync.WaitGroup
		for _, ref := range refs {
			viewers.Go(func() {
				if content, err := reader.Read(t.Context(), ref); err == nil {
					content.Release()
				}
			})
			time.Sleep(5 * time.Millisecond)
		}
		assert.Less(t, holder.GetStatus().MemoryBytes, int64(replica.MinMemoryBytes/4+2*sourceSize))

		start := time.Now()
		if content, err := reader.ReadInput(t.Context(), refs[len(refs)/2]); assert.NoError(t, err) {
			content.Release()
		}
		assert.Less(t, time.Since(start), time.Second)

		viewers.Wait()
		time.Sleep(time.Second)
		assert.Zero(t, holder.GetStatus().MemoryBytes, "the objects of reads that have ended are still queued")
		requireContent(t, reader, refs[len(refs)-1], data)
	})
}

func TestStoredObjectIsVerifiedWithoutATransfer(t *testing.T) {
	replicatest.Run(t, replicatest.Options{NodeCount: 3}, func(t *testing.T, c *replicatest.Cluster) {
		ref := writeObject(t, c.Nodes[0], generateData(0, sourceSize), c.Nodes[1].ID)
		invented := ref
		invented.Size++
		for _, node := range c.Nodes {
			node.NanosecondsPerByte.Store(100 * nanosecondsPerByte)
			require.True(t, node.IsStored(t.Context(), ref))
			require.False(t, node.IsStored(t.Context(), invented))
		}
	})
}

// writeSlowSource stores a source on the first two nodes, each of which then needs transferTime to send it.
func writeSlowSource(t *testing.T, c *replicatest.Cluster, transferTime time.Duration) object.Ref {
	time.Sleep(time.Millisecond) // The first pass of repair would copy an incomplete write to the third node.
	ref := writeObject(t, c.Nodes[0], generateData(0, sourceSize), c.Nodes[1].ID)
	for _, holder := range c.Nodes[:2] {
		holder.NanosecondsPerByte.Store(int64(transferTime / sourceSize))
	}
	return ref
}

func TestInputThatArrivesSlowlyIsRead(t *testing.T) {
	replicatest.Run(t, replicatest.Options{NodeCount: 3}, func(t *testing.T, c *replicatest.Cluster) {
		content, err := c.Nodes[2].ReadInput(t.Context(), writeSlowSource(t, c, 3500*time.Millisecond))
		require.NoError(t, err)
		content.Release()
	})
}

func TestSlowReadsOutlastTheStreamTimeout(t *testing.T) {
	for _, usesTLS := range []bool{false, true} {
		replicatest.Run(t, replicatest.Options{NodeCount: 3, TLS: usesTLS}, func(t *testing.T, c *replicatest.Cluster) {
			refs := []object.Ref{writeSlowSource(t, c, 0), writeSlowSource(t, c, 10*time.Second)}
			start := time.Now()
			var viewers sync.WaitGroup
			for _, ref := range refs {
				viewers.Go(func() {
					if content, err := c.Nodes[2].Read(t.Context(), ref); assert.NoError(t, err) {
						content.Release()
					}
				})
				time.Sleep(time.Second) // The second read queues behind the first at both holders.
			}
			viewers.Wait()
			require.Less(t, time.Since(start), 21*time.Second)
		})
	}
}

func TestSlowReadEndsAfterAFault(t *testing.T) {
	for name, injectFault := range map[string]func(*replicatest.Cluster){
		"silent holders": func(c *replicatest.Cluster) {
			for _, holder := range c.Nodes[:2] {
				holder.NanosecondsPerByte.Store(int64(time.Millisecond))
			}
		},
		"slow reader": func(c *replicatest.Cluster) {
			c.Nodes[2].UpdateServer(func(s *cluster.Server) { s.State = cluster.StateSlow })
		},
	} {
		t.Run(name, func(t *testing.T) {
			replicatest.Run(t, replicatest.Options{NodeCount: 3}, func(t *testing.T, c *replicatest.Cluster) {
				ref := writeSlowSource(t, c, 10*time.Second)
				start := time.Now()
				time.AfterFunc(500*time.Millisecond, func() { injectFault(c) })
				_, err := c.Nodes[2].Read(t.Context(), ref)
				require.ErrorIs(t, err, replica.ErrUnavailable)
				require.Less(t, time.Since(start), 4*time.Second)
				time.Sleep(8 * time.Second)
				require.Zero(t, c.Nodes[2].GetStatus().MemoryBytes)
			})
		})
	}
}

func TestRepairOverASlowLinkSendsEachObjectOnce(t *testing.T) {
	replicatest.Run(t, replicatest.Options{NodeCount: 3}, func(t *testing.T, c *replicatest.Cluster) {
		const objectCount, transferTime = 6, 10 * time.Second
		holder := c.Nodes[0]
		for range objectCount {
			writeSlowSource(t, c, 0)
		}
		holder.RequestNanosecondsPerByte.Store(int64(transferTime / sourceSize))
		c.Nodes[1].Stop()
		c.Nodes[1].UpdateServer(func(s *cluster.Server) { s.State = cluster.StateDown })
		time.Sleep(objectCount * (transferTime + 2*time.Second))
		require.Equal(t, objectCount, c.Nodes[2].GetStatus().Objects)
		require.Zero(t, holder.GetStatus().UnderReplicated)
		require.EqualValues(t, objectCount, holder.GetStatus().Repairs)
	})
}

func TestOverdueCancellationFailsNoOtherCall(t *testing.T) {
	replicatest.Run(t, replicatest.Options{NodeCount: 2}, func(t *testing.T, c *replicatest.Cluster) {
		writer := c.Nodes[0]
		time.Sleep(10 * time.Second) // Repair has made its last pass.
		writer.RequestNanosecondsPerByte.Store(int64(4500 * time.Millisecond / sourceSize))
		ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
		defer cancel()
		_, err := writer.Write(ctx, replica.WriteRequest{Body: bytes.NewReader(make([]byte, sourceSize)), Size: sourceSize})
		require.ErrorIs(t, err, context.DeadlineExceeded)
		time.Sleep(4 * time.Second)
		writeObject(t, writer, []byte("source"), 0)
	})
}

func TestUniformlySlowReadsAreHedgedOnlyAfterSilence(t *testing.T) {
	replicatest.Run(t, replicatest.Options{NodeCount: 3}, func(t *testing.T, c *replicatest.Cluster) {
		const transferTime = 2 * time.Second
		reader, data := c.Nodes[2], generateData(0, sourceSize)
		var refs []object.Ref
		for range 12 {
			refs = append(refs, writeSlowSource(t, c, 0))
		}
		requireContent(t, reader, writeSlowSource(t, c, transferTime), data)
		for _, ref := range refs[:4] {
			requireContent(t, reader, ref, data)
		}
		time.Sleep(5 * transferTime) // The responses to the hedges have arrived.
		hedgeCount := reader.GetStatus().Hedges
		for _, ref := range refs[4:8] {
			requireContent(t, reader, ref, data)
		}
		require.Equal(t, hedgeCount, reader.GetStatus().Hedges)

		c.Nodes[0].Pause()
		for _, ref := range refs[8:] {
			start := time.Now()
			requireContent(t, reader, ref, data)
			require.Less(t, time.Since(start), transferTime+1100*time.Millisecond)
		}
	})
}

func TestAvoidedOwnerGetsItsInputFromTheWrite(t *testing.T) {
	var health cluster.Health // Of the last node.
	options := replicatest.Options{NodeCount: 3, Configure: func(_ int, o *replica.Options) { health = o.Health }}
	replicatest.Run(t, options, func(t *testing.T, c *replicatest.Cluster) {
		owner, writer := c.Nodes[0], c.Nodes[2]
		owner.NanosecondsPerByte.Store(int64(time.Second / sourceSize))
		health.ReportLate(owner.ID)
		start := time.Now()
		ref := writeObject(t, writer, generateData(0, sourceSize), owner.ID)
		require.NotContains(t, ref.Holders, owner.ID)
		require.Less(t, time.Since(start), 100*time.Millisecond)

		for _, holder := range c.Nodes[1:] {
			holder.NanosecondsPerByte.Store(int64(2500 * time.Millisecond / sourceSize))
		}
		content, err := owner.ReadInput(t.Context(), ref)
		require.NoError(t, err)
		content.Release()
		require.Less(t, time.Since(start), 1100*time.Millisecond)
	})
}
