package registry

import (
	"context"
	"sync"
	"time"

	"github.com/pocket-arena/sparecast/internal/platform/timing"
)

const (
	// maxStaleness is how long after a ban a lookup may still return the channel. It exceeds
	// refreshInterval by more than an election.
	maxStaleness    = 2 * timing.Failure
	refreshInterval = 2 * timing.Heartbeat
)

// confirmation says that the mirror includes every write that completed before an instant.
type confirmation struct {
	instant  time.Time
	replaced chan struct{} // Closed once a later instant is confirmed.
}

// runConfirmations keeps readRecent from having to wait; a failure shows there. Its reads overlap,
// because with consecutive ones the confirmed instant's age would reach twice their latency.
func (r *Registry) runConfirmations(ctx context.Context) {
	if r.WaitUntilLoaded(ctx) != nil {
		return
	}
	var group sync.WaitGroup
	defer group.Wait()
	startConfirmation := func(ctx context.Context) { group.Go(func() { r.confirmMirror(ctx) }) }
	startConfirmation(ctx)
	runPeriodically(ctx, refreshInterval, startConfirmation)
}

func (r *Registry) confirmMirror(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	start := time.Now()
	if head, _, err := r.options.Store.Get(ctx, headKey); err == nil {
		_ = r.confirmHead(ctx, head.Revision, start)
	}
}

// confirmHead waits for the mirror to reach headRevision, whose read began no earlier than instant,
// and confirms that instant unless a later one is confirmed.
func (r *Registry) confirmHead(ctx context.Context, headRevision int64, instant time.Time) error {
	if err := r.mirror.waitForHead(ctx, headRevision); err != nil {
		return err
	}
	for latest := r.confirmed.Load(); instant.After(latest.instant); latest = r.confirmed.Load() {
		if r.confirmed.CompareAndSwap(latest, &confirmation{instant, make(chan struct{})}) {
			close(latest.replaced)
		}
	}
	return nil
}

// waitForConfirmation returns once the mirror includes every write that completed by instant.
func (r *Registry) waitForConfirmation(ctx context.Context, instant time.Time) error {
	latest := r.confirmed.Load()
	if latest.instant.After(instant) {
		return nil // Every viewer request passes here, so it needs no timer.
	}
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	for ; !latest.instant.After(instant); latest = r.confirmed.Load() {
		if err := waitForSignal(ctx, latest.replaced); err != nil {
			return err
		}
	}
	return nil
}
