package archive

import (
	"context"
	"encoding/json"
	"errors"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/archive/bucket"
	"github.com/pocket-arena/sparecast/internal/archive/catalog"
	"github.com/pocket-arena/sparecast/internal/archive/recording"
	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/protocols/wire"
)

// copyBackup returns a backup after a round trip through JSON.
func (f *fixture) copyBackup() (decoded Backup) {
	backup, err := f.CreateBackup(f.t.Context())
	require.NoError(f.t, err)
	text, err := json.Marshal(backup)
	require.NoError(f.t, err)
	require.NoError(f.t, json.Unmarshal(text, &decoded))
	require.NoError(f.t, decoded.Validate())
	return decoded
}

// addRecording adds a ready recording whose page is in the bucket.
func (f *fixture) addRecording(id recording.ID, age time.Duration) {
	item := catalog.Item{
		ID: id, Kind: catalog.KindRecording, State: catalog.StateReady, Channel: offlineID, ChannelName: "news", WrittenAt: time.Now().Add(-age).UnixNano(),
		Pages: []recording.PageRef{{Count: 1, Duration: time.Second, Checksum: 1}},
	}
	require.NoError(f.t, f.options.Bucket.Put(f.t.Context(), formatPageKey(&item, 1), []byte("page")))
	f.addItem(item)
}

// newCopy returns an empty cluster with the same archive.
func (f *fixture) newCopy() *fixture {
	other := newFixture(f.t)
	other.directory, other.options.Bucket, other.storage.bucket = f.directory, f.options.Bucket, f.options.Bucket
	return other
}

func (f *fixture) restoreBackup(backup Backup, options RestoreOptions) RestoreResult {
	options.ChannelIDs = map[string]channel.ID{"news": offlineID}
	require.NoError(f.t, f.CheckBackup(f.t.Context(), backup))
	result, err := f.RestoreBackup(f.t.Context(), backup, options)
	require.NoError(f.t, err)
	require.NoError(f.t, f.catalog.Confirm(f.t.Context()))
	return result
}

func TestShorterRetentionPurgesOnlyAfterADay(t *testing.T) {
	f := newFixture(t)
	f.addRecording(1, 10*day)
	f.addRecording(2, 28*day)
	require.Len(t, f.runPurge(0), 2)
	require.Len(t, f.runPurge(25*time.Hour), 2)
	require.Zero(t, f.GetStatus().ShorterRetentionAt)
	f.retention = 7 * day
	require.Len(t, f.runPurge(26*time.Hour), 2)
	require.WithinDuration(t, time.Now().Add(50*time.Hour), f.GetStatus().ShorterRetentionAt, time.Hour)
	require.Equal(t, []recording.ID{1}, f.runPurge(49*time.Hour), "the previous retention still applies")
	f.retention = 30 * day
	require.Len(t, f.runPurge(49*time.Hour+time.Minute), 1)
	f.retention = 20 * day
	require.Len(t, f.runPurge(60*time.Hour), 1)
	f.retention = 7 * day
	require.Len(t, f.runPurge(83*time.Hour), 1, "raising it has canceled the first change")
	require.Len(t, f.runPurge(106*time.Hour), 1, "each shortening has its own day")
	require.Empty(t, f.runPurge(108*time.Hour))
}

func TestFirstPurgeDoesNotTrustTheRetention(t *testing.T) {
	f := newFixture(t)
	f.addRecording(1, 40*day)
	require.Len(t, f.runPurge(0), 1, "it may have been shortened since the previous release ran")
	require.Empty(t, f.runPurge(25*time.Hour))
}

func TestRestoredCopyPurgesInheritedFilesOnlyAfterTheConfirmation(t *testing.T) {
	const expired, deletedInOriginal, deletedInCopy, kept, own recording.ID = 1, 2, 3, 4, 5
	original := newFixture(t)
	original.addRecording(expired, 40*day)
	for _, id := range []recording.ID{deletedInOriginal, deletedInCopy, kept} {
		original.addRecording(id, 0)
	}
	require.NoError(t, original.DeleteItem(t.Context(), deletedInOriginal.String()))
	restored := original.newCopy()
	require.Equal(t, RestoreResult{Created: 3}, restored.restoreBackup(original.copyBackup(), RestoreOptions{}))
	restored.addRecording(own, 40*day)
	require.NoError(t, restored.DeleteItem(t.Context(), deletedInCopy.String()))
	require.Len(t, restored.runPurge(0), 5)
	require.Equal(t, []recording.ID{expired, deletedInOriginal, deletedInCopy, kept}, restored.runPurge(5*day))
	require.True(t, restored.GetStatus().AwaitsReplacement)

	original.restoreBackup(restored.copyBackup(), RestoreOptions{})
	require.True(t, original.catalog.FindItem(deletedInCopy).IsListed(), "a rehearsal's backup deletes nothing in the original")

	require.NoError(t, restored.ConfirmReplacement(t.Context()))
	require.NoError(t, restored.catalog.Confirm(t.Context()))
	require.False(t, restored.GetStatus().AwaitsReplacement)
	confirmedAfter := time.Until(time.Unix(0, restored.catalog.GetPurgeState().ReplacedAt)) // By the neighbors' clocks.
	require.Len(t, restored.runPurge(confirmedAfter+23*time.Hour), 4)
	require.Equal(t, []recording.ID{kept}, restored.runPurge(7*day))
}

func TestRestoreRepeatsADeletionThatARecoveryHasLost(t *testing.T) {
	original := newFixture(t)
	recovered := original.newCopy()
	for _, f := range []*fixture{original, recovered} {
		f.addRecording(1, 0)
	}
	require.NoError(t, original.DeleteItem(t.Context(), recording.ID(1).String()))
	recovered.restoreBackup(original.copyBackup(), RestoreOptions{})
	require.False(t, recovered.catalog.FindItem(1).IsListed())
}

func TestRestoresInAnyOrderRevealNothing(t *testing.T) {
	const banned, deleted, kept recording.ID = 1, 2, 3
	original := newFixture(t)
	for _, id := range []recording.ID{banned, deleted, kept} {
		original.addRecording(id, 0)
	}
	older := original.copyBackup()
	require.NoError(t, original.DeleteItem(t.Context(), deleted.String()))
	require.NoError(t, original.catalog.EditItems(t.Context(), catalog.NewItemEdit(func(item *catalog.Item) (isChanged bool) {
		isChanged, item.IsWithdrawn = !item.IsWithdrawn, true
		return isChanged
	}), banned))
	newer := original.copyBackup()
	withoutDeletions, now := Backup{Recordings: newer.Recordings}, time.Now()
	for name, test := range map[string]struct {
		backups    []Backup
		createdAts []time.Time
	}{
		"older first":                {[]Backup{older, newer}, []time.Time{now.Add(-day), now}},
		"newer first":                {[]Backup{newer, older}, []time.Time{{}, {}}},
		"newer first, from format 4": {[]Backup{withoutDeletions, older}, []time.Time{now, now.Add(-day)}},
	} {
		restored := original.newCopy()
		for index, backup := range test.backups {
			restored.restoreBackup(backup, RestoreOptions{CreatedAt: test.createdAts[index]})
		}
		require.True(t, restored.catalog.FindItem(banned).IsWithdrawn, name)
		_, err := restored.GetItem(t.Context(), deleted.String())
		require.ErrorIs(t, err, ErrNotFound, name)
		_, err = restored.GetItem(t.Context(), kept.String())
		require.NoError(t, err, name)
	}
}

func TestRestoreCompletesARecordingThatARecoveryHasShortened(t *testing.T) {
	f := newFixture(t)
	f.addRecording(1, 0)
	shorter, longer := f.copyBackup(), f.copyBackup()
	longer.Recordings[0].Pages[0].Count++
	require.Equal(t, RestoreResult{Merged: 1}, f.restoreBackup(longer, RestoreOptions{}))
	require.Equal(t, RestoreResult{Unchanged: 1}, f.restoreBackup(shorter, RestoreOptions{}))
	require.Equal(t, longer.Recordings[0].Pages, f.catalog.FindItem(1).Pages)
}

func TestEvidenceOfADeletedChannelStaysReadableAfterARestore(t *testing.T) {
	const readable, deleted recording.ID = 1, 2
	original := newFixture(t)
	for _, id := range []recording.ID{readable, deleted} {
		original.addItem(catalog.Item{
			ID: id, Kind: catalog.KindEvidence, State: catalog.StateReady, Channel: deletedID, WrittenAt: 1, DeletedAt: 1, IsDeletedByRequest: id == deleted,
			HasMP4: true, MP4Tag: 1<<63 + 1, Pages: []recording.PageRef{{Count: 1, Duration: time.Second, Checksum: 1}},
		})
	}
	restored := original.newCopy()
	restored.restoreBackup(original.copyBackup(), RestoreOptions{})
	twiceRestored := original.newCopy()
	twiceRestored.restoreBackup(restored.copyBackup(), RestoreOptions{})
	for _, f := range []*fixture{original, restored, twiceRestored} {
		item, err := f.findAdminItem(t.Context(), readable.String())
		require.NoError(t, err)
		require.True(t, item.MP4Tag == 1<<63+1 && item.DeletedAt != 0)
		_, err = f.findAdminItem(t.Context(), deleted.String())
		require.ErrorIs(t, err, ErrNotFound)
	}
}

type failedOwners struct{ Owners }

func (failedOwners) ReadRecordings(context.Context, recording.Query) (recording.Reply, error) {
	return recording.Reply{}, errors.New("the shard has failed")
}

func TestFailedShardOfABannedChannelStopsNoBackup(t *testing.T) {
	f := newFixture(t)
	f.options.Owners = failedOwners{}
	f.addRecording(1, 0)
	f.addItem(catalog.Item{ID: 2, Kind: catalog.KindClip, State: catalog.StateReady, Channel: bannedID, WrittenAt: 1, Pages: []recording.PageRef{{Count: 1, Duration: 1}}})
	backup := f.copyBackup()
	require.Len(t, backup.Recordings, 2)
	require.Equal(t, []string{"news"}, backup.UnverifiedBans)
}

// Only the shard's log has the windows of a recent ban. Withdrawing all items instead would hide the other broadcasts for good.
func TestBackupBesideAFailedShardRevealsNoBannedClip(t *testing.T) {
	original := newFixture(t)
	original.options.Owners = failedOwners{}
	original.addClip(1, 0)
	original.addClip(2, 0)
	original.editItem(1, func(item *catalog.Item) { item.Channel = bannedID })
	restored := original.newCopy()
	require.Equal(t, RestoreResult{Created: 1, Unverified: 1}, restored.restoreBackup(original.copyBackup(), RestoreOptions{}))
	require.False(t, restored.isVisible(1), "the restored clip is visible")
	require.False(t, original.catalog.FindItem(1).IsBanUnverified)

	reviewed := original.copyBackup()
	reviewed.Recordings[0].IsBanUnverified = false
	require.Equal(t, RestoreResult{Created: 1, Unchanged: 1}, restored.restoreBackup(reviewed, RestoreOptions{}))
	require.True(t, restored.isVisible(1))
}

func TestRestoreRefusesAnotherArchive(t *testing.T) {
	original := newFixture(t)
	original.addRecording(1, 0)
	require.ErrorIs(t, newFixture(t).CheckBackup(t.Context(), original.copyBackup()), ErrConflict)
}

func TestServerWithoutTheArchivePurgesNothing(t *testing.T) {
	f := newFixture(t)
	f.addRecording(1, 40*day)
	require.Len(t, f.runPurge(0), 1)
	f.options.Bucket, f.storage.bucket = nil, nil
	require.Len(t, f.runPurge(2*day), 1, "the item stays while its files do")
}

// flakyBucket fails the first check of each key, and every check of a key that contains failingText.
type flakyBucket struct {
	bucket.Bucket
	failingText atomic.Pointer[string]
	failedKeys  sync.Map
}

func (b *flakyBucket) Check(_ context.Context, key string) error {
	if _, hasFailed := b.failedKeys.LoadOrStore(key, nil); !hasFailed || strings.Contains(key, *b.failingText.Load()) {
		return errors.New("no response")
	}
	return nil
}

func TestRestoreRetriesChecksAndKeepsItsProgress(t *testing.T) {
	const itemCount = restoreChunkSize + 1
	f := newFixture(t)
	flaky := &flakyBucket{Bucket: f.options.Bucket}
	f.storage.bucket = flaky
	flaky.failingText.Store(new(recording.ID(itemCount).String() + "/"))
	var backup Backup
	for id := range recording.ID(itemCount) {
		backup.Recordings = append(backup.Recordings, &catalog.Item{
			ID: id + 1, Kind: catalog.KindClip, ChannelName: "news", WrittenAt: 1, Pages: []recording.PageRef{{Count: 1, Duration: 1, Checksum: 1}},
		})
	}
	result, err := f.RestoreBackup(t.Context(), backup, RestoreOptions{ChannelIDs: map[string]channel.ID{"news": offlineID}})
	require.ErrorContains(t, err, "no response")
	require.Equal(t, RestoreResult{Created: itemCount - 1}, result)
	flaky.failingText.Store(new("absent"))
	require.Equal(t, RestoreResult{Created: 1, Unchanged: itemCount - 1}, f.restoreBackup(backup, RestoreOptions{}))
}

func TestFilesThatABackupOmitsAreReportedAndKept(t *testing.T) {
	const saved, unfinished, later recording.ID = 1, 2, 3
	original := newFixture(t)
	original.addRecording(saved, 0)
	original.addItem(catalog.Item{ID: unfinished, Kind: catalog.KindRecording, Channel: liveID})
	backup := original.copyBackup()
	original.addRecording(later, 0)
	restored := original.newCopy()
	require.Equal(t, RestoreResult{Created: 1, Unfinished: 1}, restored.restoreBackup(backup, RestoreOptions{}))
	page, err := restored.ListOrphans(t.Context(), "")
	require.NoError(t, err)
	require.Equal(t, OrphanPage{Directories: []string{"news/" + unfinished.String(), "news/" + later.String()}}, page)
}

// addClip adds a ready clip whose page is in the bucket.
func (f *fixture) addClip(id, parent recording.ID) {
	item := catalog.Item{
		ID: id, Parent: parent, Kind: catalog.KindClip, State: catalog.StateReady, Channel: offlineID, ChannelName: "news", WrittenAt: time.Now().UnixNano(),
		Pages: []recording.PageRef{{Count: 1, Duration: time.Second, Checksum: 1}},
	}
	require.NoError(f.t, f.options.Bucket.Put(f.t.Context(), formatPageKey(&item, 1), []byte("page")))
	f.addItem(item)
}

func (f *fixture) isVisible(id recording.ID) bool {
	_, err := f.findVisibleItem(f.t.Context(), &channel.Channel{ID: offlineID}, id)
	if err != nil {
		require.ErrorIs(f.t, err, ErrNotFound)
	}
	return err == nil
}

func (f *fixture) editItem(id recording.ID, change func(*catalog.Item)) {
	require.NoError(f.t, f.catalog.Confirm(f.t.Context()))
	revision := f.catalog.FindItem(id).Revision
	require.NoError(f.t, f.catalog.EditItems(f.t.Context(), catalog.NewItemEdit(func(item *catalog.Item) bool {
		change(item)
		return item.Revision == revision
	}), id))
}

func TestRestoreHidesTheClipsOfHiddenRecordings(t *testing.T) {
	const banned, deleted, deletedInCopy, expired, kept recording.ID = 1, 2, 3, 4, 5
	const ownClipOffset, savedClipOffset = 10, 20
	original := newFixture(t)
	for id := banned; id <= kept; id++ {
		original.addRecording(id, 0)
	}
	restored := original.newCopy()
	restored.restoreBackup(original.copyBackup(), RestoreOptions{})
	for id := banned; id <= kept; id++ {
		restored.addClip(ownClipOffset+id, id)
		if id >= deletedInCopy {
			original.addClip(savedClipOffset+id, id)
		}
	}
	require.NoError(t, restored.DeleteItem(t.Context(), deletedInCopy.String()))
	require.NoError(t, original.DeleteItem(t.Context(), deleted.String()))
	original.editItem(banned, func(item *catalog.Item) { item.IsWithdrawn = true })
	original.editItem(expired, func(item *catalog.Item) { item.State = catalog.StatePurging })
	restored.restoreBackup(original.copyBackup(), RestoreOptions{})
	for id := banned; id <= kept; id++ {
		require.Equal(t, id >= expired, restored.isVisible(ownClipOffset+id), "own clip of recording %s", id)
		require.Equal(t, id >= expired, restored.isVisible(savedClipOffset+id), "saved clip of recording %s", id)
	}
	require.Zero(t, restored.catalog.FindItem(ownClipOffset+deleted).DeletedAt, "a restore deletes none of the cluster's own items")
	require.NotZero(t, restored.catalog.FindItem(savedClipOffset+deletedInCopy).DeletedAt)
}

func TestRestoreInheritsNothingWhileAnEarlierReleaseMayPurge(t *testing.T) {
	original := newFixture(t)
	original.addRecording(1, 0)
	backup, restored := original.copyBackup(), original.newCopy()
	original.options.Format, restored.options.Format = new(wire.Format), new(wire.Format)
	require.Equal(t, RestoreResult{Unchanged: 1}, original.restoreBackup(backup, RestoreOptions{}))
	_, err := restored.RestoreBackup(t.Context(), backup, RestoreOptions{ChannelIDs: map[string]channel.ID{"news": offlineID}})
	require.ErrorIs(t, err, ErrConflict)
	require.NoError(t, restored.catalog.Confirm(t.Context()))
	require.Empty(t, restored.catalog.ListAll())
	restored.options.Format.Raise(wire.LatestVersion)
	require.Equal(t, RestoreResult{Created: 1}, restored.restoreBackup(backup, RestoreOptions{}))
}

type unlistableBucket struct{ bucket.Bucket }

func (unlistableBucket) ListDirectories(context.Context, string) ([]string, error) {
	return nil, errors.New("no response")
}

func TestRestoreHidesItemsWhileTheArchiveIsUnreachable(t *testing.T) {
	const banned, deleted, laterDeleted recording.ID = 1, 2, 3
	original := newFixture(t)
	original.addRecording(banned, 0)
	original.addRecording(deleted, 0)
	restored := original.newCopy()
	restored.restoreBackup(original.copyBackup(), RestoreOptions{})
	original.addRecording(laterDeleted, 0)
	require.NoError(t, original.markDeleted(t.Context(), deleted, laterDeleted))
	original.editItem(banned, func(item *catalog.Item) { item.IsWithdrawn = true })
	restored.options.Bucket = unlistableBucket{restored.options.Bucket}
	_, err := restored.RestoreBackup(t.Context(), original.copyBackup(), RestoreOptions{ChannelIDs: map[string]channel.ID{"news": offlineID}})
	require.ErrorContains(t, err, "no response")
	require.NoError(t, restored.catalog.Confirm(t.Context()))
	require.False(t, restored.isVisible(banned) || restored.isVisible(deleted))
}
