package store

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/storage/object"
	"github.com/pocket-arena/sparecast/internal/storage/vfs/vfstest"
)

const (
	compactionDiskBytes = 32 * testFileSize
	stalledChannel      = channel.ID(2)
)

// putSecond writes one second of ten channels, about a fiftieth of the disk, and lets all but the stalled one expire after retainedCount seconds.
func putSecond(t *testing.T, s *Store, second, retainedCount int64) (stalled object.Ref, err error) {
	for index := range uint64(10) {
		ref := newRef(uint64(second)*10+index, second, 30_000)
		if index == 0 {
			ref.Channel = stalledChannel
			stalled = ref
		}
		if err := <-startPut(t, s, ref); err != nil {
			return stalled, err
		}
	}
	floors := []int64{second - retainedCount, second - retainedCount}
	floors[stalledChannel.GetShard(len(floors))] = 0
	s.SetFloors(floors)
	time.Sleep(time.Second)
	return stalled, nil
}

func TestStalledShardKeepsOnlyItsOwnObjects(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		require.NotEqual(t, stalledChannel.GetShard(2), newRef(0, 0, 1).Channel.GetShard(2))
		s := openStore(t, vfstest.NewDisk(1).Mount(), compactionDiskBytes)
		var refs []object.Ref
		for second := range int64(150) {
			stalled, err := putSecond(t, s, second+1, 10)
			require.NoError(t, err, "second %d", second)
			if refs = append(refs, stalled); second == 20 {
				require.Zero(t, s.GetStatus().RepairedBytes, "nothing moves while there is space")
			}
		}
		requireStored(t, s, refs...)
		require.LessOrEqual(t, s.GetStatus().RepairedBytes, int64(len(refs)*refs[0].Size), "an object moves once")
	})
}

func TestObjectsSurviveAPowerLossDuringTheirMove(t *testing.T) {
	for operationCount := int64(1); operationCount < 60; operationCount += 4 {
		synctest.Test(t, func(t *testing.T) {
			disk := vfstest.NewDisk(uint64(operationCount))
			s := openStore(t, disk.Mount(), compactionDiskBytes/4)
			var refs []object.Ref
			for second := range int64(10) {
				stalled, err := putSecond(t, s, second+1, 100)
				require.NoError(t, err)
				refs = append(refs, stalled)
			}
			var operationsLeft atomic.Int64
			operationsLeft.Store(operationCount)
			disk.SetHook(func(vfstest.Operation) error {
				if operationsLeft.Add(-1) == 0 {
					disk.LosePower()
				}
				return nil
			})
			floors := []int64{100, 100}
			floors[stalledChannel.GetShard(len(floors))] = 0
			s.SetFloors(floors)
			time.Sleep(3*compactionInterval + 2*spareLifetime)
			require.Less(t, operationsLeft.Load(), operationCount, "no object has moved")
			disk.SetHook(nil)
			disk.LosePower()
			_ = s.Close() // Its disk is gone.

			s = openStore(t, disk.Mount(), compactionDiskBytes/4)
			s.SetFloors(floors)
			time.Sleep(2 * spareLifetime)
			requireStored(t, s, refs...)
		})
	}
}
