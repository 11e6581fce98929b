package store

import (
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/platform/buffer"
	"github.com/pocket-arena/sparecast/internal/storage/object"
	"github.com/pocket-arena/sparecast/internal/storage/vfs/vfstest"
)

// quarterFileSize is the size of an object of which a file holds four.
const quarterFileSize = testFileSize/4 - 3*pageSize

func putRepair(t *testing.T, s *Store, ref object.Ref) error {
	content, err := s.options.Pool.Allocate(ref.Size, buffer.ForWrite)
	require.NoError(t, err)
	defer content.Release()
	copy(content.Bytes(), generateContent(ref))
	outcome := make(chan error, 1)
	s.Put(ref, content, RepairLevel, func(err error) { outcome <- err })
	return <-outcome
}

func TestRepairedCopiesFreeTheirSpaceWhenTheyExpire(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := openStore(t, vfstest.NewDisk(0).Mount(), 0)
		var newRefs []object.Ref
		for index := range uint64(14) {
			newRefs = append(newRefs, newRef(index, 2, quarterFileSize))
			outcome := startPut(t, s, newRefs[index])
			require.NoError(t, putRepair(t, s, newRef(100+index, 1, quarterFileSize)))
			require.NoError(t, <-outcome)
		}
		s.SetFloors([]int64{2})
		time.Sleep(2 * spareLifetime)
		require.EqualValues(t, 4*testFileSize, s.GetStatus().DiskBytes)
		requireStored(t, s, newRefs...)
	})
}

func TestRepairLeavesRoomForNewObjects(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := openStore(t, vfstest.NewDisk(0).Mount(), 20*testFileSize)
		for index := range uint64(18 * 4) {
			require.NoError(t, putRepair(t, s, newRef(index, 1, quarterFileSize)))
		}
		require.ErrorIs(t, putRepair(t, s, newRef(100, 1, quarterFileSize)), ErrFull)
		for index := range uint64(2 * 4) {
			require.NoError(t, <-startPut(t, s, newRef(200+index, 2, quarterFileSize)))
		}
	})
}

func TestRepairedCopyReplacesACorruptOneOfALaterFileAfterARestart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk, ref := vfstest.NewDisk(0), newRef(2, 1, 100)
		s := openStore(t, disk.Mount(), 0)
		require.NoError(t, putRepair(t, s, newRef(1, 1, 100)))
		require.NoError(t, <-startPut(t, s, ref))
		require.Equal(t, 1, disk.Corrupt(generateContent(ref)))
		_, err := s.Get(ref)
		require.ErrorIs(t, err, ErrCorrupt)
		require.NoError(t, putRepair(t, s, ref))
		require.NoError(t, s.Close())
		requireStored(t, openStore(t, disk.Mount(), 0), ref)
	})
}

func TestRepairLeavesTheLastFileOfASmallDiskToNewObjects(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk, refs := vfstest.NewDisk(0), []object.Ref{newRef(100, 1, quarterFileSize)}
		s := openStoreWithFileSize(t, disk.Mount(), 2*testFileSize, 0)
		for index := range uint64(7) {
			if index == 3 {
				require.NoError(t, putRepair(t, s, refs[0]))
			}
			refs = append(refs, newRef(index, 2, quarterFileSize))
			require.NoError(t, <-startPut(t, s, refs[index+1]))
		}
		require.NoError(t, s.Close())
		requireStored(t, openStore(t, disk.Mount(), 0), refs...)
	})
}

func TestRepairLeavesATenthOfASmallDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := openStoreWithFileSize(t, vfstest.NewDisk(0).Mount(), 2*testFileSize, 0)
		for index := range uint64(7) {
			require.NoError(t, putRepair(t, s, newRef(index, 1, quarterFileSize)))
		}
		require.ErrorIs(t, putRepair(t, s, newRef(100, 1, quarterFileSize)), ErrFull)
		require.NoError(t, <-startPut(t, s, newRef(200, 2, quarterFileSize)))
	})
}

func TestSimultaneousRepairsOfAnObjectWriteOneCopy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := vfstest.NewDisk(0)
		s, outcomes := openStore(t, disk.Mount(), 0), make(chan error)
		for _, diskError := range []error{syscall.EIO, nil} {
			disk.SetHook(func(vfstest.Operation) error { time.Sleep(10 * time.Millisecond); return diskError })
			// Object 1 is repeated during its batch, and object 2 within one.
			nonces := []uint64{1, 1, 2, 2}
			for _, nonce := range nonces {
				go func() { outcomes <- putRepair(t, s, newRef(nonce, 1, 100)) }()
				time.Sleep(time.Millisecond)
			}
			for range nonces {
				require.ErrorIs(t, <-outcomes, diskError)
			}
			time.Sleep(time.Second)
		}
		requireStored(t, s, newRef(1, 1, 100), newRef(2, 1, 100))
		require.EqualValues(t, 2, s.GetStatus().Writes)
	})
}
