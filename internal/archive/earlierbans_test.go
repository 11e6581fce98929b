package archive

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/archive/catalog"
	"github.com/pocket-arena/sparecast/internal/archive/recording"
	"github.com/pocket-arena/sparecast/internal/channel"
)

func TestBanWithdrawsTheRecentWindowsOfFormatVersion4(t *testing.T) {
	const clip, whole = catalog.KindClip, catalog.KindRecording
	recent, old := time.Now().UnixNano(), time.Now().Add(-day).UnixNano()
	for name, test := range map[string]struct {
		items       []catalog.Item
		expectedIDs []recording.ID
	}{
		"recording":  {[]catalog.Item{{Kind: whole, Window: 5, WrittenAt: old}, {Kind: whole, Window: 6, WrittenAt: recent}, {Kind: clip, Window: 6, WrittenAt: old, Parent: 2}}, []recording.ID{2, 3}},
		"live clip":  {[]catalog.Item{{Kind: clip, Window: 5, WrittenAt: old}, {Kind: clip, Window: 6, WrittenAt: old}, {Kind: clip, Window: 6, WrittenAt: recent}}, []recording.ID{2, 3}},
		"later clip": {[]catalog.Item{{Kind: whole, Window: 5, WrittenAt: old}, {Kind: clip, Window: 5, WrittenAt: recent, Parent: 1}}, nil},
		"version 5":  {[]catalog.Item{{Kind: whole, Window: 5, WrittenAt: recent, FirstRevision: 5}}, nil},
		"restored":   {[]catalog.Item{{Kind: whole, Window: -1, WrittenAt: recent}, {Kind: whole, Window: 5, WrittenAt: old}}, nil},
	} {
		f := newFixture(t)
		f.options.GetRevision, f.options.GetLiveRetention = func() int64 { return 100 }, func() time.Duration { return time.Hour }
		for index, item := range test.items {
			item.ID, item.Channel, item.State = recording.ID(index+1), bannedID, catalog.StateReady
			f.addItem(item)
		}
		require.NoError(t, f.WithdrawRecentItems(t.Context(), bannedID))
		require.NoError(t, f.catalog.Confirm(t.Context()))
		var ids []recording.ID
		for _, item := range f.listViewerItems(bannedID, func(item *catalog.Item) bool { return item.IsWithdrawn }) {
			ids = append(ids, item.ID)
		}
		require.ElementsMatch(t, test.expectedIDs, ids, name)
	}
}

// liftedRegistry has only channels whose ban ended at revision 10.
type liftedRegistry struct{ *fixture }

func (liftedRegistry) GetChannel(id channel.ID) (channel.Channel, bool) {
	return channel.Channel{ID: id, Name: "news", BanEndRevision: 10}, true
}

func TestBansOfRelease04CoverTheRecentWindowsThatPrecedeThem(t *testing.T) {
	for name, test := range map[string]struct {
		channel      channel.ID
		isLifted     bool
		checkpointID recording.ID // The oldest checkpoint has the revision of this item.
		expectedIDs  []recording.ID
	}{
		"no ban":           {offlineID, false, 1, nil},
		"ban":              {bannedID, false, 1, []recording.ID{2, 3, 4, 5}},
		"lifted ban":       {offlineID, true, 1, []recording.ID{2, 3, 4}},
		"raised retention": {offlineID, true, 4, []recording.ID{4}},
	} {
		f := newFixture(t)
		f.options.GetLiveRetention = func() time.Duration { return 3 * time.Hour }
		f.options.GetOldestCheckpoint = func() (int64, bool) { return f.catalog.FindItem(test.checkpointID).Revision, true }
		if test.isLifted {
			f.options.Registry = liftedRegistry{f}
		}
		getTime := func(age time.Duration) int64 { return time.Now().Add(-age).UnixNano() }
		for index, item := range []catalog.Item{
			{Kind: catalog.KindRecording, Window: 5, WrittenAt: getTime(4 * time.Hour)},
			{Kind: catalog.KindRecording, Window: 6, WrittenAt: getTime(2 * time.Hour)},
			{Kind: catalog.KindClip, Window: 6, WrittenAt: getTime(5 * time.Hour), Parent: 2},
			{Kind: catalog.KindClip, Window: 7, WrittenAt: getTime(0)},
			{Kind: catalog.KindRecording, Window: 11, WrittenAt: getTime(0)},
		} {
			item.ID, item.Channel, item.State = recording.ID(index+1), test.channel, catalog.StateReady
			f.addItem(item)
		}
		var ids []recording.ID
		// A pass without a confirmed time, on a busy machine, changes nothing.
		for attempt := 0; attempt == 0 || attempt < 30 && len(ids) < len(test.expectedIDs); attempt++ {
			isDone, err := f.applyEarlierBans(t.Context())
			require.NoError(t, err)
			require.False(t, isDone)
			require.NoError(t, f.catalog.Confirm(t.Context()))
			ids = nil
			for _, item := range f.listViewerItems(test.channel, func(item *catalog.Item) bool { return item.IsWithdrawn }) {
				ids = append(ids, item.ID)
			}
		}
		require.ElementsMatch(t, test.expectedIDs, ids, name)
	}
}
