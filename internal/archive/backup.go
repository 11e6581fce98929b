package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/pocket-arena/sparecast/internal/archive/bucket"
	"github.com/pocket-arena/sparecast/internal/archive/catalog"
	"github.com/pocket-arena/sparecast/internal/archive/recording"
	"github.com/pocket-arena/sparecast/internal/channel"
)

const parallelRestoreChecks = 64

// CreateBackup returns the ready items of the channels that exist, oldest first. Their files stay in the archive.
func (s *Service) CreateBackup(ctx context.Context) ([]*catalog.Item, error) {
	if err := s.catalog.Confirm(ctx); err != nil {
		return nil, err
	}
	items := slices.DeleteFunc(s.catalog.ListAll(), func(item *catalog.Item) bool {
		_, exists := s.options.Registry.GetChannel(item.Channel)
		return !exists || item.State != catalog.StateReady || !item.IsListed()
	})
	slices.SortFunc(items, func(a, b *catalog.Item) int {
		return cmp.Or(cmp.Compare(a.Order, b.Order), cmp.Compare(a.FirstSequence, b.FirstSequence), cmp.Compare(a.ID, b.ID))
	})
	return items, nil
}

// ValidateBackup checks the result of CreateBackup.
func ValidateBackup(items []*catalog.Item) error {
	isSeen := map[recording.ID]bool{0: true}
	for index, item := range items {
		isInvalidPage := func(page recording.PageRef) bool {
			return page.Count < 1 || page.Count > 2*recording.MaxLength || page.Duration <= 0
		}
		switch {
		case item == nil || isSeen[item.ID] || channel.ValidateName("channel", item.ChannelName) != nil:
			return fmt.Errorf("%w: recordings[%d] needs a unique id and a valid channel", ErrInvalidArgument, index)
		case !slices.Contains([]catalog.Kind{catalog.KindRecording, catalog.KindClip, catalog.KindEvidence}, item.Kind):
			return fmt.Errorf("%w: recordings[%d].kind is %.40q, expected recording, clip or evidence", ErrInvalidArgument, index, item.Kind)
		case item.FirstSequence < 0 || item.WrittenAt <= 0 || len(item.Pages) == 0 || slices.ContainsFunc(item.Pages, isInvalidPage) ||
			recording.SumPages(item.Pages).Count > 2*recording.MaxLength:
			return fmt.Errorf("%w: recordings[%d] has an invalid first_sequence, written_at_ns or pages", ErrInvalidArgument, index)
		}
		isSeen[item.ID] = true
	}
	return nil
}

// RestoreBackup adds the valid items that the catalog lacks and the archive still has, to the channels of their names.
// It returns how many it has added, and how many exist already.
func (s *Service) RestoreBackup(ctx context.Context, items []*catalog.Item, channelIDs map[string]channel.ID) (createdCount, unchangedCount int, err error) {
	if err := s.catalog.Confirm(ctx); err != nil {
		return 0, 0, err
	}
	isRestorable := make([]bool, len(items))
	group, checkCtx := errgroup.WithContext(ctx)
	group.SetLimit(parallelRestoreChecks)
	for index, item := range items {
		item.Channel, item.State, item.Order, item.Window = channelIDs[item.ChannelName], catalog.StateReady, int64(index-len(items)), -1
		storedPage := slices.IndexFunc(item.Pages, func(page recording.PageRef) bool { return page.Checksum != 0 })
		if existing := s.catalog.FindItem(item.ID); existing != nil && existing.IsListed() && existing.Channel == item.Channel {
			unchangedCount++
		} else if existing == nil && item.Channel != 0 && storedPage >= 0 && s.options.Bucket != nil {
			group.Go(func() error {
				err := s.storage.checkBucket(checkCtx, formatPageKey(item, item.Pages[storedPage].Checksum))
				if isRestorable[index] = err == nil; errors.Is(err, bucket.ErrNotFound) {
					return nil
				}
				return err
			})
		}
	}
	if err := group.Wait(); err != nil {
		return 0, 0, fmt.Errorf("the channels are restored, but not their recordings; repeat the restore: %w", err)
	}
	restored := map[recording.ID]*catalog.Item{}
	var ids []recording.ID
	for index, item := range items {
		if isRestorable[index] {
			restored[item.ID], ids = item, append(ids, item.ID)
		}
	}
	edit := func(id recording.ID, current *catalog.Item) *catalog.Item { return cmp.Or(current, restored[id]) }
	return len(ids), unchangedCount, s.catalog.EditItems(ctx, edit, ids...)
}
