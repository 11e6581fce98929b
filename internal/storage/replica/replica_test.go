package replica_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/iotest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/cluster"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/storage/object"
	"github.com/pocket-arena/sparecast/internal/storage/replica"
	"github.com/pocket-arena/sparecast/internal/storage/replica/replicatest"
	"github.com/pocket-arena/sparecast/internal/storage/vfs/vfstest"
	"github.com/pocket-arena/sparecast/internal/tools/testenv"
)

const waitTimeout = 20 * time.Second

func generateData(seed, size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(seed), byte(seed >> 8), byte(seed >> 16)}).Read(data)
	return data
}

func writeObject(t *testing.T, node *replicatest.Node, data []byte, preferred cluster.ServerID) object.Ref {
	t.Helper()
	ref, err := node.Write(t.Context(), replica.WriteRequest{Channel: 1, Body: bytes.NewReader(data), Size: len(data), Preferred: preferred})
	require.NoError(t, err)
	require.NotEqual(t, ref.Holders[0], ref.Holders[1])
	return ref
}

func requireContent(t *testing.T, node *replicatest.Node, ref object.Ref, expected []byte) {
	t.Helper()
	content, err := node.Read(t.Context(), ref)
	require.NoError(t, err)
	defer content.Release()
	require.True(t, bytes.Equal(expected, content.Bytes()), "content differs")
}

func requireNoBufferLeak(t *testing.T, c *replicatest.Cluster) {
	t.Helper()
	for _, node := range c.Nodes {
		testenv.WaitUntil(t, waitTimeout, "all buffers are released", func() bool { return node.GetStatus().MemoryBytes == 0 })
	}
}

// stallDisk blocks the given operation until the returned function is called or the test ends.
func stallDisk(t *testing.T, node *replicatest.Node, stalled vfstest.Operation) (resume func()) {
	resumed := make(chan struct{})
	node.Disk.SetHook(func(operation vfstest.Operation) error {
		if operation == stalled {
			<-resumed
		}
		return nil
	})
	resume = sync.OnceFunc(func() { close(resumed) })
	t.Cleanup(resume)
	return resume
}

func TestEveryServerReadsEverySizeAfterPowerLoss(t *testing.T) {
	for _, useTLS := range []bool{false, true} {
		t.Run(fmt.Sprint("tls=", useTLS), func(t *testing.T) {
			c := replicatest.StartWithOptions(t, replicatest.Options{NodeCount: 3, TLS: useTLS})
			objects := map[object.Ref][]byte{}
			for index, size := range []int{1, 4096, 20_000, 128 << 10, 128<<10 + 1, 5 << 20} {
				data := generateData(index, size)
				objects[writeObject(t, c.Nodes[index%3], data, 0)] = data
				ref, err := c.Nodes[0].Write(t.Context(), replica.WriteRequest{Body: iotest.HalfReader(bytes.NewReader(data)), Size: -1})
				require.NoError(t, err)
				objects[ref] = data
			}
			for _, node := range c.Nodes {
				node.Stop()
			}
			for _, node := range c.Nodes {
				node.Start()
			}
			for ref, data := range objects {
				for _, node := range c.Nodes {
					requireContent(t, node, ref, data)
				}
			}
			requireNoBufferLeak(t, c)
		})
	}
}

// A slow put is hedged to the third server, so the series may have to be repeated. By chance, one in 2^30 passes.
func TestSecondCopyGoesToThePreferredServer(t *testing.T) {
	replicatest.Run(t, replicatest.Options{NodeCount: 3}, func(t *testing.T, c *replicatest.Cluster) {
		testenv.WaitUntil(t, waitTimeout, "30 consecutive writes follow their preference", func() bool {
			for index := range 30 {
				preferred := c.Nodes[1+index%2].ID
				if ref := writeObject(t, c.Nodes[0], []byte("x"), preferred); !slices.Contains(ref.Holders[:], preferred) {
					return false
				}
			}
			return true
		})
	})
}

func TestLargestObject(t *testing.T) {
	c := replicatest.Start(t, 2)
	data := generateData(0, media.MaxSegmentSize)
	requireContent(t, c.Nodes[1], writeObject(t, c.Nodes[0], data, 0), data)
}

func TestBadBodyStoresNothing(t *testing.T) {
	c := replicatest.Start(t, 2)
	errRefused := errors.New("refused")
	newBody := func(size int) io.Reader { return bytes.NewReader(make([]byte, size)) }
	for name, test := range map[string]struct {
		request  replica.WriteRequest
		expected error
	}{
		"empty":             {replica.WriteRequest{Body: newBody(0), Size: -1}, replica.ErrTruncated},
		"short":             {replica.WriteRequest{Body: newBody(9), Size: 10}, replica.ErrTruncated},
		"broken chunked":    {replica.WriteRequest{Body: io.MultiReader(newBody(9), iotest.ErrReader(io.ErrUnexpectedEOF)), Size: -1}, replica.ErrTruncated},
		"long":              {replica.WriteRequest{Body: newBody(11), Size: 10}, replica.ErrTooLarge},
		"declared oversize": {replica.WriteRequest{Body: newBody(1), Size: media.MaxSegmentSize + 1}, replica.ErrTooLarge},
		"chunked oversize":  {replica.WriteRequest{Body: newBody(media.MaxSegmentSize + 1), Size: -1}, replica.ErrTooLarge},
		"invalid":           {replica.WriteRequest{Body: newBody(5), Size: 5, Validate: func([]byte, uint64) error { return errRefused }}, errRefused},
	} {
		_, err := c.Nodes[0].Write(t.Context(), test.request)
		require.ErrorIs(t, err, test.expected, name)
	}
	require.Zero(t, c.Nodes[0].GetStatus().Writes+c.Nodes[1].GetStatus().Writes)
	requireNoBufferLeak(t, c)
}

func TestWriteAvoidsFaultyServerAndReturnsToIt(t *testing.T) {
	failDisk := func(err error) func(*testing.T, *replicatest.Node) func() {
		return func(_ *testing.T, node *replicatest.Node) func() {
			node.Disk.SetHook(func(vfstest.Operation) error { return err })
			return func() { node.Disk.SetHook(nil) }
		}
	}
	stallSync := func(t *testing.T, node *replicatest.Node) func() { return stallDisk(t, node, vfstest.Sync) }
	for name, test := range map[string]struct {
		faultyIndex int
		injectFault func(*testing.T, *replicatest.Node) (undo func())
	}{
		"paused peer":        {1, func(_ *testing.T, node *replicatest.Node) func() { node.Pause(); return node.Resume }},
		"crashed peer":       {1, func(_ *testing.T, node *replicatest.Node) func() { node.Stop(); return node.Start }},
		"stalled peer disk":  {1, stallSync},
		"stalled local disk": {0, stallSync},
		"full peer disk":     {1, failDisk(syscall.ENOSPC)},
		"failing local disk": {0, failDisk(syscall.EIO)},
	} {
		t.Run(name, func(t *testing.T) {
			replicatest.Run(t, replicatest.Options{NodeCount: 3}, func(t *testing.T, c *replicatest.Cluster) {
				writer, faulty, data := c.Nodes[0], c.Nodes[test.faultyIndex], generateData(0, 100_000)
				writeObject(t, writer, data, c.Nodes[1].ID)
				undo := test.injectFault(t, faulty)
				const writeCount = 30
				for range writeCount {
					require.NotContains(t, writeObject(t, writer, data, c.Nodes[1].ID).Holders, faulty.ID)
				}
				require.Less(t, writer.GetStatus().Hedges, int64(writeCount/2), "the slow server is remembered")
				undo()
				testenv.WaitUntil(t, waitTimeout, "the server holds copies again", func() bool {
					holders := writeObject(t, writer, data, c.Nodes[1].ID).Holders
					return holders[0] == faulty.ID || holders[1] == faulty.ID
				})
				requireNoBufferLeak(t, c)
			})
		})
	}
}

func TestOneCopyIsNeverConfirmed(t *testing.T) {
	c := replicatest.Start(t, 3) // On one host, where an equal address excludes no server.
	c.Nodes[1].Disk.SetHook(func(vfstest.Operation) error { return syscall.EIO })
	// The third server's address now leads to the writer itself.
	view, _ := c.Nodes[0].GetView()
	c.Nodes[2].UpdateServer(func(server *cluster.Server) { server.PeerURL = view.Servers[0].PeerURL })
	_, err := c.Nodes[0].Write(t.Context(), replica.WriteRequest{Body: bytes.NewReader([]byte("x")), Size: 1})
	require.ErrorIs(t, err, replica.ErrUnavailable)
	require.ErrorContains(t, err, "input/output error")
	require.ErrorContains(t, err, "status 421")
}

func TestReadDistinguishesAbsentFromUnreachable(t *testing.T) {
	replicatest.Run(t, replicatest.Options{NodeCount: 3}, func(t *testing.T, c *replicatest.Cluster) {
		ref := writeObject(t, c.Nodes[0], []byte("content"), c.Nodes[1].ID)
		for _, change := range []func(*object.Ref){
			func(r *object.Ref) { r.Nonce++ },
			func(r *object.Ref) { r.Channel++ },
			func(r *object.Ref) { r.Checksum++ },
			func(r *object.Ref) { r.Size = media.MaxSegmentSize },
			func(r *object.Ref) { r.Size = -1 },
			func(r *object.Ref) { r.Nonce, r.Holders = 0, [2]cluster.ServerID{7, 8} },
		} {
			invented := ref
			change(&invented)
			for _, node := range c.Nodes {
				_, err := node.Read(t.Context(), invented)
				require.ErrorIs(t, err, replica.ErrNotFound)
			}
		}
		require.Zero(t, c.Nodes[0].GetStatus().Corruptions)

		c.Nodes[0].Stop()
		absent := ref
		absent.Nonce++
		_, err := c.Nodes[2].Read(t.Context(), absent)
		require.ErrorIs(t, err, replica.ErrUnavailable)
		require.NotErrorIs(t, err, replica.ErrNotFound)
		requireContent(t, c.Nodes[2], ref, []byte("content"))

		c.Nodes[2].SetFloors([]int64{ref.Revision + 1})
		_, err = c.Nodes[2].Read(t.Context(), ref)
		require.ErrorIs(t, err, replica.ErrNotFound)
	})
}

func TestReadsShareOneFetchAndHedgeAroundStalledDisk(t *testing.T) {
	replicatest.Run(t, replicatest.Options{NodeCount: 2}, func(t *testing.T, c *replicatest.Cluster) {
		node, data := c.Nodes[0], generateData(0, 50_000)
		ref := writeObject(t, node, data, 0)
		node.Stop()
		node.Start()
		waitUntilRepaired(t, node, 0)
		var readCount atomic.Int64
		node.Disk.SetHook(func(operation vfstest.Operation) error {
			if operation == vfstest.Read {
				readCount.Add(1)
				<-t.Context().Done()
			}
			return nil
		})
		var group sync.WaitGroup
		for range 20 {
			group.Go(func() {
				if content, err := node.Read(t.Context(), ref); assert.NoError(t, err) {
					assert.True(t, bytes.Equal(data, content.Bytes()))
					content.Release()
				}
			})
		}
		group.Wait()
		require.EqualValues(t, 1, readCount.Load())
	})
}

func TestEquallySlowServersGetFewAdditionalCopies(t *testing.T) {
	replicatest.Run(t, replicatest.Options{NodeCount: 3}, func(t *testing.T, c *replicatest.Cluster) {
		for _, node := range c.Nodes {
			node.Disk.SetHook(func(operation vfstest.Operation) error {
				if operation == vfstest.Sync {
					time.Sleep(400 * time.Millisecond)
				}
				return nil
			})
		}
		const writerCount, roundCount = 16, 3
		runWriters := func() (hedgeCount int64) {
			var group sync.WaitGroup
			for range writerCount {
				group.Go(func() {
					for range roundCount {
						_, err := c.Nodes[0].Write(t.Context(), replica.WriteRequest{Body: bytes.NewReader([]byte("x")), Size: 1})
						assert.NoError(t, err)
					}
				})
			}
			group.Wait()
			return c.Nodes[0].GetStatus().Hedges
		}
		initialCount := runWriters() // The mean latency rises meanwhile.
		require.Less(t, runWriters()-initialCount, int64(writerCount*roundCount/10))
	})
}
