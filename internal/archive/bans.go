package archive

import (
	"cmp"
	"context"
	"math"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/pocket-arena/sparecast/internal/archive/catalog"
	"github.com/pocket-arena/sparecast/internal/archive/recording"
	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
)

const (
	cachedBanCount    = 1 << 16
	parallelBanChecks = 64
)

// banKey names all bans of a channel up to one that has ended. The windows that they cover never change.
type banKey struct {
	channel     channel.ID
	endRevision int64
}

// markBannedItems marks the items in the windows of a ban, which lets the log drop that. It misses only a recording
// that is marked when it becomes ready, and a clip that sees the ban.
func (r *recorder) markBannedItems(windows recording.WindowRange) error {
	if err := r.catalog.Confirm(r.ctx); err != nil {
		return err
	}
	err := r.withdrawWindows(r.ctx, r.item.Channel, windows)
	r.areBansMarked = err == nil
	return err
}

// listViewerItems returns a channel's recordings and clips that isSelected accepts.
func (s *Service) listViewerItems(id channel.ID, isSelected func(*catalog.Item) bool) []*catalog.Item {
	return append(s.catalog.ListItems(id, catalog.KindRecording, nil, math.MaxInt, isSelected), s.catalog.ListItems(id, catalog.KindClip, nil, math.MaxInt, isSelected)...)
}

func (s *Service) withdrawWindows(ctx context.Context, id channel.ID, windows recording.WindowRange) error {
	var ids []recording.ID
	for _, item := range s.listViewerItems(id, func(item *catalog.Item) bool { return windows.Contains(item.Window) }) {
		ids = append(ids, item.ID)
	}
	return s.catalog.EditItems(ctx, catalog.NewItemEdit(func(item *catalog.Item) (isChanged bool) {
		isChanged, item.IsWithdrawn = !item.IsWithdrawn, true
		return isChanged
	}), ids...)
}

// findEvidence implements shard.EvidenceFinder.
func (s *Service) findEvidence(id recording.ID) (exists, isComplete bool) {
	item := s.catalog.FindItem(id)
	return item != nil, item != nil && item.State != catalog.StateWriting
}

// mayBeBanned reports whether a ban of target may cover an item that the catalog does not have as withdrawn.
func mayBeBanned(item *catalog.Item, target *channel.Channel) bool {
	return item.Channel == target.ID && item.Kind != catalog.KindEvidence && !item.IsWithdrawn && item.Window >= 0 &&
		(target.Disabled || int64(item.Window) < target.BanEndRevision)
}

// readBans returns the banned windows of target whose items the catalog's mirror may still lack the mark for.
// isComplete is false during an upgrade, when the owner cannot tell.
func (s *Service) readBans(ctx context.Context, target *channel.Channel) (bans []recording.WindowRange, isComplete bool, err error) {
	key := banKey{target.ID, target.BanEndRevision}
	if bans, isCached := s.bans.Get(key); isCached && !target.Disabled {
		return bans, true, nil
	} else if s.options.Format.GetVersion() < recording.HistoryVersion {
		return nil, false, nil
	}
	reply, err := s.options.Owners.ReadRecordings(ctx, recording.Query{Channel: target.ID, NeedsBans: true})
	if err == nil {
		err = s.catalog.Confirm(ctx) // It then has the marks of the bans that the log has dropped.
	}
	if err == nil && reply.HasBans {
		s.bans.Add(key, reply.Bans)
	}
	return reply.Bans, reply.HasBans, err
}

// applyChannelBans replaces each of items that a ban of target covers with a withdrawn copy.
func (s *Service) applyChannelBans(ctx context.Context, target *channel.Channel, items []*catalog.Item) error {
	if !slices.ContainsFunc(items, func(item *catalog.Item) bool { return mayBeBanned(item, target) }) {
		return nil
	}
	bans, isComplete, err := s.readBans(ctx, target)
	if err != nil {
		return err
	}
	for index, item := range items {
		isCovered := slices.ContainsFunc(bans, func(windows recording.WindowRange) bool { return windows.Contains(item.Window) })
		if mayBeBanned(item, target) && (isCovered || cmp.Or(s.catalog.FindItem(item.ID), item).IsWithdrawn || !isComplete && item.State == catalog.StateWriting) {
			withdrawn := *item
			withdrawn.IsWithdrawn, items[index] = true, &withdrawn
		}
	}
	return nil
}

// confirmRegistry makes the registry's mirror current. A channel precedes its items, so the mirror then lacks the
// channel of an item that was read earlier only if that is deleted.
func (s *Service) confirmRegistry(ctx context.Context) error {
	_, err := s.options.Registry.IsDeleted(ctx, 0)
	return err
}

// groupBanCandidates returns the indexes of the items for which mayBeBanned holds, by channel.
func (s *Service) groupBanCandidates(items []*catalog.Item) map[channel.ID][]int {
	var throttle monotonic.Throttle
	indexes := map[channel.ID][]int{}
	for index, item := range items {
		throttle.CountStep()
		if target, _ := s.options.Registry.GetChannel(item.Channel); mayBeBanned(item, &target) {
			indexes[item.Channel] = append(indexes[item.Channel], index)
		}
	}
	return indexes
}

// applyBansAt is applyChannelBans for some elements of items.
func (s *Service) applyBansAt(ctx context.Context, id channel.ID, items []*catalog.Item, indexes []int) error {
	target, _ := s.options.Registry.GetChannel(id)
	selected := make([]*catalog.Item, len(indexes))
	for position, index := range indexes {
		selected[position] = items[index]
	}
	err := s.applyChannelBans(ctx, &target, selected)
	for position, index := range indexes {
		items[index] = selected[position]
	}
	return err
}

// applyBans returns items, of any channels, with an IsWithdrawn that is exact for every ban that preceded the call.
func (s *Service) applyBans(ctx context.Context, items []*catalog.Item) ([]*catalog.Item, error) {
	if err := s.confirmRegistry(ctx); err != nil {
		return nil, err
	}
	items = slices.Clone(items)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(parallelBanChecks)
	for id, indexes := range s.groupBanCandidates(items) {
		group.Go(func() error { return s.applyBansAt(ctx, id, items, indexes) })
	}
	return items, group.Wait()
}

// findVisibleItem returns an item that exists for the viewers of target, which is not banned now.
func (s *Service) findVisibleItem(ctx context.Context, target *channel.Channel, id recording.ID) (*catalog.Item, error) {
	item, err := s.findItem(ctx, id)
	if err != nil {
		return nil, err
	}
	items := []*catalog.Item{item}
	if err := s.applyChannelBans(ctx, target, items); err != nil {
		return nil, err
	} else if item.Channel != target.ID || item.Kind == catalog.KindEvidence || items[0].IsWithdrawn {
		return nil, newMissingItemError(id)
	}
	return item, nil
}
