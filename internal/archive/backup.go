package archive

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/pocket-arena/sparecast/internal/archive/catalog"
	"github.com/pocket-arena/sparecast/internal/archive/recording"
	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
)

// Backup is the catalog. The items' files stay in the archive.
type Backup struct {
	// Recordings are the ready items of the channels that exist, oldest first.
	Recordings []*catalog.Item `json:"recordings,omitempty"`
	// Deleted items await their purge. A restore keeps them hidden, and purges them.
	Deleted []ItemRef `json:"deleted_recordings,omitempty"`
	// Unfinished recordings have their index in a shard's log, so a restore only reports them.
	Unfinished []ItemRef `json:"unfinished_recordings,omitempty"`
	// UnverifiedBans names the channels whose owner did not answer. Those of their items that a ban may cover have IsBanUnverified.
	UnverifiedBans []string `json:"unverified_bans,omitempty"`
}

// ItemRef names the directory of an item's files.
type ItemRef struct {
	ID          recording.ID `json:"id"`
	ChannelName string       `json:"channel"`
	// Evidence is the item, if only its channel was deleted. Admins can read it until its purge.
	Evidence *catalog.Item `json:"evidence,omitempty"`
	// IsOriginal says that the cluster that created the item has deleted it, and not a restored copy.
	IsOriginal bool `json:"original,omitempty"`
}

// applyReadableBans is applyBans in place, except that a failed shard only marks the items of its channels, whose names it returns.
// The remedy for such a shard is a backup.
func (s *Service) applyReadableBans(ctx context.Context, items []*catalog.Item) (failedNames []string) {
	indexesByChannel := s.groupBanCandidates(items)
	ctx, cancel := context.WithTimeout(ctx, 2*timing.Session)
	defer cancel()
	var mutex sync.Mutex
	var group errgroup.Group
	group.SetLimit(parallelBanChecks)
	for id, indexes := range indexesByChannel {
		group.Go(func() error {
			if s.applyBansAt(ctx, id, items, indexes) == nil {
				return nil
			}
			for _, index := range indexes {
				items[index] = new(*items[index])
				items[index].IsBanUnverified = true
			}
			target, _ := s.options.Registry.GetChannel(id)
			mutex.Lock()
			defer mutex.Unlock()
			failedNames = append(failedNames, target.Name)
			return nil
		})
	}
	_ = group.Wait() // No function fails.
	slices.Sort(failedNames)
	return failedNames
}

// sortByCursor compares copies of the keys, because each visit of one of millions of items misses the processor's cache.
func sortByCursor(items []*catalog.Item) {
	type entry struct {
		catalog.Cursor
		item *catalog.Item
	}
	var throttle monotonic.Throttle
	entries := make([]entry, len(items))
	for index, item := range items {
		throttle.CountStep()
		entries[index] = entry{item.GetCursor(), item}
	}
	slices.SortFunc(entries, func(a, b entry) int {
		throttle.CountStep()
		return cmp.Or(cmp.Compare(a.Order, b.Order), cmp.Compare(a.FirstSequence, b.FirstSequence), cmp.Compare(a.ID, b.ID))
	})
	for index := range entries {
		items[index] = entries[index].item
	}
}

// CreateBackup returns the current catalog, whose items are immutable.
func (s *Service) CreateBackup(ctx context.Context) (backup Backup, _ error) {
	if err := s.catalog.Confirm(ctx); err != nil {
		return backup, err
	}
	items := s.catalog.ListAll()
	if err := s.confirmRegistry(ctx); err != nil {
		return backup, err
	}
	backup.UnverifiedBans = s.applyReadableBans(ctx, items)
	sortByCursor(items)
	var throttle monotonic.Throttle
	for _, item := range items {
		throttle.CountStep()
		_, channelExists := s.options.Registry.GetChannel(item.Channel)
		isDeleted := !channelExists
		switch ref := (ItemRef{ID: item.ID, ChannelName: item.ChannelName}); {
		case isDeleted || item.DeletedAt != 0: // Not an expired recording, whose clips outlast it.
			if isDeleted && isListedForAdmins(item, true) {
				ref.Evidence = item
			}
			ref.IsOriginal = !item.IsInherited()
			backup.Deleted = append(backup.Deleted, ref)
		case item.State == catalog.StateReady:
			backup.Recordings = append(backup.Recordings, s.describeAccess(item))
		case item.IsListed():
			backup.Unfinished = append(backup.Unfinished, ref)
		}
	}
	return backup, nil
}

func hasValidMedia(item *catalog.Item) bool {
	isInvalidPage := func(page recording.PageRef) bool {
		return page.Count < 1 || page.Count > 2*recording.MaxLength || page.Duration <= 0
	}
	return item.FirstSequence >= 0 && item.WrittenAt > 0 && len(item.Pages) > 0 && !slices.ContainsFunc(item.Pages, isInvalidPage) &&
		recording.SumPages(item.Pages).Count <= 2*recording.MaxLength
}

// Validate checks the result of CreateBackup.
func (b Backup) Validate() error {
	isSeen := map[recording.ID]bool{0: true}
	for index, item := range b.Recordings {
		switch {
		case item == nil || isSeen[item.ID] || channel.ValidateName("channel", item.ChannelName) != nil:
			return fmt.Errorf("%w: recordings[%d] needs a unique id and a valid channel", ErrInvalidArgument, index)
		case !slices.Contains([]catalog.Kind{catalog.KindRecording, catalog.KindClip, catalog.KindEvidence}, item.Kind):
			return fmt.Errorf("%w: recordings[%d].kind is %.40q, expected recording, clip or evidence", ErrInvalidArgument, index, item.Kind)
		case !hasValidMedia(item):
			return fmt.Errorf("%w: recordings[%d] has an invalid first_sequence, written_at_ns or pages", ErrInvalidArgument, index)
		}
		isSeen[item.ID] = true
	}
	for field, refs := range map[string][]ItemRef{"deleted_recordings": b.Deleted, "unfinished_recordings": b.Unfinished} {
		for index, ref := range refs {
			if isSeen[ref.ID] || channel.ValidateName("channel", ref.ChannelName) != nil {
				return fmt.Errorf("%w: %s[%d] needs a unique id and a valid channel", ErrInvalidArgument, field, index)
			}
			if item := ref.Evidence; item != nil && (item.ID != ref.ID || item.ChannelName != ref.ChannelName || item.Kind != catalog.KindEvidence || !hasValidMedia(item)) {
				return fmt.Errorf("%w: %s[%d].evidence is not valid evidence with that id and channel", ErrInvalidArgument, field, index)
			}
			isSeen[ref.ID] = true
		}
	}
	return nil
}
