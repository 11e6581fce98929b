package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/pocket-arena/sparecast/internal/cluster"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/platform/buffer"
	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
	"github.com/pocket-arena/sparecast/internal/storage/object"
)

const (
	readTimeout = timing.Failover
	// maxSearches bounds the reads that ask servers other than the holders, as invented refs do.
	maxSearches = 64
)

// fetchKey keeps the input of a job from waiting for a fetch in another stream.
type fetchKey struct {
	ref   object.Ref
	class streamClass
}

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
	return r.readObject(ctx, ref, classRead)
}

// ReadInput is Read for the input of a job. It does not queue behind calls of Read.
func (r *Replica) ReadInput(ctx context.Context, ref object.Ref) (*buffer.Buffer, error) {
	return r.readObject(ctx, ref, classInput)
}

func (r *Replica) readObject(ctx context.Context, ref object.Ref, class streamClass) (*buffer.Buffer, error) {
	if ref.Size <= 0 || ref.Size > media.MaxSegmentSize || r.store.IsExpired(ref.Key) {
		return nil, ErrNotFound
	}
	if content := r.pool.FindCached(ref); content != nil {
		return content, nil
	}
	key := fetchKey{ref, class}
	r.fetchesMutex.Lock()
	shared := r.fetches[key]
	if shared == nil {
		shared = &sharedFetch{done: make(chan struct{})}
		r.fetches[key] = shared
		go r.runSharedFetch(key, shared)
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
	if r.fetches[key] != shared {
		return shared.content, shared.err
	}
	shared.waiterCount--
	return nil, fmt.Errorf("%w: %w", ErrUnavailable, ctx.Err())
}

// IsStored reports whether the first of ref's holders confirms it, with its size. It transfers no content,
// and after false the object may still exist.
func (r *Replica) IsStored(ctx context.Context, ref object.Ref) bool {
	if r.store.IsExpired(ref.Key) {
		return false
	}
	if content := r.pool.FindCached(ref); content != nil {
		content.Release()
		return true
	}
	ctx, cancel := context.WithTimeout(ctx, readTimeout/3)
	defer cancel()
	holders := r.listHolders(r.getTargets(), ref)
	return len(holders) > 0 && slices.Equal(holders[0].queryObjects(ctx, classRead, refList{ref}), []byte{1})
}

func (r *Replica) runSharedFetch(key fetchKey, shared *sharedFetch) {
	content, err := r.fetchObject(key.ref, key.class)
	if err == nil {
		defer content.Release()
		r.pool.AddToCache(key.ref, content)
	}
	r.fetchesMutex.Lock()
	defer r.fetchesMutex.Unlock()
	for index := 0; err == nil && index < shared.waiterCount; index++ {
		content.Retain()
	}
	shared.content, shared.err = content, err
	delete(r.fetches, key)
	close(shared.done)
}

// listHolders returns this server if it has a copy, and then the holders. Unresponsive ones and a failing disk come last.
func (r *Replica) listHolders(set *targetSet, ref object.Ref) (holders []*target) {
	var unresponsive []*target
	if r.store.HasObject(ref) {
		holders = append(holders, &target{Server: cluster.Server{ID: set.view.Self, Name: set.view.GetSelf().Name}, replica: r})
		if r.store.GetStatus().Failing {
			holders, unresponsive = nil, holders
		}
	}
	for index := range copyCount {
		switch t := set.targets[ref.Holders[(uint64(index)+ref.Nonce>>1)%uint64(copyCount)]]; {
		case t == nil || t.client == nil:
		case t.Live && !t.Slow && !t.isSuspect():
			holders = append(holders, t)
		default:
			unresponsive = append(unresponsive, t)
		}
	}
	return append(holders, unresponsive...)
}

// listOthers returns the remaining live servers, in the order in which repair would choose them.
func (s *targetSet) listOthers(ref object.Ref) []*target {
	others := slices.DeleteFunc(slices.Clone(s.ordered), func(t *target) bool {
		return t.client == nil || !t.Live || slices.Contains(ref.Holders[:], t.ID)
	})
	slices.SortFunc(others, func(a, b *target) int { return cmp.Compare(a.getWeight(ref), b.getWeight(ref)) })
	return others
}

type getOutcome struct {
	target  *target
	content *buffer.Buffer
	err     error
}

// fetch is the state of one read from the disk or from peers.
type fetch struct {
	fetchKey
	outcomes     chan getOutcome // Has room for every server, so a late outcome never blocks.
	pendingCount int
	cancels      []func()
	failures     []error
	deadline     time.Duration
}

// fetchObject asks the holders, and then the servers that may have a repaired copy. The result is
// ErrNotFound only if every registered holder and every live server has denied having the object.
func (r *Replica) fetchObject(ref object.Ref, class streamClass) (*buffer.Buffer, error) {
	set, start := r.getTargets(), monotonic.Now()
	f := &fetch{fetchKey: fetchKey{ref, class}, outcomes: make(chan getOutcome, len(set.ordered)+1+copyCount), deadline: start + readTimeout}
	defer func() {
		if f.pendingCount > 0 {
			for _, cancel := range f.cancels {
				cancel()
			}
			go releaseOutcomes(f.outcomes, f.pendingCount)
		}
	}()
	if !set.view.HasQuorum {
		f.failures = append(f.failures, errors.New("the list of servers may be outdated"))
	}
	content := r.askSources(f, r.listHolders(set, ref), 1)
	if content == nil {
		select {
		case r.searchSlots <- struct{}{}:
			content = r.askSources(f, set.listOthers(ref), 2)
			<-r.searchSlots
		default:
			f.failures = append(f.failures, fmt.Errorf("%d searches are in progress", maxSearches))
		}
	}
	if content == nil {
		content, _ = f.waitForContent(readTimeout)
	}
	if f.pendingCount > 0 || content != nil { // The quick denials of an invented ref must not lower the mean.
		r.readHedging[class].addLatency(ref.Size, monotonic.Now()-start)
	}
	if content != nil {
		return content, nil
	} else if f.pendingCount > 0 {
		f.failures = append(f.failures, fmt.Errorf("timeout after %v", readTimeout))
	}
	if len(f.failures) == 0 {
		return nil, ErrNotFound
	}
	return nil, fmt.Errorf("%w: %w", ErrUnavailable, errors.Join(f.failures...))
}

// askSources asks a batch of sources whenever the previous one has failed or is late. The first batch
// has one source, and each further one growthFactor times as many.
func (r *Replica) askSources(f *fetch, sources []*target, growthFactor int) *buffer.Buffer {
	for batchSize := 1; len(sources) > 0; batchSize *= growthFactor {
		if monotonic.Now() >= f.deadline {
			f.failures = append(f.failures, fmt.Errorf("%d servers were not asked within %v", len(sources), readTimeout))
			return nil
		}
		batch := sources[:min(batchSize, len(sources))]
		if sources = sources[len(batch):]; f.pendingCount > 0 {
			r.hedgeCount.Add(int64(len(batch)))
		}
		for _, t := range batch {
			f.pendingCount++
			f.cancels = append(f.cancels, t.startGet(f.ref, f.class, func(content *buffer.Buffer, err error) { f.outcomes <- getOutcome{t, content, err} }))
		}
		content, answered := f.waitForContent(min(r.readHedging[f.class].getDelay(f.ref.Size), readTimeout/3))
		if content != nil {
			return content
		} else if len(batch) == 1 && !slices.Contains(answered, batch[0]) {
			batch[0].reportLate()
		}
	}
	return nil
}

// waitForContent returns nil content after timeout, at the deadline, or once no request is pending.
func (f *fetch) waitForContent(timeout time.Duration) (content *buffer.Buffer, answered []*target) {
	timer := time.NewTimer(min(timeout, f.deadline-monotonic.Now()))
	defer timer.Stop()
	for f.pendingCount > 0 {
		select {
		case <-timer.C:
			return nil, answered
		case outcome := <-f.outcomes:
			if f.pendingCount, answered = f.pendingCount-1, append(answered, outcome.target); outcome.err == nil {
				return outcome.content, answered
			} else if !errors.Is(outcome.err, ErrNotFound) {
				f.failures = append(f.failures, outcome.target.describeError(outcome.err))
			}
		}
	}
	return nil, answered
}

func releaseOutcomes(outcomes <-chan getOutcome, count int) {
	for range count {
		if outcome := <-outcomes; outcome.err == nil {
			outcome.content.Release()
		}
	}
}
