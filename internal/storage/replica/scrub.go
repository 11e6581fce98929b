package replica

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/pocket-arena/sparecast/internal/platform/buffer"
	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
	"github.com/pocket-arena/sparecast/internal/platform/notify"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
	"github.com/pocket-arena/sparecast/internal/storage/object"
	"github.com/pocket-arena/sparecast/internal/storage/store"
)

const (
	// routineScrubDivisor divides the repair rate into the rate of a routine pass.
	routineScrubDivisor = 16
	// scrubInterval is the least time between the starts of two routine passes.
	scrubInterval = timing.Session / 2
)

// scrubber reads the local copies back from disk, newest first, and has repair replace the damaged ones.
//
// A routine pass is slow, and changes no status. A disk that this process has not written, or on
// which a copy was damaged, needs an urgent pass: all its copies count as unverified until that pass
// has read them, at the repair rate.
type scrubber struct {
	replica         *Replica
	unverifiedCount atomic.Int64
	// urgentPassCount is the number of urgent passes that were requested and have not begun.
	urgentPassCount atomic.Int64
	urgentPassDue   chan struct{}
}

func newScrubber(r *Replica) *scrubber {
	s := &scrubber{replica: r, urgentPassDue: make(chan struct{}, 1)}
	s.requestUrgentPass()
	return s
}

func (s *scrubber) requestUrgentPass() {
	s.urgentPassCount.Add(1)
	notify.Send(s.urgentPassDue)
}

// countUnverified returns how many of objectCount stored copies wait for an urgent pass.
func (s *scrubber) countUnverified(objectCount int) int {
	if s.urgentPassCount.Load() > 0 {
		return objectCount
	}
	return int(s.unverifiedCount.Load())
}

func (s *scrubber) run() {
	ctx, repairRate := s.replica.ctx, rate.Limit(s.replica.options.RepairBytesPerSecond)
	urgent, routine := rate.NewLimiter(repairRate, repairBurst), rate.NewLimiter(repairRate/routineScrubDivisor, repairBurst)
	for {
		routinePassDue := time.After(scrubInterval)
		if s.urgentPassCount.Load() > 0 {
			s.runUrgentPass(ctx, urgent)
		} else {
			s.runRoutinePass(ctx, routine)
		}
		select {
		case <-ctx.Done():
			return
		case <-s.urgentPassDue:
		case <-routinePassDue:
		}
	}
}

func (s *scrubber) runRoutinePass(ctx context.Context, limiter *rate.Limiter) {
	for _, extent := range s.replica.store.ListExtents() {
		if s.urgentPassCount.Load() > 0 || ctx.Err() != nil {
			return
		}
		if err := s.scrubExtent(ctx, limiter, extent); err != nil && !errors.Is(err, buffer.ErrExhausted) {
			s.requestUrgentPass()
		}
	}
}

// runUrgentPass returns once every copy has been verified, been dropped or expired.
func (s *scrubber) runUrgentPass(ctx context.Context, limiter *rate.Limiter) {
	requestCount, extents := s.urgentPassCount.Load(), s.replica.store.ListExtents()
	for _, extent := range extents {
		s.unverifiedCount.Add(int64(extent.CountObjects()))
	}
	s.urgentPassCount.Add(-requestCount)
	for len(extents) > 0 && ctx.Err() == nil {
		var remaining []store.Extent
		for _, extent := range extents {
			if err := s.scrubExtent(ctx, limiter, extent); err == nil || errors.Is(err, store.ErrCorrupt) {
				s.unverifiedCount.Add(-int64(extent.CountObjects()))
			} else if remaining = append(remaining, extent); ctx.Err() != nil {
				return
			}
		}
		if extents = remaining; len(extents) > 0 {
			monotonic.Sleep(ctx, repairRetryInterval)
		}
	}
}

// scrubExtent returns nil if the extent is intact, and store.ErrCorrupt if its damaged copies were
// passed to repair. After any other error it is still unverified.
func (s *scrubber) scrubExtent(ctx context.Context, limiter *rate.Limiter, extent store.Extent) error {
	r := s.replica
	damaged, err := r.store.VerifyExtent(extent)
	if errors.Is(err, store.ErrExpired) {
		return nil
	} else if errors.Is(err, store.ErrUnreadable) {
		damaged, err = s.dropUnreadableCopies(ctx, extent)
	}
	for _, ref := range damaged {
		r.options.Logger.Error("dropped a corrupt copy", "channel", ref.Channel.String())
		r.repair.reportLoss(ref)
	}
	if err = errors.Join(err, waitForTokens(ctx, limiter, extent.Size)); err == nil && len(damaged) > 0 {
		return store.ErrCorrupt
	}
	return err
}

// dropUnreadableCopies drops a copy only once its content is known from elsewhere, because the disk's
// error may be temporary.
func (s *scrubber) dropUnreadableCopies(ctx context.Context, extent store.Extent) (dropped []object.Ref, err error) {
	for _, ref := range extent.ListObjects() {
		content, err := s.replica.Read(ctx, ref)
		if errors.Is(err, ErrNotFound) {
			continue
		} else if err != nil {
			return dropped, err
		}
		content.Release()
		if s.replica.store.DropCopy(extent, ref) {
			dropped = append(dropped, ref)
		}
	}
	return dropped, nil
}
