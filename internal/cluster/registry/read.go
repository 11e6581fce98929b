package registry

import (
	"context"
	"time"

	"github.com/pocket-arena/sparecast/internal/platform/timing"
)

const (
	readTimeout = timing.Failover
	// minBarrierInterval bounds the load that wrong names and keys can put on the store.
	minBarrierInterval = 5 * time.Millisecond
)

// barrier is one linearizable read of the head, shared by the callers that arrived before it started.
type barrier struct {
	done         chan struct{}
	headRevision int64
	err          error
}

func (r *Registry) joinBarrier() *barrier {
	r.barrierMutex.Lock()
	defer r.barrierMutex.Unlock()
	if r.nextBarrier == nil {
		r.nextBarrier = &barrier{done: make(chan struct{})}
		r.hasBarrier <- struct{}{}
	}
	return r.nextBarrier
}

func (r *Registry) runBarriers(ctx context.Context) {
	for waitForSignal(ctx, r.hasBarrier) == nil {
		r.barrierMutex.Lock()
		current := r.nextBarrier
		r.nextBarrier = nil
		r.barrierMutex.Unlock()
		start := time.Now()
		head, _, err := r.options.Store.Get(ctx, headKey)
		current.headRevision, current.err = head.Revision, err
		close(current.done)
		time.Sleep(minBarrierInterval - time.Since(start))
	}
}

// readCurrent calls read on a state that includes every write that completed before the call.
func readCurrent[T any](ctx context.Context, r *Registry, read func() (T, error)) (result T, err error) {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	if err := r.WaitUntilLoaded(ctx); err != nil {
		return result, err
	}
	return readAfterBarrier(ctx, r, read)
}

// readAfterBarrier is readCurrent without its timeout, and also before the configured tokens are stored.
func readAfterBarrier[T any](ctx context.Context, r *Registry, read func() (T, error)) (result T, err error) {
	start, shared := time.Now(), r.joinBarrier()
	if err := waitForSignal(ctx, shared.done); err != nil {
		return result, err
	}
	if shared.err != nil {
		return result, shared.err
	}
	if err := r.confirmHead(ctx, shared.headRevision, start); err != nil {
		return result, err
	}
	r.mirror.mutex.RLock()
	defer r.mirror.mutex.RUnlock()
	if caller := getCaller(ctx); caller != "" && !r.mirror.isValidFor(r.mirror.tokens.get(caller), RoleAdmin) {
		return result, ErrInvalidToken
	}
	return read()
}

// readOptimistically returns a success from the mirror as it is, and confirms an error with readCurrent.
func readOptimistically[T any](ctx context.Context, r *Registry, read func() (T, error)) (T, error) {
	if result, err := read(); err == nil {
		return result, nil
	}
	return readCurrent(ctx, r, read)
}

// readRecent is readOptimistically, except that the result includes every write that completed
// maxStaleness before the call, also on a server that is cut off or has just been paused. It starts no
// read for that: one that is in progress ends sooner, and the wait delays the listing of a segment.
func readRecent[T any](ctx context.Context, r *Registry, read func() (T, error)) (result T, err error) {
	if err := r.waitForConfirmation(ctx, time.Now().Add(-maxStaleness)); err != nil {
		return result, err
	}
	return readOptimistically(ctx, r, read)
}
