package virtual

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/archive/catalog"
	"github.com/pocket-arena/sparecast/internal/archive/recording"
	"github.com/pocket-arena/sparecast/internal/protocols/wire"
)

// recordBeyondTheHistory returns a recording that the shard's history lacks, as after a snapshot of format version 4,
// and a function that makes it a recent item of that version. See journal/bugs/upgrade-loses-ban-history.md.
func (a *archiveCluster) recordBeyondTheHistory() (playlistURL string, rewriteItem func()) {
	a.setRecord(true)
	a.startBroadcast("first", 2)()
	ready := a.waitUntilReady(catalog.KindRecording, 1)[0]
	time.Sleep(3 * time.Minute)
	return ready.PlaylistURL, func() {
		var id recording.ID
		require.NoError(a.t, id.UnmarshalText([]byte(ready.ID)))
		var format wire.Format
		format.Raise(4)
		require.NoError(a.t, catalog.New(a.group.store.NewClient(), &format, a.Logger).EditItems(a.t.Context(), catalog.NewItemEdit(func(item *catalog.Item) bool {
			item.WrittenAt = time.Now().UnixNano()
			return true
		}), id))
	}
}

func TestBanHidesARecentRecordingOfFormatVersion4(t *testing.T) {
	t.Parallel()
	testWithArchive(t, Options{}, func(_ *testing.T, a *archiveCluster) {
		playlistURL, rewriteItem := a.recordBeyondTheHistory()
		rewriteItem()
		requireStatusEverywhere(a.Cluster, http.StatusOK, playlistURL)
		a.setBan(true)
		a.setBan(false)
		time.Sleep(2 * time.Second)
		requireStatusEverywhere(a.Cluster, http.StatusNotFound, playlistURL)
	})
}

// The recording was older than the retention at the ban, and is recent at its repetition, as after a raise of the retention.
func TestRepeatedBanHidesNoFurtherRecordingOfFormatVersion4(t *testing.T) {
	t.Parallel()
	testWithArchive(t, Options{}, func(_ *testing.T, a *archiveCluster) {
		playlistURL, rewriteItem := a.recordBeyondTheHistory()
		a.setBan(true)
		rewriteItem()
		a.setBan(true)
		a.setBan(false)
		time.Sleep(2 * time.Second)
		requireStatusEverywhere(a.Cluster, http.StatusOK, playlistURL)
	})
}

func TestStartAppliesAnEarlierBanToARecordingOfFormatVersion4(t *testing.T) {
	t.Parallel()
	testWithArchive(t, Options{}, func(_ *testing.T, a *archiveCluster) {
		playlistURL, rewriteItem := a.recordBeyondTheHistory()
		a.setBan(true)
		a.setBan(false)
		time.Sleep(2 * time.Second)
		rewriteItem()
		requireStatusEverywhere(a.Cluster, http.StatusOK, playlistURL)
		restartAllServers(a.Cluster, Crash)
		time.Sleep(10 * time.Second)
		requireStatusEverywhere(a.Cluster, http.StatusNotFound, playlistURL)
	})
}
