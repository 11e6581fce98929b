package archive

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/archive/catalog"
	"github.com/pocket-arena/sparecast/internal/archive/recording"
	"github.com/pocket-arena/sparecast/internal/archive/spool"
)

func TestSpooledFileIsDeletedOnlyByAPurge(t *testing.T) {
	f := newFixture(t)
	f.quota.Bytes = 1 << 20
	item := catalog.Item{ID: 7, Kind: catalog.KindEvidence, State: catalog.StateReady, ChannelName: "news"}
	key := item.GetDirectory() + "/0-source.ts"
	require.Error(t, f.options.Spool.Put(t.Context(), key, []byte("segment"), spool.ClassEvidence), "only this server has a spool")
	sweep := spoolSweep{Service: f.Service}
	for range 2 {
		require.Empty(t, sweep.listPendingCopies(t.Context()))
		require.NoError(t, f.storage.checkFile(t.Context(), key))
		require.Equal(t, []string{item.GetDirectory()}, f.GetStatus().UnknownSpoolDirectories)
	}

	require.NoError(t, f.catalog.CreateItem(t.Context(), item))
	require.Len(t, sweep.listPendingCopies(t.Context()), 1, "a restore has brought the item back")
	require.Empty(t, f.GetStatus().UnknownSpoolDirectories)

	require.NoError(t, f.catalog.EditItems(t.Context(), func(recording.ID, *catalog.Item) *catalog.Item { return nil }, item.ID))
	require.Empty(t, sweep.listPendingCopies(t.Context()))
	require.Zero(t, f.options.Spool.GetUsedBytes())
}

func TestStatusHasTheLatestPurgesError(t *testing.T) {
	f := newFixture(t)
	f.storage.recordPurge(errors.New("access denied"))
	require.Equal(t, "access denied", f.GetStatus().PurgeError)
	f.storage.recordPurge(nil)
	require.Empty(t, f.GetStatus().PurgeError)
}

func TestSpoolDropsOnlyTheFilesOfFailedAttempts(t *testing.T) {
	evidence := catalog.Item{Kind: catalog.KindEvidence, State: catalog.StateReady, HasMP4: true, MP4Tag: 1}
	withoutMP4, incomplete := evidence, evidence
	withoutMP4.HasMP4, incomplete.State = false, catalog.StateWriting
	for _, test := range []struct {
		item   catalog.Item
		name   string
		isKept bool
	}{
		{evidence, "0000000000000001.mp4", true},
		{evidence, "0000000000000001.mp4.002", true},
		{evidence, "0000000000000002.mp4.000", false},
		{withoutMP4, "0000000000000001.mp4.000", false},
		{withoutMP4, "0-source.ts", true},
		{incomplete, "0000000000000002.mp4.000", true},
		{catalog.Item{Kind: catalog.KindEvidence, DeletedAt: 1}, "0-source.ts", true},
		{catalog.Item{Kind: catalog.KindRecording, DeletedAt: 1}, "0-source.ts", true},
		{catalog.Item{Kind: catalog.KindClip}, "0-source.ts", true},
		{catalog.Item{Kind: catalog.KindClip, DeletedAt: 1}, "0-source.ts", false},
		{catalog.Item{Kind: catalog.KindClip, State: catalog.StateReady}, mp4FileName, true},
	} {
		f := newFixture(t)
		f.quota.Bytes, test.item.ID, test.item.ChannelName = 1<<20, 7, "news"
		require.NoError(t, f.catalog.CreateItem(t.Context(), test.item))
		require.Error(t, f.options.Spool.Put(t.Context(), test.item.GetDirectory()+"/"+test.name, []byte("content"), spool.ClassMedia), "only this server has a spool")
		require.Positive(t, f.options.Spool.GetUsedBytes())
		(&spoolSweep{Service: f.Service}).listPendingCopies(t.Context())
		require.Equal(t, test.isKept, f.options.Spool.GetUsedBytes() > 0, "%+v", test)
	}
}

func TestAbortLeavesAReadyClip(t *testing.T) {
	f := newFixture(t)
	f.addItem(catalog.Item{ID: 1, Kind: catalog.KindClip, State: catalog.StateReady, WrittenAt: 1})
	f.addItem(catalog.Item{ID: 2, Kind: catalog.KindClip, WrittenAt: 1})
	f.abortClips(t.Context(), 1, 2)
	require.NoError(t, f.catalog.Confirm(t.Context()))
	require.True(t, f.catalog.FindItem(1).IsListed())
	require.NotZero(t, f.catalog.FindItem(2).DeletedAt)
}
