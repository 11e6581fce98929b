package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/cluster"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/platform/buffer"
	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
	"github.com/pocket-arena/sparecast/internal/platform/priority"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
	"github.com/pocket-arena/sparecast/internal/storage/object"
)

const (
	copyCount = len(object.Ref{}.Holders)
	// maxPutsPerWrite keeps a write that fails everywhere from sending a copy to every server.
	maxPutsPerWrite = 8
	// writeTimeout bounds the time from the end of the body to the second durable copy.
	writeTimeout = 2 * timing.Failover
)

// WriteRequest describes one object to store.
type WriteRequest struct {
	Channel channel.ID
	// Revision, if not 0, is the key's revision instead of the current one. It must not be later than that.
	Revision int64
	// Body is read to its end. The caller bounds the time that this may take.
	Body io.Reader
	// Size is the length of Body, or -1 if unknown.
	Size int
	// Content, if set, is a buffer from Receive or Allocate, and replaces Body and Size. The caller keeps its reference.
	Content *buffer.Buffer
	// Preferred, if not 0, gets the second copy when it is eligible, responsive and in another zone.
	// If only its requests have been late, it gets a third one.
	Preferred cluster.ServerID
	// Rendition is a result's ladder index, and 0 for a source. The lowest goes first, at every disk and peer.
	Rendition int
	IsResult  bool
	// Validate, if set, can refuse the body before anything is stored. It must not retain data.
	Validate func(data []byte, checksum uint64) error
}

// Write stores an object under a new key, and returns once two servers have it durably. Errors wrap
// ErrTruncated, ErrTooLarge, ErrInvalid or ErrUnavailable; only the last can leave unreferenced
// copies, which expire like any other.
func (r *Replica) Write(ctx context.Context, request WriteRequest) (object.Ref, error) {
	ref := object.Ref{Key: object.Key{Channel: request.Channel, Revision: cmp.Or(request.Revision, r.options.GetRevision()), Nonce: rand.Uint64()}}
	content := request.Content
	if content == nil {
		var err error
		if content, err = r.Receive(request.Body, request.Size); err != nil {
			return object.Ref{}, err
		}
		defer content.Release()
	}
	ref.Size, ref.Checksum = len(content.Bytes()), object.ComputeChecksum(content.Bytes())
	if ref.Size > media.MaxSegmentSize {
		return object.Ref{}, fmt.Errorf("%w: size is %d bytes, expected at most %d", ErrTooLarge, ref.Size, media.MaxSegmentSize)
	}
	if request.Validate != nil {
		if err := request.Validate(content.Bytes(), ref.Checksum); err != nil {
			return object.Ref{}, fmt.Errorf("%w: %w", ErrInvalid, err)
		}
	}
	w := replication{ref: ref, content: content, preferred: request.Preferred, level: priority.Level(min(request.Rendition, int(repairLevel)-1))}
	if request.IsResult && request.Rendition == 0 {
		w.class = classLowest
	}
	if err := r.replicate(ctx, &w); err != nil {
		return object.Ref{}, fmt.Errorf("%w: %d of %d copies are durable: %w", ErrUnavailable, len(w.durable), copyCount, err)
	}
	ref.Holders = [copyCount]cluster.ServerID{w.durable[0].ID, w.durable[1].ID}
	r.pool.AddToCache(ref, content)
	if w.durable[0].Draining || w.durable[1].Draining {
		r.repair.reportLoss(ref) // That copy is about to leave, and no change of the view may follow.
	}
	return ref, nil
}

// Receive reads a body of the given size, or -1, into the bounded memory, with the errors of Write.
func (r *Replica) Receive(body io.Reader, size int) (*buffer.Buffer, error) {
	return receiveBody(r.pool, body, size)
}

// Allocate returns a buffer of the bounded memory for the caller to fill. Errors wrap ErrUnavailable.
func (r *Replica) Allocate(size int) (*buffer.Buffer, error) {
	content, err := r.pool.Allocate(size, buffer.ForWrite)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrUnavailable, err)
	}
	return content, nil
}

type putOutcome struct {
	target  *target
	err     error
	latency time.Duration
}

// replication is the state of one write. Each server is tried at most once, so the elements of
// durable are distinct.
type replication struct {
	set       *targetSet
	ref       object.Ref
	content   *buffer.Buffer
	preferred cluster.ServerID
	level     priority.Level
	class     streamClass
	outcomes  chan putOutcome // Has room for every put, so a late outcome never blocks.
	cancels   []func()
	// onlyWritable, if not nil, gets its put after the first durable copy.
	onlyWritable *target

	tried    []*target
	expected []*target // Durable, or pending and not late.
	durable  []*target
	failures []error
	// putLatency is that of the slowest durable put, from its own start.
	putLatency time.Duration
}

// replicate replaces a server that fails, is late or stops being eligible, until two have the copy.
func (r *Replica) replicate(ctx context.Context, w *replication) error {
	hedging, start := &r.writeHedging[w.class][w.level], monotonic.Now()
	r.replications.beginOperation()
	defer func() {
		if len(w.durable) == copyCount {
			r.replications.endOperation()
			// The write's own latency includes the hedge delay, which would then grow with every hedge.
			hedging.addLatency(w.ref.Size, w.putLatency)
		} else {
			r.replications.failOperation()
			if latency := monotonic.Now() - start; latency > minHedgeDelay {
				hedging.addLatency(w.ref.Size, latency)
			}
		}
		for _, cancel := range w.cancels {
			cancel()
		}
	}()
	w.set, w.outcomes = r.getTargets(), make(chan putOutcome, maxPutsPerWrite)
	w.onlyWritable = w.set.findOnlyWritable()
	w.startPuts()
	w.startPreferredPut()
	hedgeDelay := min(hedging.getDelay(w.ref.Size), writeTimeout/2)
	timer := time.NewTimer(hedgeDelay)
	defer timer.Stop()
	for len(w.durable) < copyCount {
		if len(w.tried)-len(w.failures) < copyCount {
			r.recordRefusal(w.failures)
			return errors.Join(append(w.failures, errors.New("no other server is live"))...)
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case outcome := <-w.outcomes:
			w.recordOutcome(outcome)
			w.startPuts()
		case <-w.set.changed:
			w.set = r.getTargets()
			w.stopExpecting(func(t *target) bool { return w.set.targets[t.ID] == nil || !w.set.targets[t.ID].IsEligible() })
			r.hedgeCount.Add(w.startPuts())
		case <-timer.C:
			remainingTime := start + writeTimeout - monotonic.Now()
			if remainingTime <= 0 {
				return errors.Join(append(w.failures, fmt.Errorf("timeout after %v", writeTimeout))...)
			}
			if len(w.outcomes) == 0 { // Otherwise it is this goroutine that was slow.
				w.stopExpecting(func(t *target) bool { return !w.isPostponed(t) && w.reportLate(t) })
				r.hedgeCount.Add(w.startPuts())
				hedgeDelay *= 2
			}
			timer.Reset(min(hedgeDelay, remainingTime))
		}
	}
	return nil
}

// startPuts adds servers until two copies are expected, and returns their number.
func (w *replication) startPuts() int64 {
	firstIndex := len(w.tried)
	for len(w.expected) < copyCount && len(w.tried) < maxPutsPerWrite {
		t := w.set.selectTarget(w.ref, w.preferred, w.tried, w.expected)
		if t == nil {
			t = w.set.selectDrainingTarget(w.tried)
		}
		if t == nil {
			break
		}
		w.tried, w.expected = append(w.tried, t), append(w.expected, t)
	}
	if len(w.tried) < copyCount {
		return 0
	}
	// The stored holders are only a hint for repair.
	for index, t := range w.expected[:min(copyCount, len(w.expected))] {
		w.ref.Holders[index] = t.ID
	}
	for _, t := range w.tried[firstIndex:] {
		if !w.isPostponed(t) {
			w.startPut(t)
		}
	}
	return int64(len(w.tried) - firstIndex)
}

// startPreferredPut sends a copy that the write does not rely on to a preferred server that it has avoided. That server
// needs the bytes in any case, and its read would start later, on a connection that takes seconds to get a share of a full link.
func (w *replication) startPreferredPut() {
	t := w.set.targets[w.preferred]
	if t == nil || t.client == nil || !t.IsEligible() || containsServer(w.tried, t.ID) || t.sharesZone(w.tried) ||
		w.onlyWritable != nil || t.replica.options.Health.HasLateProbes(t.ID) {
		return
	}
	w.tried = append(w.tried, t)
	w.startPut(t)
}

func (w *replication) startPut(t *target) {
	outcomes, start := w.outcomes, monotonic.Now()
	w.cancels = append(w.cancels, t.startPut(w.ref, w.content, w.level, w.class, func(err error) {
		if err == nil || isFullError(err) {
			t.isFull.Store(err != nil)
		}
		outcomes <- putOutcome{t, err, monotonic.Now() - start}
	}))
}

func (w *replication) recordOutcome(outcome putOutcome) {
	w.expected = slices.DeleteFunc(w.expected, func(t *target) bool { return t == outcome.target })
	if outcome.err == nil {
		if index := slices.IndexFunc(w.tried, w.isPostponed); index >= 0 {
			w.startPut(w.tried[index])
		}
		w.expected, w.durable = append(w.expected, outcome.target), append(w.durable, outcome.target)
		w.putLatency = max(w.putLatency, outcome.latency)
		return
	}
	w.failures = append(w.failures, outcome.target.describeError(outcome.err))
	if !errors.Is(outcome.err, ErrNotFound) {
		w.reportLate(outcome.target)
	}
}

// reportLate returns true. It blames a server only for a put that no other level can have delayed.
func (w *replication) reportLate(t *target) bool {
	if w.level == priority.Highest {
		t.reportLate()
	}
	return true
}

// stopExpecting stops relying on some pending puts. They still count if they complete.
func (w *replication) stopExpecting(isAffected func(*target) bool) {
	w.expected = slices.DeleteFunc(w.expected, func(t *target) bool { return !slices.Contains(w.durable, t) && isAffected(t) })
}
