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
