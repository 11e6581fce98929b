package store

import (
	"math/rand/v2"
	"os"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/storage/object"
	"github.com/pocket-arena/sparecast/internal/storage/vfs"
	"github.com/pocket-arena/sparecast/internal/storage/vfs/vfstest"
)

func sumFileSizes(t *testing.T, directory vfs.Directory) (totalSize int64) {
	names, err := directory.ListNames()
	require.NoError(t, err)
	for _, name := range names {
		file, err := directory.OpenFile(name)
		require.NoError(t, err)
		size, err := file.GetSize()
		require.NoError(t, err)
		totalSize += size
	}
	return totalSize
}

func TestRestartsDoNotFillTheDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := vfstest.NewDisk(0)
		var refs []object.Ref
		for index := range uint64(2 * minFileCount) {
			s := openStoreWithFileSize(t, disk.Mount(), 2*DefaultFileSize, 0)
			refs = append(refs, newRef(index, 1, 100))
			require.NoError(t, <-startPut(t, s, refs[index]), "start %d", index)
			if index%2 == 0 {
				disk.LosePower()
			}
			require.NoError(t, s.Close())
		}
		requireStored(t, openStore(t, disk.Mount(), 0), refs...)
		require.Less(t, sumFileSizes(t, disk.Mount()), int64(2<<20))
	})
}

// The rate fills 80% of the disk, which admission allows after the loss of a server.
func TestSmallDiskSustainsTheAdmittedLoadAfterARepair(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const objectSize, liveCount = 1 << 20, 102
		s := openStoreWithFileSize(t, vfstest.NewDisk(0).Mount(), 128<<20, 0)
		for revision := range int64(liveCount * 3 / 2) {
			if revision < liveCount && revision%3 == 0 {
				require.NoError(t, putRepair(t, s, newRef(uint64(revision), revision, objectSize)), "revision %d", revision)
			} else {
				require.NoError(t, <-startPut(t, s, newRef(uint64(revision), revision, objectSize)), "revision %d", revision)
			}
			s.SetFloors([]int64{revision - liveCount})
			synctest.Wait()
		}
	})
}

func TestFilesOfDifferentSizesStayWithinTheLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const maxDiskBytes, liveCount = 4 << 20, 5
		disk, random := vfstest.NewDisk(0), rand.New(rand.NewPCG(1, 1))
		s := openStoreWithFileSize(t, disk.Mount(), maxDiskBytes, 0)
		var refs []object.Ref
		for index := range 300 {
			size := 1 + random.IntN(testFileSize)
			if index < minFileCount { // These fill the disk, and then become spares that are too small.
				size = minFileSize - 3*pageSize
			} else {
				s.SetFloors([]int64{int64(index - liveCount)})
				synctest.Wait()
			}
			refs = append(refs, newRef(uint64(index), int64(index), size))
			require.NoError(t, <-startPut(t, s, refs[index]))
			synctest.Wait()
			require.Equal(t, sumFileSizes(t, disk.Mount()), s.GetStatus().DiskBytes)
			require.LessOrEqual(t, s.GetStatus().DiskBytes, int64(maxDiskBytes))
			requireStored(t, s, refs[max(0, index-liveCount)])
		}
	})
}

func TestFullStatusEndsWithoutAWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := openStoreWithFileSize(t, vfstest.NewDisk(0).Mount(), 2*testFileSize, 0)
		require.NoError(t, <-startPut(t, s, newRef(1, 1, testFileSize)))
		require.False(t, s.GetStatus().Full)
		require.ErrorIs(t, <-startPut(t, s, newRef(2, 1, testFileSize)), ErrFull)
		time.Sleep(time.Minute)
		require.True(t, s.GetStatus().Full)
		s.SetFloors([]int64{2})
		synctest.Wait()
		require.False(t, s.GetStatus().Full)
	})
}

func TestDeletedDirectoryConfirmsNoCopy(t *testing.T) {
	path := t.TempDir() + "/objects"
	directory, err := vfs.OpenDirectory(path)
	require.NoError(t, err)
	s := openStore(t, directory, 0)
	require.NoError(t, <-startPut(t, s, newRef(1, 1, 100)))
	require.NoError(t, os.RemoveAll(path))
	require.ErrorContains(t, <-startPut(t, s, newRef(2, 1, 100)), "was deleted")
	_, err = s.VerifyExtent(s.ListExtents()[0])
	require.ErrorIs(t, err, ErrUnreadable)
}

// reservedDirectory has only the metadata's reserve left once isInReserve is set.
type reservedDirectory struct {
	vfs.Directory
	isInReserve atomic.Bool
}

func (d *reservedDirectory) GetSpace() (available, total int64, err error) {
	if d.isInReserve.Load() {
		return 1 << 20, 1 << 40, nil
	}
	return d.Directory.GetSpace()
}

func TestStoreKeepsItsSpaceWhileTheReserveIsInUse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const objectSize, liveCount = 1 << 20, 8
		directory := &reservedDirectory{Directory: vfstest.NewDisk(0).Mount()}
		s := openStoreWithFileSize(t, directory, 8*objectSize*minFileCount, 0)
		for revision := range int64(100) {
			if revision >= 4*liveCount {
				directory.isInReserve.Store(true)
				s.SetFloors([]int64{revision - liveCount})
				synctest.Wait()
			}
			require.NoError(t, <-startPut(t, s, newRef(uint64(revision), revision, objectSize)), "revision %d", revision)
		}
	})
}

func TestFailedWritesMakeADiskUnwritableOnlyWhileTheyAreRecent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := vfstest.NewDisk(0)
		s := openStore(t, disk.Mount(), 0)
		disk.SetHook(func(vfstest.Operation) error { return syscall.EIO })
		for index := range uint64(4) {
			require.Error(t, <-startPut(t, s, newRef(index, 1, 100)))
			time.Sleep(time.Second)
		}
		require.True(t, s.GetStatus().Unwritable)
		time.Sleep(time.Minute)
		require.False(t, s.GetStatus().Unwritable)
	})
}

func TestSealedFileKeepsItsSpaceWhileTheReserveIsInUse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		directory := &reservedDirectory{Directory: vfstest.NewDisk(0).Mount()}
		s := openStoreWithFileSize(t, directory, minFileCount<<20, 0)
		require.NoError(t, <-startPut(t, s, newRef(1, 1, 600<<10)))
		directory.isInReserve.Store(true)
		require.ErrorIs(t, <-startPut(t, s, newRef(2, 1, 600<<10)), ErrFull)
		synctest.Wait()
		require.EqualValues(t, 1<<20, s.GetStatus().DiskBytes)
	})
}
