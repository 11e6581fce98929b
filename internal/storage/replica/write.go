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
	"github.com/pocket-arena/sparecast/internal/platform/buffer"
	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
	"github.com/pocket-arena/sparecast/internal/storage/object"
)

const (
	copyCount = len(object.Ref{}.Holders)
	// writeTimeout bounds the time from passing the writeGate to the second durable copy.
	writeTimeout = 6 * time.Second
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
	// Preferred, if not 0, gets the second copy when it is eligible, responsive and in another zone.
	Preferred cluster.ServerID
	// Rendition is a result's ladder index, and 0 for a source. Under overload, the lowest goes first.
	Rendition int
	// Validate, if set, can refuse the body before anything is stored. It must not retain data.
	Validate func(data []byte, checksum uint64) error
}

// Write stores an object under a new key, and returns once two servers have it durably. Errors wrap
// ErrTruncated, ErrTooLarge, ErrInvalid or ErrUnavailable; only the last can leave unreferenced
// copies, which expire like any other.
func (r *Replica) Write(ctx context.Context, request WriteRequest) (object.Ref, error) {
	ref := object.Ref{Key: object.Key{Channel: request.Channel, Revision: cmp.Or(request.Revision, r.options.GetRevision()), Nonce: rand.Uint64()}}
	content, err := receiveBody(r.pool, request.Body, request.Size)
	if err != nil {
		return object.Ref{}, err
	}
	defer content.Release()
	ref.Size, ref.Checksum = len(content.Bytes()), object.ComputeChecksum(content.Bytes())
	if request.Validate != nil {
		if err := request.Validate(content.Bytes(), ref.Checksum); err != nil {
			return object.Ref{}, fmt.Errorf("%w: %w", ErrInvalid, err)
		}
	}
	w := replication{set: r.getTargets(), ref: ref, content: content, preferred: request.Preferred, rendition: request.Rendition}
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

type putOutcome struct {
	target *target
	err    error
}

// replication is the state of one write. Each server is tried at most once, so the elements of
// durable are distinct.
type replication struct {
	set       *targetSet
	ref       object.Ref
	content   *buffer.Buffer
	preferred cluster.ServerID
	rendition int
	outcomes  chan putOutcome // Has room for every server, so a late outcome never blocks.

	tried    []*target
	expected []*target // Durable, or pending for less than the hedge delay.
	durable  []*target
	failed   []*target
	failures []error
}

func (r *Replica) replicate(ctx context.Context, w *replication) error {
	r.replications.beginOperation()
	defer r.replications.endOperation()
	if err := r.gate.acquireSlot(ctx, w.rendition); err != nil {
		return err
	}
	defer r.gate.releaseSlot(time.Now(), w.ref.Size)
	w.outcomes = make(chan putOutcome, len(w.set.targets))
	w.startPuts(nil)
	r.hedging.countWrite()
	w.sendProbes(r.hedging.allowHedge)
	hedgeDelay, start := r.hedging.getDelay(w.ref.Size), monotonic.Now()
	timer := time.NewTimer(hedgeDelay)
	defer timer.Stop()
	for len(w.durable) < copyCount {
		if len(w.tried)-len(w.failures) < copyCount {
			return errors.Join(append(w.failures, errors.New("no other server is live"))...)
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case outcome := <-w.outcomes:
			if w.recordOutcome(outcome); outcome.err != nil && w.startPuts(nil) > 0 {
				timer.Reset(hedgeDelay)
			}
		case <-timer.C:
			if monotonic.Now() > start+writeTimeout {
				return errors.Join(append(w.failures, fmt.Errorf("timeout after %v", writeTimeout))...)
			}
			if len(w.outcomes) == 0 { // Otherwise it is this goroutine that was slow.
				w.markPendingSuspect()
				r.hedgeCount.Add(int64(w.startPuts(r.selectHedgeRule(w, start))))
			}
			timer.Reset(hedgeDelay)
		}
	}
	return nil
}

// selectHedgeRule returns the condition for an additional copy of a replication that began at start.
// Progress counts only at first, because one put can be stuck while others complete.
func (r *Replica) selectHedgeRule(w *replication, start time.Duration) func(isSuspect bool) bool {
	now := monotonic.Now()
	if now-start < queuedSilenceTimeout && w.countProgressing(now-r.hedging.getSilenceTimeout(w.ref.Size)) >= copyCount {
		return r.allowHedgeToFasterServer
	}
	return r.allowHedge
}

func (r *Replica) allowHedge(isSuspect bool) bool {
	return !isSuspect && r.hedging.allowHedge() || r.suspectHedges.Allow()
}

// allowHedgeToFasterServer applies beside servers that are slow but complete puts. A hedge to an
// equally slow server would only lengthen the queue that delays everyone.
func (r *Replica) allowHedgeToFasterServer(isSuspect bool) bool {
	return !isSuspect && !r.hedging.arePutsSlow()
}

// countProgressing counts the servers that have the copy, or are working on it and have completed
// another since the given instant.
func (w *replication) countProgressing(since time.Duration) (count int) {
	for _, t := range w.tried {
		if _, succeededAt := t.getState(); slices.Contains(w.durable, t) || succeededAt > since && !slices.Contains(w.failed, t) {
			count++
		}
	}
	return count
}

// startPuts adds servers until two copies are expected, and returns their number. allow, if set, is
// asked before each.
func (w *replication) startPuts(allow func(isSuspect bool) bool) int {
	firstIndex := len(w.tried)
	for len(w.expected) < copyCount {
		t, suspect := w.set.selectTarget(w.ref, w.preferred, w.tried, w.expected)
		if t == nil {
			t, suspect = w.set.selectDrainingTarget(w.tried)
		}
		if t == nil || allow != nil && !allow(suspect) {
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
	outcomes := w.outcomes
	for _, t := range w.tried[firstIndex:] {
		t.startPut(w.ref, w.content, func(err error) { outcomes <- putOutcome{t, err} })
	}
	return len(w.tried) - firstIndex
}

// sendProbes tests suspect servers with a copy that the write does not wait for.
func (w *replication) sendProbes(allow func() bool) {
	for _, t := range w.set.targets {
		if t.IsEligible() && !slices.Contains(w.tried, t) && t.claimProbe() && allow() {
			t.startPut(w.ref, w.content, func(error) {})
		}
	}
}

func (w *replication) recordOutcome(outcome putOutcome) {
	w.expected = slices.DeleteFunc(w.expected, func(t *target) bool { return t == outcome.target })
	if outcome.err != nil {
		w.failed, w.failures = append(w.failed, outcome.target), append(w.failures, outcome.target.describeError(outcome.err))
		return
	}
	w.expected, w.durable = append(w.expected, outcome.target), append(w.durable, outcome.target)
}

// markPendingSuspect stops relying on the overdue puts. They still count if they complete.
func (w *replication) markPendingSuspect() {
	for _, t := range w.expected {
		if !slices.Contains(w.durable, t) {
			t.markSuspect()
		}
	}
	w.expected = append(w.expected[:0], w.durable...)
}
