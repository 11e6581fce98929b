package archive

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/archive/bucket"
	"github.com/pocket-arena/sparecast/internal/archive/catalog"
	"github.com/pocket-arena/sparecast/internal/archive/recording"
	"github.com/pocket-arena/sparecast/internal/archive/spool"
	"github.com/pocket-arena/sparecast/internal/media"
)

// startStorage returns the storage of another process of f's cluster. An empty directory means no archive.url.
func (f *fixture) startStorage(directory string) *storage {
	options := f.options
	if options.Bucket, options.BucketURL = nil, directory; directory != "" {
		var err error
		options.Bucket, err = bucket.Open(bucket.Location{Directory: directory, IsShared: true}, bucket.Options{})
		require.NoError(f.t, err)
	}
	return newStorage(options, f.catalog, f.metrics)
}

// addUnmarkedItem adds a ready item and its page as release 0.4.0 does, and returns the page's key.
func (f *fixture) addUnmarkedItem() (key string) {
	item := catalog.Item{ID: 1, Kind: catalog.KindRecording, State: catalog.StateReady, ChannelName: "news", Pages: []recording.PageRef{{Checksum: 7, Count: 1, Duration: time.Second}}}
	require.NoError(f.t, f.catalog.CreateItem(f.t.Context(), item))
	key, content := formatPageKey(&item, 7), []byte("page")
	require.NoError(f.t, f.options.Bucket.Put(f.t.Context(), key, buildFileHeader(key, content), content))
	return key
}

func unmountDirectory(t *testing.T, directory string) (mount func()) {
	hiddenPath := filepath.Join(t.TempDir(), "filesystem")
	require.NoError(t, os.Rename(directory, hiddenPath))
	require.NoError(t, os.Mkdir(directory, 0o700))
	return func() {
		require.NoError(t, os.Remove(directory), "a file was written beneath the mount point")
		require.NoError(t, os.Rename(hiddenPath, directory))
	}
}

func TestUnmountedArchiveTakesNoFileAndDeniesNone(t *testing.T) {
	f := newFixture(t)
	running := f.startStorage(f.directory)
	f.addUnmarkedItem() // An item precedes its files.
	require.NoError(t, running.putFile(t.Context(), testKey, []byte("segment"), putMode{}))
	mount := unmountDirectory(t, f.directory)
	for _, s := range []*storage{running, f.startStorage(f.directory), f.startStorage("")} {
		require.Error(t, s.putFile(t.Context(), "news/1/1-source.ts", []byte("segment"), putMode{}), "the fixture's spool has no room")
		_, err := s.readFile(t.Context(), testKey)
		require.ErrorIs(t, err, errUnavailable)
		require.ErrorIs(t, s.checkFile(t.Context(), testKey), errWrongArchive)
		require.Contains(t, s.getFailure(), errWrongArchive.Error())
	}
	mount()
	require.NoError(t, running.verifyArchive(t.Context()))
	require.NoError(t, running.checkFile(t.Context(), testKey))
	require.ErrorIs(t, running.checkFile(t.Context(), "news/1/1-source.ts"), ErrNotFound)
}

func TestArchiveWithoutAMarkerIsRecognizedByItsFiles(t *testing.T) {
	f := newFixture(t)
	key, s := f.addUnmarkedItem(), f.startStorage(f.directory)
	mount := unmountDirectory(t, f.directory)
	require.ErrorIs(t, s.verifyArchive(t.Context()), errWrongArchive)
	mount()
	require.NoError(t, s.verifyArchive(t.Context()))
	content, err := s.readFile(t.Context(), key)
	require.NoError(t, err)
	require.Equal(t, "page", string(content))

	require.NoError(t, newFixture(t).startStorage(f.directory).verifyArchive(t.Context()), "a new cluster may restore from it")
	require.NoError(t, s.verifyArchive(t.Context()))
}

func TestMovedMarkerIsNotCreatedAgainBesideTheFiles(t *testing.T) {
	f := newFixture(t)
	f.addUnmarkedItem()
	running := f.startStorage(f.directory)
	require.NoError(t, running.verifyArchive(t.Context()))
	path := filepath.Join(f.directory, *running.marker.verifiedKey.Load())
	require.NoError(t, os.Remove(path))
	for _, s := range []*storage{running, f.startStorage(f.directory)} {
		require.ErrorIs(t, s.verifyArchive(t.Context()), errWrongArchive)
		require.Error(t, s.putFile(t.Context(), testKey, []byte("segment"), putMode{}), "the fixture's spool has no room")
	}
	require.NoFileExists(t, path)
	require.NoFileExists(t, filepath.Join(f.directory, testKey))
}

func TestArchiveURLChangesOnlyWithoutItemsOrWithTheMarker(t *testing.T) {
	f := newFixture(t)
	require.NoError(t, f.startStorage("").verifyArchive(t.Context()), "the cluster has no archive")
	misspelled, corrected := f.startStorage(t.TempDir()), f.startStorage(f.directory)
	require.NoError(t, misspelled.verifyArchive(t.Context()))
	require.NoError(t, corrected.verifyArchive(t.Context()))
	require.ErrorIs(t, misspelled.verifyArchive(t.Context()), errWrongArchive)

	f.addUnmarkedItem()
	directory, markerKey := t.TempDir(), *corrected.marker.verifiedKey.Load()
	moved := f.startStorage(directory)
	require.ErrorContains(t, moved.verifyArchive(t.Context()), markerKey)
	require.NoError(t, os.WriteFile(filepath.Join(directory, markerKey), nil, 0o600))
	require.NoError(t, moved.verifyArchive(t.Context()))
}

func TestUnmountDuringAPurgeKeepsTheItem(t *testing.T) {
	f := newFixture(t)
	f.addUnmarkedItem()
	require.NoError(t, f.storage.verifyArchive(t.Context()))
	mount := unmountDirectory(t, f.directory)
	require.ErrorIs(t, f.purgeItem(t.Context(), f.catalog.FindItem(1)), errWrongArchive)
	mount()
	require.NoError(t, f.purgeItem(t.Context(), f.catalog.FindItem(1)))
}

func TestSpooledItemsDoNotMakeAnUnmountedDirectoryTheArchive(t *testing.T) {
	f := newFixture(t)
	f.addUnmarkedItem()
	require.NoError(t, f.catalog.Confirm(t.Context()))
	f.quota.Bytes = 1 << 20
	for id := range recording.ID(sampleItemCount) {
		item := *f.catalog.FindItem(1)
		item.ID, item.WrittenAt = 2+id, 1
		require.NoError(t, f.catalog.CreateItem(t.Context(), item))
		require.Error(t, f.options.Spool.Put(t.Context(), formatPageKey(&item, 7), []byte("page"), spool.ClassIndex), "only this server has a spool")
	}
	s, mount := f.startStorage(f.directory), unmountDirectory(t, f.directory)
	require.ErrorIs(t, s.verifyArchive(t.Context()), errWrongArchive)
	mount()
	require.NoError(t, s.verifyArchive(t.Context()))
}

func TestArchiveURLCanBeRemovedUnlessAnItemNeedsTheArchive(t *testing.T) {
	f := newFixture(t)
	f.quota.Bytes = 1 << 20
	require.NoError(t, f.startStorage(f.directory).verifyArchive(t.Context()))
	withoutURL := f.startStorage("")
	require.NoError(t, withoutURL.verifyArchive(t.Context()))

	evidence := catalog.Item{ID: 2, Kind: catalog.KindEvidence, State: catalog.StateReady, ChannelName: "news", Pages: []recording.PageRef{{Checksum: 7, Count: 1, Duration: time.Second}}}
	require.NoError(t, f.catalog.CreateItem(t.Context(), evidence))
	require.ErrorIs(t, withoutURL.verifyArchive(t.Context()), errWrongArchive, "the evidence is not in the spool")
	require.Error(t, f.options.Spool.Put(t.Context(), formatPageKey(&evidence, 7), []byte("page"), spool.ClassEvidence), "only this server has a spool")
	require.NoError(t, withoutURL.verifyArchive(t.Context()))

	require.NoError(t, f.catalog.CreateItem(t.Context(), catalog.Item{ID: 3, Kind: catalog.KindRecording, State: catalog.StateWriting, ChannelName: "news"}))
	require.ErrorIs(t, withoutURL.verifyArchive(t.Context()), errWrongArchive)
}

func TestUnfinishedRecordingOfAnEarlierReleaseIdentifiesTheArchive(t *testing.T) {
	f := newFixture(t)
	item := catalog.Item{ID: 1, Kind: catalog.KindRecording, State: catalog.StateWriting, ChannelName: "news", FirstSequence: 3}
	require.NoError(t, f.catalog.CreateItem(t.Context(), item))
	require.NoError(t, f.options.Bucket.Put(t.Context(), formatFileKey(&item, 3, media.SourceName), []byte("segment")))
	s, mount := f.startStorage(f.directory), unmountDirectory(t, f.directory)
	require.ErrorIs(t, s.verifyArchive(t.Context()), errWrongArchive)

	f.quota.Bytes = 1 << 20
	require.Error(t, f.options.Spool.Put(t.Context(), formatPageKey(&item, 7), []byte("page"), spool.ClassIndex), "only this server has a spool")
	require.NoError(t, f.catalog.EditItems(t.Context(), catalog.NewItemEdit(func(item *catalog.Item) bool {
		item.State, item.Pages = catalog.StateReady, []recording.PageRef{{Checksum: 7, Count: 1, Duration: time.Second}}
		return true
	}), item.ID))
	require.ErrorIs(t, s.verifyArchive(t.Context()), errWrongArchive, "the recording has ended, and its page is in the spool")
	mount()
	require.NoError(t, s.verifyArchive(t.Context()))
}

func TestRecordingThatWaitsForTheFirstMarkerDoesNotPreventIt(t *testing.T) {
	f := newFixture(t)
	require.NoError(t, f.catalog.CreateItem(t.Context(), catalog.Item{ID: 1, Kind: catalog.KindRecording, State: catalog.StateWriting, ChannelName: "news", FirstRevision: 5}))
	require.NoError(t, f.startStorage(f.directory).verifyArchive(t.Context()))
}

// startRecording creates an item as the owner of its channel does, with s as its storage.
func (f *fixture) startRecording(s *storage) {
	r := &recorder{Service: &Service{options: f.options, catalog: f.catalog, storage: s}, ctx: f.t.Context(), item: catalog.Item{ID: 1, ChannelName: "news"}}
	require.NoError(f.t, r.createItem())
}

func TestFirstRecordingAvoidsTheArchiveThatWasJustReplaced(t *testing.T) {
	f := newFixture(t)
	former := f.startStorage(f.directory)
	require.NoError(t, former.verifyArchive(t.Context()))
	require.NoError(t, f.startStorage(t.TempDir()).verifyArchive(t.Context()))
	f.startRecording(former)
	require.Error(t, former.putFile(t.Context(), testKey, []byte("segment"), putMode{}), "the fixture's spool has no room")
	require.NoFileExists(t, filepath.Join(f.directory, testKey))
}

// hookedBucket calls beforePut before each Put.
type hookedBucket struct {
	bucket.Bucket
	beforePut func()
}

func (b hookedBucket) Put(ctx context.Context, key string, chunks ...[]byte) error {
	b.beforePut()
	return b.Bucket.Put(ctx, key, chunks...)
}

func TestRecordingThatStartsDuringAChangeOfTheURLKeepsItsArchive(t *testing.T) {
	f := newFixture(t)
	former, changed := f.startStorage(f.directory), f.startStorage(t.TempDir())
	require.NoError(t, former.verifyArchive(t.Context()))
	changed.bucket = hookedBucket{changed.bucket, func() { f.startRecording(former) }} // The catalog was found empty.
	require.Error(t, changed.verifyArchive(t.Context()))
	require.NoError(t, former.verifyArchive(t.Context()))
}
