package store

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/platform/buffer"
	"github.com/pocket-arena/sparecast/internal/storage/vfs"
)

// BenchmarkFillAndOpen writes b.N objects to new files on the real disk as fast as it can, and then
// reports how long Open takes.
func BenchmarkFillAndOpen(b *testing.B) {
	// Both queues exceed maxBatchSize. A shorter one would be written only once per commitInterval.
	for size, queueDepth := range map[int]int{1000: 32_768, 3_000_000: 32} {
		b.Run(fmt.Sprint("size=", size), func(b *testing.B) {
			pool, err := buffer.NewPool(64 << 20)
			require.NoError(b, err)
			path := b.TempDir()
			openPath := func() *Store {
				directory, err := vfs.OpenDirectory(path)
				require.NoError(b, err)
				s, err := Open(Options{Directory: directory, Pool: pool, MaxQueuedBytes: 1 << 30})
				require.NoError(b, err)
				return s
			}
			s, ref := openPath(), newRef(0, 1, size)
			content, err := pool.Allocate(size, buffer.ForWrite)
			require.NoError(b, err)
			copy(content.Bytes(), generateContent(ref))
			slots := make(chan struct{}, queueDepth)
			var group sync.WaitGroup
			group.Add(b.N)
			b.SetBytes(int64(size))
			b.ResetTimer()
			for range b.N {
				slots <- struct{}{}
				ref.Nonce = rand.Uint64()
				s.Put(ref, content, 0, func(err error) {
					assert.NoError(b, err)
					<-slots
					group.Done()
				})
			}
			group.Wait()
			b.StopTimer()
			require.NoError(b, s.Close())
			start := time.Now()
			s = openPath()
			b.ReportMetric(time.Since(start).Seconds()*1000, "open-ms")
			require.Equal(b, b.N, s.GetStatus().Objects)
			require.NoError(b, s.Close())
		})
	}
}
