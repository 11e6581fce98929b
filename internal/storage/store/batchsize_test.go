package store

import (
	"bytes"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/platform/buffer"
	"github.com/pocket-arena/sparecast/internal/storage/vfs"
	"github.com/pocket-arena/sparecast/internal/storage/vfs/vfstest"
)

// throttledDirectory takes syncTime for each batch, plus the time of the bytes at bytesPerSecond.
type throttledDirectory struct {
	vfs.Directory
	syncTime       time.Duration
	bytesPerSecond int
	largestWrite   atomic.Int64 // Bytes.
}

type throttledFile struct {
	vfs.File
	directory *throttledDirectory
}

func (d *throttledDirectory) OpenFile(name string) (vfs.File, error) {
	file, err := d.Directory.OpenFile(name)
	return throttledFile{file, d}, err
}

func (f throttledFile) WriteVectorAt(vector [][]byte, offset int64) error {
	d, size := f.directory, len(bytes.Join(vector, nil))
	d.largestWrite.Store(max(d.largestWrite.Load(), int64(size)))
	time.Sleep(d.syncTime + time.Duration(size)*time.Second/time.Duration(d.bytesPerSecond))
	return f.File.WriteVectorAt(vector, offset)
}

func TestBatchesShrinkOnASlowDiskButNotForASlowSync(t *testing.T) {
	for _, test := range []struct {
		directory                *throttledDirectory
		minExpected, maxExpected int
	}{
		{&throttledDirectory{syncTime: time.Millisecond, bytesPerSecond: 10e6}, minBatchSize, 700e3},
		{&throttledDirectory{syncTime: 100 * time.Millisecond, bytesPerSecond: 1e9}, 3e6, maxBatchSize},
	} {
		synctest.Test(t, func(t *testing.T) {
			pool, err := buffer.NewPool(16 << 20)
			require.NoError(t, err)
			test.directory.Directory = vfstest.NewDisk(0).Mount()
			s, err := Open(Options{Directory: test.directory, Pool: pool, MaxQueuedBytes: 8 << 20})
			require.NoError(t, err)
			defer s.Close()
			for round, objectCount := range []int{1, 40, 40} {
				test.directory.largestWrite.Store(0)
				var outcomes []<-chan error
				for index := range objectCount {
					outcomes = append(outcomes, startPut(t, s, newRef(uint64(100*round+index), 1, 100_000)))
					// The writer blocks in the first put and finds all others queued. Otherwise it splits them anywhere.
					synctest.Wait()
				}
				for _, outcome := range outcomes {
					require.NoError(t, <-outcome)
				}
			}
			require.GreaterOrEqual(t, int(test.directory.largestWrite.Load()), test.minExpected)
			require.LessOrEqual(t, int(test.directory.largestWrite.Load()), test.maxExpected)
		})
	}
}

// A rate limit, like a drive's cache, lets a small batch pass at once, and delays only the bytes beyond its burst.
func TestBurstOfASlowDiskDoesNotRestoreLargeBatches(t *testing.T) {
	const burstSize, bytesPerSecond = 1 << 20, 10e6
	sizer := batchSizer{limit: maxBatchSize}
	for index := range 100 {
		size := sizer.getLimit()
		duration := time.Millisecond + time.Duration(max(0, size-burstSize))*time.Second/bytesPerSecond
		if index > 0 {
			require.Less(t, duration, 200*time.Millisecond, "batch %d of %d bytes", index, size)
		}
		sizer.addBatch(size, duration)
	}
}
