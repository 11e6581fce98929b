package replica

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/pocket-arena/sparecast/internal/platform/buffer"
	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
	"github.com/pocket-arena/sparecast/internal/storage/object"
)

type getOutcome struct {
	target  *target
	content *buffer.Buffer
	err     error
}

// fetch is the state of one read from the disk or from peers.
type fetch struct {
	ref      object.Ref
	class    streamClass
	shared   *sharedFetch
	pool     *buffer.Pool
	outcomes chan getOutcome // Has room for every server, so a late outcome never blocks.
	pending  []*target
	cancels  []func()
	failures []error
	deadline time.Duration
	// transferTime is the longest that any of the servers asked so far should need.
	transferTime time.Duration
}

// fetchObject asks the holders, and then the servers that may have a repaired copy. The result is
// ErrNotFound only if every registered holder and every live server has denied having the object.
func (r *Replica) fetchObject(ref object.Ref, class streamClass, shared *sharedFetch) (*buffer.Buffer, error) {
	if ref.IsChained() {
		return r.joinChunks(ref, class)
	}
	set, start := r.getTargets(), monotonic.Now()
	f := &fetch{
		ref: ref, class: class, shared: shared, pool: r.pool,
		outcomes: make(chan getOutcome, len(set.ordered)+1+copyCount), deadline: start + readTimeout,
	}
	defer func() {
		if len(f.pending) > 0 {
			for _, cancel := range f.cancels {
				cancel()
			}
			go releaseOutcomes(f.outcomes, len(f.pending))
		}
	}()
	if !set.view.HasQuorum {
		f.failures = append(f.failures, errors.New("the list of servers may be outdated"))
	}
	content := r.askServers(f, set)
	for content == nil && r.extendDeadline(f) {
		content = r.askServers(f, set)
	}
	if len(f.pending) > 0 || content != nil { // The quick denials of an invented ref must not lower the mean.
		r.readHedging[class].addLatency(monotonic.Now() - start - f.transferTime)
	}
	if content != nil {
		r.budgets.recordSuccess()
		return content, nil
	} else if len(f.pending) > 0 {
		f.failures = append(f.failures, fmt.Errorf("timeout after %v", (f.deadline-start).Round(timing.Poll)))
	}
	if len(f.failures) == 0 {
		return nil, ErrNotFound
	}
	return nil, fmt.Errorf("%w: %w", ErrUnavailable, errors.Join(f.failures...))
}

// askServers asks the servers that have no pending get, and waits until f.deadline.
func (r *Replica) askServers(f *fetch, set *targetSet) *buffer.Buffer {
	content := r.askSources(f, r.listHolders(set, f.ref), 1)
	if content == nil {
		select {
		case r.searchSlots <- struct{}{}:
			content = r.askSources(f, set.listOthers(f.ref), 2)
			<-r.searchSlots
		default:
			f.failures = append(f.failures, fmt.Errorf("%d searches are in progress", maxSearches))
		}
	}
	if content == nil {
		content, _ = f.waitForContent(readTimeout)
	}
	return content
}

// extendDeadline reports whether f continues, because a stream is still receiving its object or those before it. A new
// fetch would queue behind the same bytes. A server that refuses viewers gives up, so that its client tries another.
func (r *Replica) extendDeadline(f *fetch) bool {
	r.fetchesMutex.Lock()
	waiterCount := f.shared.waiterCount
	r.fetchesMutex.Unlock()
	if waiterCount == 0 || len(f.pending) == 0 || r.getTargets().view.CheckViewerAccess() != nil {
		return false
	}
	f.deadline = max(f.deadline, f.getReceiveTime()+readTimeout)
	return monotonic.Now() < f.deadline
}

// getReceiveTime returns the latest progress of a slow response on the streams of the pending gets.
func (f *fetch) getReceiveTime() time.Duration {
	latest := time.Duration(math.MinInt64)
	for _, t := range f.pending {
		if t.client != nil {
			latest = max(latest, t.client.getReceiveTime(f.class))
		}
	}
	return latest
}

// askSources asks a batch of sources whenever the previous one has failed or is late. The first batch
// has one source, and each further one growthFactor times as many.
func (r *Replica) askSources(f *fetch, sources []*target, growthFactor int) *buffer.Buffer {
	sources = slices.DeleteFunc(sources, func(t *target) bool { return containsServer(f.pending, t.ID) })
	for batchSize := 1; len(sources) > 0; batchSize *= growthFactor {
		if len(f.pending) > 0 && !r.budgets.trySpend(expenseHedge, f.getAllowance()) {
			// The fetch then hedges only against a server that is silent, which adds no load.
			if content, _ := f.waitForHedge(readTimeout); content != nil {
				return content
			}
		}
		if monotonic.Now() >= f.deadline {
			f.failures = append(f.failures, fmt.Errorf("%d servers were not asked within %v", len(sources), readTimeout))
			return nil
		}
		batch := sources[:min(batchSize, len(sources))]
		if sources = sources[len(batch):]; len(f.pending) > 0 {
			r.hedgeCount.Add(int64(len(batch)))
		}
		for _, t := range batch {
			f.pending, f.transferTime = append(f.pending, t), max(f.transferTime, t.estimateTransferTime(f.ref.Size))
			f.cancels = append(f.cancels, t.startGet(f.ref, f.class, func(content *buffer.Buffer, err error) { f.outcomes <- getOutcome{t, content, err} }))
		}
		content, answered := f.waitForHedge(r.getHedgeDelay(&r.readHedging[f.class]) + f.transferTime)
		if content != nil {
			return content
		} else if len(batch) == 1 && !slices.Contains(answered, batch[0]) {
			batch[0].reportLate()
		}
	}
	return nil
}

func (f *fetch) getAllowance() allowance {
	if f.class == classInput {
		return essentialAllowance
	}
	return sheddableAllowance
}

// waitForHedge is waitForContent, but also ends after maxHedgeSilence without progress. On a full link
// every read takes that long, and hedging them all would double the load.
func (f *fetch) waitForHedge(delay time.Duration) (content *buffer.Buffer, answered []*target) {
	for start := monotonic.Now(); content == nil && len(f.pending) > 0; {
		timeout := min(start+delay, max(start, f.getReceiveTime())+maxHedgeSilence, f.deadline) - monotonic.Now()
		if timeout <= 0 {
			break
		}
		var targets []*target
		content, targets = f.waitForContent(timeout)
		answered = append(answered, targets...)
	}
	return content, answered
}

// waitForContent returns nil content after timeout, at the deadline, or once no request is pending.
func (f *fetch) waitForContent(timeout time.Duration) (content *buffer.Buffer, answered []*target) {
	timer := time.NewTimer(min(timeout, f.deadline-monotonic.Now()))
	defer timer.Stop()
	for len(f.pending) > 0 {
		select {
		case <-timer.C:
			return nil, answered
		case <-f.shared.arrived:
			if content := f.pool.FindCached(f.ref); content != nil {
				return content, answered
			}
		case outcome := <-f.outcomes:
			index := slices.Index(f.pending, outcome.target)
			if f.pending, answered = slices.Delete(f.pending, index, index+1), append(answered, outcome.target); outcome.err == nil {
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
