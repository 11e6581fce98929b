package store

import (
	"bytes"
	"log/slog"
	"math/rand/v2"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/platform/buffer"
	"github.com/pocket-arena/sparecast/internal/storage/object"
	"github.com/pocket-arena/sparecast/internal/storage/vfs"
	"github.com/pocket-arena/sparecast/internal/storage/vfs/vfstest"
	"github.com/pocket-arena/sparecast/internal/tools/testenv"
)

const testFileSize = 512 << 10

func openStore(t testing.TB, directory vfs.Directory, maxDiskBytes int64) *Store {
	t.Helper()
	return openStoreWithFileSize(t, directory, maxDiskBytes, testFileSize)
}

func openStoreWithFileSize(t testing.TB, directory vfs.Directory, maxDiskBytes int64, fileSize int) *Store {
	t.Helper()
	pool, err := buffer.NewPool(16 << 20)
	require.NoError(t, err)
	s, err := Open(Options{
		Directory: directory, Pool: pool, FileSize: fileSize, MaxDiskBytes: maxDiskBytes,
		MaxQueuedBytes: 4 << 20, Logger: slog.New(slog.DiscardHandler),
	})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, s.Close()) })
	return s
}

func generateContent(ref object.Ref) []byte {
	data := make([]byte, ref.Size)
	_, _ = rand.NewChaCha8([32]byte{byte(ref.Nonce), byte(ref.Nonce >> 8), byte(ref.Nonce >> 16)}).Read(data)
	return data
}

func newRef(nonce uint64, revision int64, size int) object.Ref {
	ref := object.Ref{Key: object.Key{Channel: 1, Revision: revision, Nonce: nonce}, Size: size}
	ref.Checksum = object.ComputeChecksum(generateContent(ref))
	return ref
}

func startPut(t testing.TB, s *Store, ref object.Ref) <-chan error {
	content, err := s.options.Pool.Allocate(ref.Size, buffer.ForWrite)
	require.NoError(t, err)
	defer content.Release()
	copy(content.Bytes(), generateContent(ref))
	outcome := make(chan error, 1)
	s.Put(ref, content, 0, func(err error) { outcome <- err })
	return outcome
}

func requireStored(t testing.TB, s *Store, refs ...object.Ref) {
	t.Helper()
	for _, ref := range refs {
		content, err := s.Get(ref)
		require.NoError(t, err, "nonce %d", ref.Nonce)
		require.True(t, bytes.Equal(generateContent(ref), content.Bytes()))
		content.Release()
	}
}

// Each round writes, expires and recycles until a crash, a power loss or an I/O error at a random
// disk operation, which may be one of recovery's. Whatever was confirmed or once reported as present
// must stay, and whatever is present must be intact.
func TestConfirmedObjectsSurviveFaultAtAnyOperation(t *testing.T) {
	for seed := range uint64(25) {
		synctest.Test(t, func(t *testing.T) {
			random, disk := rand.New(rand.NewPCG(seed, 0)), vfstest.NewDisk(seed)
			confirmed, nonce, floor := map[object.Ref]bool{}, uint64(0), int64(0)
			for round := range 8 {
				fault := []func() error{
					func() error { disk.LosePower(); return nil },
					func() error { disk.Crash(); return nil },
					func() error { return syscall.EIO },
				}[random.IntN(3)]
				var operationsLeft atomic.Int64
				operationsLeft.Store(2 + random.Int64N(80))
				disk.SetHook(func(operation vfstest.Operation) error {
					if operation != vfstest.List && operationsLeft.Add(-1) == 0 {
						return fault()
					}
					return nil
				})
				s := openStore(t, disk.Mount(), 0)
				for _, ref := range s.ListObjects() {
					confirmed[ref] = true
				}
				for operationsLeft.Load() > 0 {
					outcomes := map[object.Ref]<-chan error{}
					for range 1 + random.IntN(6) {
						nonce++
						ref := newRef(nonce, int64(nonce), 1+random.IntN(1<<(10+random.IntN(8))))
						outcomes[ref] = startPut(t, s, ref)
					}
					for ref, outcome := range outcomes {
						if <-outcome == nil {
							confirmed[ref] = true
						}
					}
					floor = int64(nonce) - 40
					s.SetFloors([]int64{floor})
				}
				disk.Crash()
				require.NoError(t, s.Close())
				disk.SetHook(nil)
				if round%2 == 0 {
					continue
				}
				disk.LosePower()
				s = openStore(t, disk.Mount(), 0)
				for ref := range confirmed {
					if ref.Revision >= floor {
						requireStored(t, s, ref)
					}
				}
				requireStored(t, s, s.ListObjects()...)
				require.NoError(t, s.Close())
			}
			require.NotEmpty(t, confirmed)
		})
	}
}

func TestRecycledFileDoesNotRevealOldObjects(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := vfstest.NewDisk(0)
		s := openStore(t, disk.Mount(), 2*testFileSize)
		var stored []object.Ref
		for nonce := uint64(1); ; nonce++ {
			ref := newRef(nonce, 1, 40_000)
			if err := <-startPut(t, s, ref); err != nil {
				require.ErrorIs(t, err, ErrFull)
				break
			}
			stored = append(stored, ref)
		}
		requireStored(t, s, stored...)
		s.SetFloors([]int64{2, 1}) // Channel 1 is in shard 1.
		time.Sleep(time.Second)
		require.ErrorIs(t, <-startPut(t, s, newRef(1000, 2, 10)), ErrFull)
		s.SetFloors([]int64{1, 2})
		time.Sleep(time.Second)
		require.ErrorIs(t, <-startPut(t, s, stored[0]), ErrExpired)
		fresh := newRef(1000, 2, 10)
		require.NoError(t, <-startPut(t, s, fresh))
		time.Sleep(spareLifetime + time.Second)
		require.EqualValues(t, testFileSize, s.GetStatus().DiskBytes)
		require.NoError(t, disk.Mount().Sync())
		disk.LosePower()
		require.Equal(t, []object.Ref{fresh}, openStore(t, disk.Mount(), 0).ListObjects())
	})
}

func TestCorruptionAffectsOnlyItsOwnObject(t *testing.T) {
	disk := vfstest.NewDisk(0)
	s := openStore(t, disk.Mount(), 0)
	refs := []object.Ref{newRef(0x1122334455667788, 1, 100), newRef(2, 1, 50_000), newRef(3, 1, 100), newRef(4, 1, 50_000)}
	for _, ref := range refs {
		require.NoError(t, <-startPut(t, s, ref))
	}
	disk.LosePower()
	require.Equal(t, 1, disk.Corrupt([]byte{0x88, 0x77, 0x66, 0x55}), "the first batch's header")
	require.Equal(t, 1, disk.Corrupt(generateContent(refs[1])[:16]))
	s = openStore(t, disk.Mount(), 0)
	require.ElementsMatch(t, refs[2:], s.ListObjects())

	require.Equal(t, 1, disk.Corrupt(generateContent(refs[2])[:16]))
	_, err := s.Get(refs[2])
	require.ErrorIs(t, err, ErrCorrupt)
	require.False(t, s.HasObject(refs[2]))
	require.NoError(t, <-startPut(t, s, refs[2]))
	require.NoError(t, s.Close())
	requireStored(t, openStore(t, disk.Mount(), 0), refs[2:]...)
}

func TestDiskThatWorksAgainLosesNoSpaceOrObject(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := vfstest.NewDisk(0)
		s, old := openStore(t, disk.Mount(), 0), newRef(1, 1, 100)
		require.NoError(t, <-startPut(t, s, old))
		require.NoError(t, s.Close())
		disk.SetHook(func(operation vfstest.Operation) error {
			if operation == vfstest.List || operation == vfstest.Open {
				return nil
			}
			return syscall.EIO
		})
		s = openStore(t, disk.Mount(), 0)
		for range 20 {
			require.ErrorIs(t, <-startPut(t, s, newRef(2, 1, 100)), syscall.EIO)
			time.Sleep(time.Second)
		}
		disk.SetHook(nil)
		time.Sleep(unreadableRetryInterval + 2*time.Second)
		require.NoError(t, <-startPut(t, s, newRef(2, 1, 100)))
		requireStored(t, s, old, newRef(2, 1, 100))
		names, err := disk.Mount().ListNames()
		require.NoError(t, err)
		require.Len(t, names, 2)
	})
}

func TestStalledDiskRefusesWritesPastTheQueueBound(t *testing.T) {
	disk := vfstest.NewDisk(0)
	s := openStore(t, disk.Mount(), 0)
	disk.SetHook(func(vfstest.Operation) error { <-t.Context().Done(); return nil })
	for nonce := range uint64(16) {
		require.Empty(t, startPut(t, s, newRef(nonce, 1, 256<<10)))
	}
	require.ErrorIs(t, <-startPut(t, s, newRef(99, 1, 1)), ErrBusy)
}

func TestOpenReadsOnlySummariesOfSealedFiles(t *testing.T) {
	disk := vfstest.NewDisk(0)
	s := openStore(t, disk.Mount(), 0)
	for nonce := range uint64(6) {
		require.NoError(t, <-startPut(t, s, newRef(nonce, 1, 200_000)))
	}
	require.NoError(t, s.Close())
	var writeCount atomic.Int64 // A scan ends with the write of a summary.
	disk.SetHook(func(operation vfstest.Operation) error {
		if operation == vfstest.Write {
			writeCount.Add(1)
		}
		return nil
	})
	require.Equal(t, 6, openStore(t, disk.Mount(), 0).GetStatus().Objects)
	require.Zero(t, writeCount.Load())
}

func TestRealDirectory(t *testing.T) {
	path := t.TempDir() + "/server/objects"
	directory, err := vfs.OpenDirectory(path)
	require.NoError(t, err)
	_, err = vfs.OpenDirectory(path)
	require.ErrorContains(t, err, "another process")
	s := openStore(t, directory, 0)
	var refs []object.Ref
	for nonce := range uint64(40) {
		refs = append(refs, newRef(nonce, int64(nonce), 1+int(nonce*nonce*7919%150_000)))
		require.NoError(t, <-startPut(t, s, refs[nonce]))
		s.SetFloors([]int64{int64(nonce) - 9})
	}
	testenv.WaitUntil(t, 10*time.Second, "old objects have left the index", func() bool { return s.GetStatus().Objects == 10 })
	require.NoError(t, s.Close())
	directory, err = vfs.OpenDirectory(path)
	require.NoError(t, err)
	requireStored(t, openStore(t, directory, 0), refs[30:]...)
}

func TestAvailableBytesRespectTheReserveAndTheLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for maxDiskBytes, expected := range map[int64]int64{0: 1<<40 - 2<<30, 3 * testFileSize: 2 * testFileSize} {
			s := openStore(t, vfstest.NewDisk(0).Mount(), maxDiskBytes)
			require.NoError(t, <-startPut(t, s, newRef(1, 1, 10)))
			available, err := s.MeasureAvailableBytes()
			require.NoError(t, err)
			require.Equal(t, expected, available, "MaxDiskBytes is %d", maxDiskBytes)
		}
	})
}
