package archive

// A clip's files precede its completion, and may take space in the spool that recordings need. A clip that is deleted
// before it is ready is never listed, so the spool drops its files at once. Its writer deletes it after a failure. If
// that has crashed, it no longer rewrites the item, and a server with copies deletes it.

import (
	"context"
	"sync"
	"time"

	"github.com/pocket-arena/sparecast/internal/archive/catalog"
	"github.com/pocket-arena/sparecast/internal/archive/recording"
	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
)

const (
	clipRenewalInterval = timing.Session / 2
	clipLeaseTimeout    = 4 * clipRenewalInterval
	// legacyClipTimeout applies beside servers of release 0.4, which renew nothing, and cannot answer a request after it.
	legacyClipTimeout = 5 * timing.Housekeeping
)

func isIncompleteClip(item *catalog.Item) bool {
	return item.Kind == catalog.KindClip && item.State == catalog.StateWriting
}

// renewClipLease rewrites an incomplete clip periodically, until stop.
func (s *Service) renewClipLease(ctx context.Context, id recording.ID) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var group sync.WaitGroup
	group.Go(func() {
		for monotonic.Sleep(ctx, clipRenewalInterval) {
			attemptCtx, cancelAttempt := context.WithTimeout(ctx, timing.Failover)
			_ = s.catalog.EditItems(attemptCtx, catalog.NewItemEdit(isIncompleteClip), id) // An expired lease only fails the request.
			cancelAttempt()
		}
	})
	return func() {
		cancel()
		group.Wait()
	}
}

// abortClips deletes those of ids that are not ready. It also works after ctx has ended.
func (s *Service) abortClips(ctx context.Context, ids ...recording.ID) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), timing.Failure)
	defer cancel()
	if err := s.catalog.EditItems(ctx, catalog.NewItemEdit(func(item *catalog.Item) (isChanged bool) {
		isChanged, item.DeletedAt = isIncompleteClip(item) && item.DeletedAt == 0, item.WrittenAt
		return isChanged
	}), ids...); err != nil {
		s.options.Logger.Debug("deleting incomplete clips failed; retrying after their leases", "error", err)
	}
}

// clipLease is the revision of an incomplete clip, and the monotonic.Now at which this process first saw that.
type clipLease struct {
	revision int64
	seenAt   time.Duration
}

// expireClipLeases takes the incomplete clips with local copies, and deletes those whose writer is silent.
func (s *spoolSweep) expireClipLeases(ctx context.Context, clips map[recording.ID]*catalog.Item) {
	timeout := clipLeaseTimeout
	if s.options.Format.GetVersion() < recording.HistoryVersion {
		timeout = legacyClipTimeout
	}
	leases, now := make(map[recording.ID]clipLease, len(clips)), monotonic.Now()
	var expired []recording.ID
	for id, clip := range clips {
		lease := s.clipLeases[id]
		if lease.revision != clip.Revision {
			lease = clipLease{clip.Revision, now}
		}
		if leases[id] = lease; now-lease.seenAt >= timeout {
			expired = append(expired, id)
		}
	}
	s.clipLeases = leases
	s.abortClips(ctx, expired...)
}
