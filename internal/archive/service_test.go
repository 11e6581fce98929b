package archive

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/archive/bucket"
	"github.com/pocket-arena/sparecast/internal/archive/catalog"
	"github.com/pocket-arena/sparecast/internal/archive/recording"
	"github.com/pocket-arena/sparecast/internal/archive/spool"
	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/channel/timeline"
	"github.com/pocket-arena/sparecast/internal/cluster"
	"github.com/pocket-arena/sparecast/internal/cluster/kv/kvtest"
	"github.com/pocket-arena/sparecast/internal/cluster/wallclock"
	"github.com/pocket-arena/sparecast/internal/storage/vfs/vfstest"
)

const (
	day                          = 24 * time.Hour
	liveID, offlineID, deletedID = channel.ID(1), channel.ID(2), channel.ID(3)
	bannedID                     = channel.ID(4)
)

// fixture is one server with a directory. Its two neighbors only tell the time.
type fixture struct {
	*Service
	t         testing.TB
	directory string
	view      cluster.View
	// clockOffsets are those of the neighbors' clocks, in nanoseconds.
	clockOffsets [2]atomic.Int64
	retention    time.Duration
	quota        spool.Quota
}

func (f *fixture) GetView() (*cluster.View, <-chan struct{}) { return &f.view, nil }
func (f *fixture) IsLive(id channel.ID) bool                 { return id == liveID }
func (f *fixture) GetChannel(id channel.ID) (channel.Channel, bool) {
	return channel.Channel{ID: id, Name: "news", Disabled: id == bannedID}, id != deletedID && id != 0
}
func (f *fixture) IsDeleted(_ context.Context, id channel.ID) (bool, error) {
	return id == deletedID || id == 0, nil
}

func newFixture(t testing.TB) *fixture {
	f := &fixture{t: t, directory: t.TempDir(), retention: 30 * day}
	routes := http.NewServeMux()
	self := httptest.NewServer(routes)
	t.Cleanup(self.Close)
	f.view = cluster.View{Self: 9, HasQuorum: true, Servers: []cluster.Server{{ID: 9, PeerURL: self.URL, State: cluster.StateServing}}}
	for index := range f.clockOffsets {
		neighbor := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path != "/peer/v1/archive/clock" {
				http.NotFound(w, r)
				return
			}
			fmt.Fprint(w, time.Now().UnixNano()+f.clockOffsets[index].Load())
		}))
		t.Cleanup(neighbor.Close)
		f.view.Servers = append(f.view.Servers, cluster.Server{ID: cluster.ServerID(1 + index), PeerURL: neighbor.URL, State: cluster.StateServing})
	}
	directory, err := bucket.Open(bucket.Location{Directory: f.directory}, bucket.Options{})
	require.NoError(t, err)
	logger := slog.New(slog.DiscardHandler)
	spooled, err := spool.Open(spool.Options{
		Directory: vfstest.NewDisk(1).Mount(), GetQuota: func() spool.Quota { return f.quota }, MaxMemoryBytes: 1, Membership: f, Client: http.DefaultClient, Logger: logger,
	})
	require.NoError(t, err)
	spooled.RegisterPeerRoutes(routes)
	f.Service, err = New(Options{
		Bucket: directory, Spool: spooled, GetRetention: func() time.Duration { return f.retention }, MaxUploadBytes: 1, MaxClipBytes: 1, MaxExportBytes: 1,
		Store: kvtest.NewStore().NewClient(), Membership: f, Clock: &wallclock.Clock{Membership: f, PeerClient: http.DefaultClient}, Registry: f, PeerClient: http.DefaultClient, Logger: logger,
	})
	require.NoError(t, err)
	go f.catalog.Run(t.Context())
	return f
}

func (f *fixture) addItem(item catalog.Item) {
	item.ChannelName = "news"
	require.NoError(f.t, f.catalog.CreateItem(f.t.Context(), item))
	require.NoError(f.t, f.options.Bucket.Put(f.t.Context(), formatFileKey(&item, 0, "source"), []byte("segment")))
}

// runPurge runs one pass with the neighbors' clocks ahead by offsets, and returns the IDs that remain.
func (f *fixture) runPurge(offsets ...time.Duration) (ids []recording.ID) {
	for index := range f.clockOffsets {
		f.clockOffsets[index].Store(int64(offsets[index%len(offsets)]))
	}
	// A reading without both neighbors, on a busy machine, only postpones the purge.
	for isComplete := false; !isComplete; {
		before := f.options.Clock.Read(f.t.Context())
		require.NoError(f.t, f.catalog.Confirm(f.t.Context()))
		require.NoError(f.t, f.purgeItems(f.t.Context(), before))
		isComplete = before.IsConfirmed && before.Earliest == before.Latest
	}
	require.NoError(f.t, f.catalog.Confirm(f.t.Context()))
	directories, err := os.ReadDir(filepath.Join(f.directory, "news"))
	require.NoError(f.t, err)
	for _, directory := range directories {
		var id recording.ID
		require.NoError(f.t, id.UnmarshalText([]byte(directory.Name())))
		require.NotNil(f.t, f.catalog.FindItem(id), "files of %s outlast their item", id)
		ids = append(ids, id)
	}
	require.Len(f.t, f.catalog.ListAll(), len(ids))
	return ids
}

func TestPurges(t *testing.T) {
	const ready, deleted, ofDeletedChannel, failedClip, inProgress, deletedInProgress, abandoned recording.ID = 1, 2, 3, 4, 5, 6, 7
	f, now := newFixture(t), time.Now().UnixNano()
	for id, item := range map[recording.ID]catalog.Item{
		ready:             {Channel: liveID, Kind: catalog.KindRecording, State: catalog.StateReady},
		deleted:           {Channel: liveID, Kind: catalog.KindRecording, State: catalog.StateReady, DeletedAt: now},
		ofDeletedChannel:  {Channel: deletedID, Kind: catalog.KindEvidence, State: catalog.StateReady},
		failedClip:        {Channel: liveID, Kind: catalog.KindClip},
		inProgress:        {Channel: liveID, Kind: catalog.KindRecording},
		deletedInProgress: {Channel: liveID, Kind: catalog.KindRecording, DeletedAt: now},
		abandoned:         {Channel: offlineID, Kind: catalog.KindRecording},
	} {
		item.ID, item.WrittenAt = id, now
		f.addItem(item)
	}
	require.Len(t, f.runPurge(0), 7)
	require.NoError(t, f.DeleteItem(t.Context(), deleted.String()), "a repetition")
	require.Len(t, f.runPurge(1000*day, 0), 7, "one wrong clock")
	require.Len(t, f.runPurge(23*time.Hour), 7)
	require.Equal(t, []recording.ID{ready, inProgress, deletedInProgress, abandoned}, f.runPurge(25*time.Hour))
	require.Len(t, f.runPurge(29*day), 4)
	f.retention = 0
	require.Len(t, f.runPurge(1000*day), 4)
	f.retention = 30 * day
	require.Len(t, f.runPurge(29*day), 4)
	require.Equal(t, []recording.ID{inProgress, deletedInProgress, abandoned}, f.runPurge(31*day))
	require.Equal(t, []recording.ID{inProgress, deletedInProgress}, f.runPurge(33*day))
}

// BenchmarkPlaylistOf12Hours has a target of 100 ms, without a cached page too.
func BenchmarkPlaylistOf12Hours(b *testing.B) {
	f := newFixture(b)
	item := catalog.Item{ID: 1, Kind: catalog.KindRecording, State: catalog.StateReady, Channel: liveID, ChannelName: "news"}
	for hour := range 12 {
		var page recording.Page
		for index := range recording.MaxPageLength {
			entry := recording.Entry{Duration: 4*time.Second + time.Duration(hour*index), SourceSize: 3e6}
			for _, name := range []string{"source", "160p30", "360p30", "480p30", "720p60"} {
				entry.Tracks = append(entry.Tracks, recording.Track{Name: name, Supplier: name})
			}
			if index%10 == 0 {
				entry.Tracks[4].Supplier, entry.Tracks[4].Gap = "480p30", timeline.GapShed
			}
			page.Entries = append(page.Entries, entry)
		}
		ref, err := f.putPage(b.Context(), &item, &page)
		require.NoError(b, err)
		item.Pages = append(item.Pages, ref)
	}
	f.addItem(item)
	for _, isCached := range []bool{false, true} {
		b.Run(fmt.Sprint("cached=", isCached), func(b *testing.B) {
			for b.Loop() {
				if !isCached {
					f.pages.Purge()
				}
				x, err := f.readIndex(b.Context(), &item)
				require.NoError(b, err)
				playlist, err := f.readPlaylist(b.Context(), x)
				require.NoError(b, err)
				b.ReportMetric(float64(len(playlist.RenderMedia("720p60", timeline.ViewFilled))), "bytes")
			}
		})
	}
}

func TestBackupKeepsEveryFieldThatARestoreNeeds(t *testing.T) {
	source, target := newFixture(t), newFixture(t)
	item := catalog.Item{
		ID: 1<<63 + 5, Kind: catalog.KindClip, State: catalog.StateReady, Channel: liveID, ChannelName: "news", Order: 40, Window: 30, Parent: 7,
		FirstSequence: 3, HasMP4: true, IsWithdrawn: true, Date: 1<<62 + 1, WrittenAt: 1<<62 + 3,
	}
	ref, err := target.putPage(t.Context(), &item, &recording.Page{Entries: []recording.Entry{{Duration: time.Second}}})
	require.NoError(t, err)
	item.Pages = []recording.PageRef{ref}
	purged, deleted := item, item
	purged.ID, deleted.ID, deleted.DeletedAt = 2, 3, 1
	for _, added := range []catalog.Item{item, purged, deleted} {
		source.addItem(added)
	}
	backup := source.copyBackup()
	require.Len(t, backup.Recordings, 2)
	result, err := target.RestoreBackup(t.Context(), backup, RestoreOptions{ChannelIDs: map[string]channel.ID{"news": offlineID}})
	require.NoError(t, err)
	require.Equal(t, RestoreResult{Created: 1, WithoutFiles: 1}, result, "the archive has no page of the other")
	require.NoError(t, target.catalog.Confirm(t.Context()))
	item.Channel, item.Order, item.Window = offlineID, computeInheritedOrder(&item), -1
	item.Revision = target.catalog.FindItem(item.ID).Revision
	require.Equal(t, &item, target.catalog.FindItem(item.ID))
	require.Nil(t, target.catalog.FindItem(purged.ID))
	require.Nil(t, target.catalog.FindItem(deleted.ID))
}
