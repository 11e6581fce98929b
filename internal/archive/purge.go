package archive

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pocket-arena/sparecast/internal/archive/catalog"
	"github.com/pocket-arena/sparecast/internal/archive/recording"
	"github.com/pocket-arena/sparecast/internal/cluster"
	"github.com/pocket-arena/sparecast/internal/cluster/wallclock"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
)

const (
	// PurgeDelay is how long the files of a deleted item stay.
	PurgeDelay = 24 * time.Hour
	// purgeTimeout bounds one attempt at one item. The next continues with the remaining files.
	purgeTimeout   = 10 * timing.Housekeeping
	parallelPurges = 8
	// maxPurgeFailures ends a pass, so an archive that refuses every deletion gets few requests.
	maxPurgeFailures     = 8 * parallelPurges
	maxRecordingDuration = recording.MaxLength * media.MaxSegmentDuration
)

func (s *Service) markDeleted(ctx context.Context, ids ...recording.ID) error {
	now := s.options.Clock.Read(ctx).Latest
	return s.catalog.EditItems(ctx, catalog.NewItemEdit(func(item *catalog.Item) bool {
		isChanged := item.DeletedAt == 0
		item.DeletedAt = now
		return isChanged
	}), ids...)
}

// runPurges deletes what has expired, on the controller. Two controllers would only repeat each other.
func (s *Service) runPurges(ctx context.Context) {
	monotonic.Repeat(ctx, timing.Housekeeping, func() {
		view, _ := s.options.Membership.GetView()
		var err error
		if controller, _ := view.FindController(); controller.ID == view.Self {
			err = s.purgeItems(ctx, s.options.Clock.Read(ctx))
		}
		if s.storage.recordPurge(err); err != nil && ctx.Err() == nil {
			s.options.Logger.Warn("purging the archive failed; retrying later", "error", err)
		}
	})
}

func (s *Service) purgeItems(ctx context.Context, now wallclock.Reading) error {
	// A restore writes the state before its items, so they are read in the opposite order.
	items := s.catalog.ListAll()
	var state catalog.PurgeState
	var policyErr error
	if now.IsConfirmed {
		state, policyErr = s.updatePurgeState(ctx, items, now)
	}
	isDue := func(item *catalog.Item) bool {
		// Only evidence can do without an archive. Otherwise a purge would drop the item and leave its files.
		return now.IsConfirmed && policyErr == nil && (s.options.Bucket != nil || item.Kind == catalog.KindEvidence) &&
			!isHeld(item, state, now.Earliest) && s.isDue(item, state.Retention, now.Earliest)
	}
	isRegistryCurrent := len(items) > 0 && s.confirmRegistry(ctx) == nil // An error leaves the deleted channels for the next pass.
	var throttle monotonic.Throttle
	var orphans, due []recording.ID
	for _, item := range items {
		throttle.CountStep()
		if _, channelExists := s.options.Registry.GetChannel(item.Channel); item.DeletedAt == 0 && !channelExists && isRegistryCurrent {
			orphans = append(orphans, item.ID)
		} else if isDue(item) {
			due = append(due, item.ID)
		}
	}
	if len(due) > 0 {
		if policyErr = s.storage.verifyArchive(ctx); policyErr != nil {
			due = nil
		}
	}
	if len(orphans)+len(due) == 0 {
		return policyErr
	}
	err := errors.Join(policyErr, s.markDeleted(ctx, orphans...), s.catalog.EditItems(ctx, catalog.NewItemEdit(func(item *catalog.Item) bool {
		isChanged := item.State != catalog.StatePurging && isDue(item)
		item.State = catalog.StatePurging
		return isChanged
	}), due...), s.catalog.Confirm(ctx))
	return errors.Join(err, s.purgeMarkedItems(ctx, due))
}

// purgeMarkedItems continues after an error, since one item may be locked. Those that have failed before come last, in
// random order. It returns the first error.
func (s *Service) purgeMarkedItems(ctx context.Context, ids []recording.ID) error {
	var untried, failed []recording.ID
	for _, id := range ids {
		if _, hasFailed := s.failedPurgeIDs.Load(id); hasFailed {
			failed = append(failed, id)
		} else {
			untried = append(untried, id)
		}
	}
	rand.Shuffle(len(failed), func(a, b int) { failed[a], failed[b] = failed[b], failed[a] })
	var group errgroup.Group
	var failureCount atomic.Int64
	group.SetLimit(parallelPurges)
	for _, id := range append(untried, failed...) {
		if item := s.catalog.FindItem(id); item != nil && item.State == catalog.StatePurging && ctx.Err() == nil && failureCount.Load() < maxPurgeFailures {
			group.Go(func() error {
				err := s.purgeItem(ctx, item)
				if s.failedPurgeIDs.Delete(id); err != nil {
					s.failedPurgeIDs.Store(id, nil)
					failureCount.Add(1)
				}
				return err
			})
		}
	}
	return group.Wait()
}

// isDue reports whether an item's files are to be deleted at now.
func (s *Service) isDue(item *catalog.Item, retention time.Duration, now int64) bool {
	age := time.Duration(now - item.WrittenAt)
	switch {
	case item.State == catalog.StatePurging:
		return true
	case item.State == catalog.StateWriting && item.Kind == catalog.KindRecording && s.options.Registry.IsLive(item.Channel):
		return false // It would get further files.
	case item.DeletedAt != 0:
		return time.Duration(now-item.DeletedAt) >= PurgeDelay
	case !item.IsListed(): // Its writer has failed.
		return age >= PurgeDelay
	case item.State == catalog.StateWriting: // It is about to be ready, unless a recovery of the metadata has dropped its log.
		age -= maxRecordingDuration
	}
	return retention > 0 && age >= retention
}

func (s *Service) purgeItem(ctx context.Context, item *catalog.Item) error {
	ctx, cancel := context.WithTimeout(ctx, purgeTimeout)
	defer cancel()
	if _, isEmptied := s.emptiedIDs.Load(item.ID); !isEmptied && s.options.Bucket != nil {
		if err := s.options.Bucket.DeleteDirectory(ctx, item.GetDirectory()); err != nil {
			return err
		} else if err := s.storage.confirmMarker(ctx); err != nil { // The deletion also succeeds beneath a mount point.
			return err
		}
	}
	// A server deletes its spooled files only if it has seen that their item is being purged.
	if view, _ := s.options.Membership.GetView(); slices.ContainsFunc(view.Servers, func(server cluster.Server) bool { return !server.IsLive() && server.ID != view.Self }) {
		s.emptiedIDs.Store(item.ID, nil)
		return nil
	}
	s.emptiedIDs.Delete(item.ID)
	s.metrics.purged.Inc()
	return s.catalog.EditItems(ctx, func(recording.ID, *catalog.Item) *catalog.Item { return nil }, item.ID)
}
