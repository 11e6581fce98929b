package archive

// A snapshot of format version 4 has no history, so after a shard's move a ban misses the broadcasts that had left
// the playlists. For the items of that format, the catalog stands in. See journal/bugs/upgrade-loses-ban-history.md.

import (
	"context"
	"math"

	"github.com/pocket-arena/sparecast/internal/archive/catalog"
	"github.com/pocket-arena/sparecast/internal/archive/recording"
	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/channel/timeline"
)

// WithdrawRecentItems follows a ban of a channel. It withdraws the windows from the first one on that has an item
// of format version 4 from the last live retention. So it changes nothing once an upgrade is older than that.
func (s *Service) WithdrawRecentItems(ctx context.Context, id channel.ID) error {
	if err := s.catalog.Confirm(ctx); err != nil {
		return err
	}
	windows := recording.WindowRange{First: math.MaxInt64, End: timeline.WindowID(s.options.GetRevision() + 1)}
	earliest := s.options.Clock.GetTime().Add(-s.options.GetLiveRetention()).UnixNano()
	isRecent := func(item *catalog.Item) bool { // A recording's clip may be cut long after its broadcast.
		return item.FirstRevision == 0 && item.Window >= 0 && item.WrittenAt >= earliest && (item.Kind == catalog.KindRecording || item.Parent == 0)
	}
	items := s.listViewerItems(id, isRecent)
	if len(items) == 0 {
		return nil
	}
	for _, item := range items {
		windows.First = min(windows.First, item.Window)
	}
	return s.withdrawWindows(ctx, id, windows)
}
