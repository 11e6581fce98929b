package archive

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/archive/catalog"
	"github.com/pocket-arena/sparecast/internal/archive/recording"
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
