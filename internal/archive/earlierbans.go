package archive

// A snapshot of format version 4 has no history, so after a shard's move a ban misses the broadcasts that had left
// the playlists. For the items of that format, the catalog stands in. See journal/bugs/upgrade-loses-ban-history.md.

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/pocket-arena/sparecast/internal/archive/catalog"
	"github.com/pocket-arena/sparecast/internal/archive/recording"
	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/channel/timeline"
	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
)

// isRecentInVersion4 reports whether item has format version 4, and its window had media at earliest or later.
func isRecentInVersion4(item *catalog.Item, earliest int64) bool { // A recording's clip may be cut long after its broadcast.
	return item.FirstRevision == 0 && item.Window >= 0 && item.WrittenAt >= earliest &&
		(item.Kind == catalog.KindRecording || item.Kind == catalog.KindClip && item.Parent == 0)
}

// WithdrawRecentItems follows a ban of a channel. It withdraws the windows from the first one on that has an item
// of format version 4 from the last live retention. So it changes nothing once an upgrade is older than that.
func (s *Service) WithdrawRecentItems(ctx context.Context, id channel.ID) error {
	if err := s.catalog.Confirm(ctx); err != nil {
		return err
	}
	earliest := s.options.Clock.GetTime().Add(-s.options.GetLiveRetention()).UnixNano()
	return s.withdrawRecentWindows(ctx, id, s.options.GetRevision()+1, func(item *catalog.Item) bool { return isRecentInVersion4(item, earliest) })
}

// withdrawRecentWindows withdraws the windows below endRevision, from the first one on that has a recent item.
func (s *Service) withdrawRecentWindows(ctx context.Context, id channel.ID, endRevision int64, isRecent func(*catalog.Item) bool) error {
	windows := recording.WindowRange{First: math.MaxInt64, End: timeline.WindowID(endRevision)}
	for _, item := range s.listViewerItems(id, isRecent) {
		windows.First = min(windows.First, item.Window)
	}
	return s.withdrawWindows(ctx, id, windows)
}

// earlierBanDelayPerItem keeps the visits of a large catalog at about 1% of a core.
const earlierBanDelayPerItem = 5 * time.Microsecond

// runEarlierBans covers the bans that release 0.4 has answered. It returns once no item of that release can be
// recent, and at the latest one retention after it has seen the upgrade complete.
func (s *Service) runEarlierBans(ctx context.Context) {
	var itemCount int
	for isDone, mixedAt := false, monotonic.Now(); !isDone && monotonic.Sleep(ctx, timing.Failure+(time.Duration(itemCount)*earlierBanDelayPerItem).Truncate(timing.Tick)); {
		isUpgraded := s.options.Format.GetVersion() >= recording.HistoryVersion
		if !isUpgraded {
			mixedAt = monotonic.Now()
		}
		var err error
		if isDone, err = s.applyEarlierBans(ctx); err != nil {
			s.options.Logger.Debug("applying the bans of release 0.4 failed; retrying", "error", err)
		}
		isDone, itemCount = isDone || isUpgraded && monotonic.Now()-mixedAt > s.options.GetLiveRetention(), s.catalog.CountItems()
	}
}

// applyEarlierBans needs no time of a ban: that precedes now, so a window that began before it, and had media
// within the retention before now, also had some within the retention before the ban.
func (s *Service) applyEarlierBans(ctx context.Context) (isDone bool, _ error) {
	isUpgraded := s.options.Format.GetVersion() >= recording.HistoryVersion
	if err := s.catalog.Confirm(ctx); err != nil {
		return false, err
	}
	var throttle monotonic.Throttle
	retention := s.options.GetLiveRetention()
	earliest := s.options.Clock.GetTime().Add(-retention).UnixNano()
	items := slices.DeleteFunc(s.catalog.ListAll(), func(item *catalog.Item) bool {
		throttle.CountStep()
		return item.IsWithdrawn || !isRecentInVersion4(item, earliest)
	})
	if len(items) == 0 {
		return isUpgraded, nil
	} else if err := s.confirmRegistry(ctx); err != nil {
		return false, err
	}
	candidates := s.groupBanCandidates(items)
	if len(candidates) == 0 {
		return false, nil
	}
	// The upgrade may have raised the retention, and the checkpoints reach back only by that of the ban's server.
	firstRevision, hasCheckpoint := s.options.GetOldestCheckpoint()
	now := s.options.Clock.Read(ctx)
	if !hasCheckpoint || !now.IsConfirmed {
		return false, nil
	}
	isRecent := func(item *catalog.Item) bool {
		return !item.IsWithdrawn && item.DeletedAt == 0 && item.Revision >= firstRevision && isRecentInVersion4(item, now.Latest-int64(retention))
	}
	for id, indexes := range candidates {
		var endRevision int64
		for _, index := range indexes {
			endRevision = max(endRevision, int64(items[index].Window)+1)
		}
		if err := s.withdrawRecentWindows(ctx, id, endRevision, isRecent); err != nil {
			return false, err
		}
	}
	return false, nil
}
