package archive

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/archive/bucket"
	"github.com/pocket-arena/sparecast/internal/archive/catalog"
	"github.com/pocket-arena/sparecast/internal/archive/recording"
	"github.com/pocket-arena/sparecast/internal/cluster"
	"github.com/pocket-arena/sparecast/internal/cluster/wallclock"
)

// lockingBucket refuses to delete lockedDirectories.
type lockingBucket struct {
	bucket.Bucket
	lockedDirectories map[string]bool
	refusalCount      atomic.Int64
}

func (b *lockingBucket) DeleteDirectory(ctx context.Context, directory string) error {
	if b.lockedDirectories[directory] {
		b.refusalCount.Add(1)
		return bucket.ErrDenied
	}
	return b.Bucket.DeleteDirectory(ctx, directory)
}

func TestLockedItemsStopNoOtherPurge(t *testing.T) {
	const lockedCount, otherCount = 3 * maxPurgeFailures, 20
	f := newFixture(t)
	locking := &lockingBucket{Bucket: f.options.Bucket, lockedDirectories: map[string]bool{}}
	f.options.Bucket = locking
	require.NoError(t, f.storage.verifyArchive(t.Context()))
	for id := range recording.ID(lockedCount + otherCount) {
		item := catalog.Item{ID: 1 + id, Channel: offlineID, ChannelName: "news", State: catalog.StatePurging}
		require.NoError(t, f.catalog.CreateItem(t.Context(), item))
		locking.lockedDirectories[item.GetDirectory()] = id < lockedCount
	}
	for range lockedCount/maxPurgeFailures + 1 {
		require.NoError(t, f.catalog.Confirm(t.Context()))
		require.ErrorIs(t, f.purgeItems(t.Context(), wallclock.Reading{IsConfirmed: true}), bucket.ErrDenied)
		require.LessOrEqual(t, locking.refusalCount.Swap(0), int64(maxPurgeFailures+parallelPurges))
	}
	require.NoError(t, f.catalog.Confirm(t.Context()))
	require.Len(t, f.catalog.ListAll(), lockedCount)
}

func TestWrongClockWithSilentNeighborsShortensNoPurgeDelay(t *testing.T) {
	f, start := newFixture(t), time.Now()
	clock := f.options.Clock
	clock.ReadLocal = func() time.Time { return time.Now().Add(-100 * day) }
	for clock.GetTime().Before(start.Add(-time.Hour)) { // A poll may time out on a busy machine.
		clock.Update(t.Context())
	}
	f.addItem(catalog.Item{ID: 1, Channel: offlineID, Kind: catalog.KindRecording, State: catalog.StateReady, WrittenAt: start.UnixNano()})
	f.view.Servers[1].State, f.view.Servers[2].State = cluster.StateDown, cluster.StateDown
	require.NoError(t, f.DeleteItem(t.Context(), recording.ID(1).String()))
	f.view.Servers[1].State, f.view.Servers[2].State = cluster.StateServing, cluster.StateServing
	clock.ReadLocal = nil
	require.Len(t, f.runPurge(0), 1)
}
