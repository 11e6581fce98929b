package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pocket-arena/sparecast/internal/archive/catalog"
	"github.com/pocket-arena/sparecast/internal/archive/recording"
	"github.com/pocket-arena/sparecast/internal/channel"
)

const (
	parallelRestoreChecks = 64
	checkAttemptCount     = 3
	// restoreChunkSize items are committed before the next are checked, so a repeated restore continues.
	restoreChunkSize = 1000
)

// RestoreOptions say where a backup's items belong.
type RestoreOptions struct {
	// ChannelIDs has the channels that may get items, by name.
	ChannelIDs map[string]channel.ID
	// CreatedAt is that of the backup, or zero for a list to import.
	CreatedAt time.Time
	// RevivesDeleted also adds the items that a newer, restored backup lacks.
	RevivesDeleted bool
}

// RestoreResult counts Backup.Recordings.
type RestoreResult struct {
	Created, Unchanged int
	// Merged items existed, and the backup has completed them or hidden them from some viewers.
	Merged int
	// The other items are skipped.
	Deleted, WithoutChannel, WithoutFiles, Superseded, InProgress, Unverified int
	// Unfinished counts the entries of Backup.Unfinished that the catalog lacks.
	Unfinished int
}

// findFiles reports for each item whether the bucket or the spool has its first page. After an error, the other results still hold.
func (s *Service) findFiles(ctx context.Context, items []*catalog.Item) (isFound []bool, _ error) {
	isFound = make([]bool, len(items))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(parallelRestoreChecks)
	for index, item := range items {
		storedPage := slices.IndexFunc(item.Pages, func(page recording.PageRef) bool { return page.Checksum != 0 })
		if storedPage < 0 {
			continue
		}
		group.Go(func() (err error) {
			for range checkAttemptCount {
				err = s.storage.checkFile(ctx, formatPageKey(item, item.Pages[storedPage].Checksum))
				if isFound[index] = err == nil; err == nil || errors.Is(err, ErrNotFound) {
					return nil
				}
			}
			return err
		})
	}
	return isFound, group.Wait()
}

// CheckBackup returns ErrConflict if archive.url seems to name another archive than that of the backup's items. It changes nothing.
func (s *Service) CheckBackup(ctx context.Context, backup Backup) error {
	if s.options.Bucket == nil || len(backup.Recordings) == 0 {
		return nil
	}
	if err := s.catalog.Confirm(ctx); err != nil {
		return err
	}
	// Evidence may be from a cluster without an archive.
	items := slices.DeleteFunc(slices.Clone(backup.Recordings), func(item *catalog.Item) bool { return item.Kind == catalog.KindEvidence })
	if len(items) == 0 || slices.ContainsFunc(items, func(item *catalog.Item) bool { return s.catalog.FindItem(item.ID) != nil }) {
		return nil
	}
	slices.SortFunc(items, func(a, b *catalog.Item) int { return cmp.Compare(b.WrittenAt, a.WrittenAt) })
	items = items[:min(len(items), parallelRestoreChecks)]
	isFound, err := s.findFiles(ctx, items)
	switch {
	case slices.Contains(isFound, true):
		return nil
	case err != nil:
		return fmt.Errorf("the archive cannot be read: %w", err)
	}
	return fmt.Errorf("%w: the archive lacks the backup's newest %d recordings and clips, such as %s/; correct archive.url, or pass on_conflict=skip if they were purged",
		ErrConflict, len(items), items[0].GetDirectory())
}

// computeInheritedOrder depends only on the item, so that any batches of any backups give the same order.
func computeInheritedOrder(item *catalog.Item) int64 {
	instant := item.WrittenAt
	if item.Kind == catalog.KindRecording {
		instant = item.Date
	}
	return math.MinInt64 + max(0, instant)
}

// holdInheritedItems precedes each write of a restore that could lead to a purge.
func (s *Service) holdInheritedItems(ctx context.Context) error {
	if s.options.Format.GetVersion() < catalog.PurgeStateVersion { // That format also drops fields of the items.
		return fmt.Errorf("%w: restored recordings need format version %d, because an earlier release would purge them; upgrade every server first",
			ErrConflict, catalog.PurgeStateVersion)
	}
	_, err := s.catalog.EditPurgeState(ctx, func(state *catalog.PurgeState) { state.AwaitsReplacement = true })
	return err
}

// RestoreBackup adds the items of a valid backup that the catalog lacks and the archive still has. What the
// backup or the catalog has hidden ends up hidden. After an error, the result counts what is stored.
func (s *Service) RestoreBackup(ctx context.Context, backup Backup, options RestoreOptions) (result RestoreResult, _ error) {
	if err := s.catalog.Confirm(ctx); err != nil {
		return result, err
	}
	deletionErr := s.restoreDeletions(ctx, backup.Deleted) // An unreachable archive must not prevent what hides existing items.
	for _, ref := range backup.Unfinished {
		if s.catalog.FindItem(ref.ID) == nil {
			result.Unfinished++
		}
	}
	isSuperseded := false
	if !options.CreatedAt.IsZero() {
		createdAt := options.CreatedAt.UnixNano()
		state, err := s.catalog.EditPurgeState(ctx, func(state *catalog.PurgeState) { state.NewestBackupAt = max(state.NewestBackupAt, createdAt) })
		if err != nil {
			return result, err
		}
		isSuperseded = createdAt < state.NewestBackupAt && !options.RevivesDeleted
	}
	var missing, merged []*catalog.Item
	for _, item := range backup.Recordings {
		item.Channel, item.State, item.Order, item.Window = options.ChannelIDs[item.ChannelName], catalog.StateReady, computeInheritedOrder(item), -1
		target, _ := s.options.Registry.GetChannel(item.Channel)
		item.FirstRevision = target.SignedMedia.GetEndRevision() // The channel's earlier periods are no part of the item.
		if item.IsSigned && item.Channel != 0 && !target.IsSigned() && s.options.Format.GetVersion() < catalog.AccessVersion {
			return result, fmt.Errorf("%w: signed recording %s of a public channel needs format version %d; upgrade every server first", ErrConflict, item.ID, catalog.AccessVersion)
		}
		switch existing := s.catalog.FindItem(item.ID); {
		case existing != nil && !existing.IsListed():
			result.Deleted++
		case existing != nil && mergeItems(existing, item) != existing: // Also if the channel has another key by now.
			merged = append(merged, item)
		case item.Channel == 0 || existing != nil && existing.Channel != item.Channel:
			result.WithoutChannel++
		case existing != nil && existing.State == catalog.StateWriting:
			result.InProgress++
		case existing != nil:
			result.Unchanged++
		case item.IsBanUnverified && !item.IsWithdrawn: // A withdrawal could not be undone.
			result.Unverified++
		case isSuperseded:
			result.Superseded++
		default:
			missing = append(missing, item)
		}
	}
	if err := cmp.Or(s.storeRestoredItems(ctx, merged, false), s.hideClips(ctx, options.ChannelIDs), deletionErr); err != nil {
		return result, err
	}
	result.Merged = len(merged)
	for chunk := range slices.Chunk(missing, restoreChunkSize) {
		isFound, checkErr := s.findFiles(ctx, chunk)
		var found []*catalog.Item
		for index, item := range chunk {
			if isFound[index] {
				s.inheritHiding(item)
				found = append(found, item)
			}
		}
		if err := cmp.Or(s.storeRestoredItems(ctx, found, true), checkErr); err != nil {
			return result, err
		}
		result.Created, result.WithoutFiles = result.Created+len(found), result.WithoutFiles+len(chunk)-len(found)
	}
	return result, nil
}

// inheritHiding hides a clip if the catalog has its recording as withdrawn or deleted, and reports whether that has changed it.
// The cluster's own clips are only withdrawn, because the recording may have been deleted in a copy.
func (s *Service) inheritHiding(clip *catalog.Item) (isChanged bool) {
	switch parent := s.catalog.FindItem(clip.Parent); {
	case parent == nil || clip.DeletedAt != 0:
	case parent.DeletedAt != 0 && clip.IsInherited():
		isChanged, clip.DeletedAt = true, parent.DeletedAt
	case parent.DeletedAt != 0 || parent.IsWithdrawn:
		isChanged, clip.IsWithdrawn = !clip.IsWithdrawn, true
	}
	return isChanged
}

// hideClips applies inheritHiding to the channels' clips, which the backup that has hidden a recording may lack.
func (s *Service) hideClips(ctx context.Context, channelIDs map[string]channel.ID) error {
	if err := s.catalog.Confirm(ctx); err != nil {
		return err
	}
	var ids []recording.ID
	for _, channelID := range channelIDs {
		for _, clip := range s.catalog.ListItems(channelID, catalog.KindClip, nil, math.MaxInt, func(clip *catalog.Item) bool { return clip.Parent != 0 }) {
			if s.inheritHiding(new(*clip)) {
				ids = append(ids, clip.ID)
			}
		}
	}
	return s.catalog.EditItems(ctx, catalog.NewItemEdit(s.inheritHiding), ids...)
}

// mergeItems returns current if saved neither hides it from further viewers nor has further segments, and otherwise a changed copy.
func mergeItems(current, saved *catalog.Item) *catalog.Item {
	merged := *current
	merged.IsWithdrawn = current.IsWithdrawn || saved.IsWithdrawn
	merged.IsSigned = current.IsSigned || saved.IsSigned && current.IsInherited() // The channel's periods cover the cluster's own items.
	// A recovery of the metadata ends a recording where the recovered log does. The later files still exist.
	if current.Kind == catalog.KindRecording && current.State == catalog.StateReady && current.FirstSequence == saved.FirstSequence &&
		recording.SumPages(saved.Pages).Count > recording.SumPages(current.Pages).Count {
		merged.Pages = saved.Pages
	} else if merged.IsWithdrawn == current.IsWithdrawn && merged.IsSigned == current.IsSigned {
		return current
	}
	return &merged
}

func (s *Service) storeRestoredItems(ctx context.Context, items []*catalog.Item, createsItems bool) error {
	if createsItems && len(items) > 0 {
		if err := s.holdInheritedItems(ctx); err != nil {
			return err
		}
	}
	saved, ids := make(map[recording.ID]*catalog.Item, len(items)), make([]recording.ID, len(items))
	for index, item := range items {
		saved[item.ID], ids[index] = item, item.ID
	}
	return s.catalog.EditItems(ctx, func(id recording.ID, current *catalog.Item) *catalog.Item {
		if current != nil {
			return mergeItems(current, saved[id])
		} else if createsItems {
			return saved[id]
		}
		return nil
	}, ids...)
}

// restoreDeletions stores the deleted items that still have files, so that they are purged and no older backup revives them.
// It deletes one of the cluster's own items only if the cluster itself had done so, before a recovery lost that commit.
func (s *Service) restoreDeletions(ctx context.Context, refs []ItemRef) error {
	isAffected := func(item *catalog.Item, ref ItemRef) bool {
		return item == nil || (item.IsInherited() || ref.IsOriginal) && (item.IsListed() || ref.Evidence == nil && isListedForAdmins(item, true))
	}
	var names []string
	for _, ref := range refs {
		if s.catalog.FindItem(ref.ID) == nil && s.options.Bucket != nil {
			names = append(names, ref.ChannelName)
		}
	}
	slices.Sort(names)
	directories, listErr := s.listChannelOrphans(ctx, slices.Compact(names))
	slices.Sort(directories)
	saved := map[recording.ID]ItemRef{}
	for _, ref := range refs {
		_, hasFiles := slices.BinarySearch(directories, ref.ChannelName+"/"+ref.ID.String())
		if item := s.catalog.FindItem(ref.ID); (item != nil || hasFiles) && isAffected(item, ref) {
			saved[ref.ID] = ref
		}
	}
	if len(saved) == 0 {
		return listErr
	} else if err := s.holdInheritedItems(ctx); err != nil {
		return err
	}
	now := s.options.Clock.Read(ctx).Latest
	err := s.catalog.EditItems(ctx, func(id recording.ID, current *catalog.Item) *catalog.Item {
		ref := saved[id]
		if !isAffected(current, ref) {
			return current
		}
		deleted := *cmp.Or(current, ref.Evidence, &catalog.Item{ID: id, Kind: catalog.KindEvidence, ChannelName: ref.ChannelName, WrittenAt: now})
		if current == nil {
			deleted.State, deleted.Order, deleted.Window = catalog.StateReady, -1, -1
		}
		if deleted.DeletedAt, deleted.IsDeletedByRequest = now, ref.Evidence == nil; ref.Evidence != nil {
			deleted.Channel = 0 // No channel has this ID.
		}
		return &deleted
	}, slices.Collect(maps.Keys(saved))...)
	return cmp.Or(err, listErr)
}
