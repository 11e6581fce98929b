package replica

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/platform/buffer"
	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
	"github.com/pocket-arena/sparecast/internal/storage/object"
)

const (
	readTimeout = 3 * time.Second
	// searchDelay is how long slow holders have before all other servers are asked. A search sends a
	// request per server, and finds a copy only after a repair.
	searchDelay = time.Second
	// maxSearches bounds the reads that ask servers other than the holders, as invented refs do.
	maxSearches = 64
)

// sharedFetch is one fetch and the reads that wait for it. Replica.fetchesMutex guards waiterCount
// and the closing of done.
type sharedFetch struct {
	done        chan struct{}
	waiterCount int
	content     *buffer.Buffer // Has one reference for each waiter.
	err         error
}

// Read returns the verified content of an object. The caller must not modify it, and releases it
// exactly once. Errors wrap ErrNotFound or ErrUnavailable.
func (r *Replica) Read(ctx context.Context, ref object.Ref) (*buffer.Buffer, error) {
	if ref.Size <= 0 || ref.Size > media.MaxSegmentSize || r.store.IsExpired(ref.Key) {
		return nil, ErrNotFound
	}
	if content := r.pool.FindCached(ref); content != nil {
		return content, nil
	}
	r.fetchesMutex.Lock()
	shared := r.fetches[ref]
	if shared == nil {
		shared = &sharedFetch{done: make(chan struct{})}
		r.fetches[ref] = shared
		go r.runSharedFetch(ref, shared)
	}
	shared.waiterCount++
	r.fetchesMutex.Unlock()

	select {
	case <-shared.done:
		return shared.content, shared.err
	case <-ctx.Done():
	}
	r.fetchesMutex.Lock()
	defer r.fetchesMutex.Unlock()
	if r.fetches[ref] != shared {
		return shared.content, shared.err
	}
	shared.waiterCount--
	return nil, fmt.Errorf("%w: %w", ErrUnavailable, ctx.Err())
}

func (r *Replica) runSharedFetch(ref object.Ref, shared *sharedFetch) {
	content, err := r.fetchObject(ref)
	if err == nil {
		defer content.Release()
		r.pool.AddToCache(ref, content)
	}
	r.fetchesMutex.Lock()
	defer r.fetchesMutex.Unlock()
	for index := 0; err == nil && index < shared.waiterCount; index++ {
		content.Retain()
	}
	shared.content, shared.err = content, err
	delete(r.fetches, ref)
	close(shared.done)
}

// listSources returns the servers to ask one at a time (this one if it has a copy, and the holders,
// responsive ones first), and the other live servers, which may have a repaired copy.
func (r *Replica) listSources(set *targetSet, ref object.Ref) (holders, others []*target) {
	var unresponsive []*target
	if r.store.HasObject(ref) {
		self := set.findTarget(set.view.Self)
		if self == nil {
			self = &target{health: &health{}, replica: r}
		}
		holders = append(holders, self)
	}
	for index := range set.targets {
		t := set.targets[(uint64(index)+ref.Nonce>>1)%uint64(len(set.targets))]
		suspect, _ := t.getState()
		switch isHolder := slices.Contains(ref.Holders[:], t.ID); {
		case t.client == nil:
		case isHolder && t.Live && !suspect:
			holders = append(holders, t)
		case isHolder:
			unresponsive = append(unresponsive, t)
		case t.Live:
			others = append(others, t)
		}
	}
	return append(holders, unresponsive...), others
}

type getOutcome struct {
	target  *target
	content *buffer.Buffer
	err     error
}

// fetchObject asks the next source whenever one fails or is slow. The result is ErrNotFound only if
// every registered holder and every live server has denied having the object.
func (r *Replica) fetchObject(ref object.Ref) (*buffer.Buffer, error) {
	set := r.getTargets()
	holders, others := r.listSources(set, ref)
	outcomes, pendingCount := make(chan getOutcome, len(holders)+len(others)), 0
	defer func() {
		if pendingCount > 0 {
			go releaseOutcomes(outcomes, pendingCount)
		}
	}()
	var failures []error
	if !set.view.HasQuorum {
		failures = append(failures, errors.New("the list of servers may be outdated"))
	}
	hedgeDelay, start := r.hedging.getSilenceTimeout(ref.Size), monotonic.Now()
	timer := time.NewTimer(hedgeDelay)
	defer timer.Stop()
	for isHedge := false; ; {
		var next []*target
		if len(holders) > 0 {
			next, holders = holders[:1], holders[1:]
		} else if len(others) > 0 && (pendingCount == 0 || monotonic.Now()-start >= searchDelay && !r.hedging.arePutsSlow()) {
			select {
			case r.searchSlots <- struct{}{}:
				defer func() { <-r.searchSlots }()
				next = others
			default:
				failures = append(failures, fmt.Errorf("%d searches are in progress", maxSearches))
			}
			others = nil
		}
		for _, t := range next {
			t.startGet(ref, func(content *buffer.Buffer, err error) { outcomes <- getOutcome{t, content, err} })
		}
		if pendingCount += len(next); isHedge {
			r.hedgeCount.Add(int64(len(next)))
		}
		if pendingCount > 0 && monotonic.Now()-start > readTimeout {
			failures = append(failures, fmt.Errorf("timeout after %v", readTimeout))
			break
		} else if pendingCount == 0 {
			break
		}
		timer.Reset(hedgeDelay)
		select {
		case <-timer.C:
			if isHedge = true; len(next) == 1 {
				next[0].markSuspect()
			}
		case outcome := <-outcomes:
			if isHedge, pendingCount = false, pendingCount-1; outcome.err == nil {
				return outcome.content, nil
			} else if !errors.Is(outcome.err, ErrNotFound) {
				failures = append(failures, outcome.target.describeError(outcome.err))
			}
		}
	}
	if len(failures) == 0 {
		return nil, ErrNotFound
	}
	return nil, fmt.Errorf("%w: %w", ErrUnavailable, errors.Join(failures...))
}

func releaseOutcomes(outcomes <-chan getOutcome, count int) {
	for range count {
		if outcome := <-outcomes; outcome.err == nil {
			outcome.content.Release()
		}
	}
}
