package replica_test

import (
	"bytes"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/storage/object"
	"github.com/pocket-arena/sparecast/internal/storage/replica"
	"github.com/pocket-arena/sparecast/internal/storage/replica/replicatest"
	"github.com/pocket-arena/sparecast/internal/tools/knownbug"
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

// A job has 5.5 s, but a read is abandoned after 3 s, and its repetition starts from the beginning.
func TestInputThatArrivesSlowlyIsRead(t *testing.T) {
	knownbug.ExpectFailure(t, "timeout after 3s", func(t *testing.T) {
		replicatest.Run(t, replicatest.Options{NodeCount: 3}, func(t *testing.T, c *replicatest.Cluster) {
			ref := writeObject(t, c.Nodes[0], generateData(0, sourceSize), c.Nodes[1].ID)
			for _, holder := range c.Nodes[:2] {
				holder.NanosecondsPerByte.Store(int64(3500 * time.Millisecond / sourceSize))
			}
			content, err := c.Nodes[2].ReadInput(t.Context(), ref)
			require.NoError(t, err)
			content.Release()
		})
	})
}
