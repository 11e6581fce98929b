package store

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/storage/vfs/vfstest"
)

func TestVaryingLoadContinuesWhileTheReserveIsInUse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const fileSize, objectSize, liveCount = 256 << 10, 230 << 10, 8
		disk := vfstest.NewDisk(0)
		directory := &reservedDirectory{Directory: disk.Mount()}
		s := openStoreWithFileSize(t, directory, fileSize*minFileCount, 0)
		s.options.MaxHeadroomBytes = DefaultFileSize
		var revision int64
		putObjects := func(retainedCount int64) {
			for range 3 * liveCount {
				revision++
				s.SetFloors([]int64{revision - retainedCount})
				time.Sleep(spareLifetime / 4)
				require.NoError(t, <-startPut(t, s, newRef(uint64(revision), revision, objectSize)), "revision %d", revision)
			}
		}
		putObjects(liveCount)
		directory.isInReserve.Store(true)
		putObjects(liveCount + 3)
		putObjects(liveCount)
		putObjects(liveCount + 3)

		require.NoError(t, s.Close())
		s = openStoreWithFileSize(t, disk.Mount(), fileSize*minFileCount, 0)
		s.options.MaxHeadroomBytes = DefaultFileSize
		require.Zero(t, s.GetStatus().Corruptions)
		s.SetFloors([]int64{revision + 1})
		time.Sleep(2 * spareLifetime)
		require.Zero(t, sumFileSizes(t, disk.Mount()), "an unused store needs no headroom")
	})
}
