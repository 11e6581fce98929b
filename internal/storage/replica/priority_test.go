package replica_test

import (
	"bytes"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/platform/buffer"
	"github.com/pocket-arena/sparecast/internal/storage/replica"
	"github.com/pocket-arena/sparecast/internal/storage/replica/replicatest"
	"github.com/pocket-arena/sparecast/internal/storage/vfs/vfstest"
	"github.com/pocket-arena/sparecast/internal/tools/testenv"
)

func TestSourcePassesTheQueuedRenditionsAtAPeersDisk(t *testing.T) {
	const renditionCount, size = 24, 1 << 20
	c := replicatest.Start(t, 2)
	writer, peer := c.Nodes[0], c.Nodes[1]
	resumed := make(chan struct{})
	peer.Disk.SetHook(func(operation vfstest.Operation) error {
		if <-resumed; operation == vfstest.Write {
			time.Sleep(50 * time.Millisecond) // This keeps the batches small.
		}
		return nil
	})
	var group sync.WaitGroup
	var completedCount, sourcePosition atomic.Int64
	startWrite := func(rendition int) {
		group.Go(func() {
			_, err := writer.Write(t.Context(), replica.WriteRequest{Body: bytes.NewReader(make([]byte, size)), Size: size, Rendition: rendition})
			if position := completedCount.Add(1); rendition == 0 {
				assert.NoError(t, err)
				sourcePosition.Store(position)
			}
		})
	}
	for index := range renditionCount + 1 {
		startWrite(min(3, renditionCount-index))
		testenv.WaitUntil(t, waitTimeout, "the peer has received the put", func() bool { return peer.GetStatus().MemoryBytes > int64(index*size) })
	}
	close(resumed)
	group.Wait()
	require.Less(t, sourcePosition.Load(), int64(renditionCount/2))
	requireNoBufferLeak(t, c)
}

func TestCompletedWriteWithdrawsItsQueuedPut(t *testing.T) {
	for name, stalledIndex := range map[string]int{"local disk": 0, "peer's disk": 1} {
		t.Run(name, func(t *testing.T) {
			// In real time, a busy machine can join two puts in the batch that stalls.
			replicatest.Run(t, replicatest.Options{NodeCount: 3}, func(t *testing.T, c *replicatest.Cluster) {
				stalled := c.Nodes[stalledIndex]
				resume := stallDisk(t, stalled, vfstest.Sync)
				for range 3 { // A late rendition raises no suspicion, so each tries the stalled disk first.
					request := replica.WriteRequest{Body: bytes.NewReader([]byte("x")), Size: 1, Rendition: 1, Preferred: c.Nodes[1].ID}
					_, err := c.Nodes[0].Write(t.Context(), request)
					require.NoError(t, err)
				}
				testenv.WaitUntil(t, waitTimeout, "only the first put holds memory", func() bool { return stalled.GetStatus().MemoryBytes == buffer.Alignment })
				resume()
				requireNoBufferLeak(t, c)
				require.EqualValues(t, 1, stalled.GetStatus().Writes)
			})
		})
	}
}

func TestRepairedCopyIsFoundWithFewQuestions(t *testing.T) {
	const nodeCount = 24
	c := replicatest.StartWithOptions(t, replicatest.Options{NodeCount: nodeCount})
	objects := writeObjects(t, c)
	for index := range 2 {
		c.Nodes[index].Stop()
		c.Nodes[index].UpdateServer(markDead)
		for _, node := range c.Nodes[index+1:] {
			require.NoError(t, node.WaitUntilReplicated(t.Context()))
		}
	}
	reader := c.Nodes[nodeCount-1]
	callCount := reader.CountGets()
	for ref, data := range objects {
		requireContent(t, reader, ref, data)
	}
	require.Less(t, reader.CountGets()-callCount, len(objects)*nodeCount/4)
}
