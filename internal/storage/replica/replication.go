package replica

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/pocket-arena/sparecast/internal/cluster"
	"github.com/pocket-arena/sparecast/internal/platform/buffer"
	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
	"github.com/pocket-arena/sparecast/internal/platform/priority"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
	"github.com/pocket-arena/sparecast/internal/storage/object"
	"github.com/pocket-arena/sparecast/internal/storage/redundancy"
)

const (
	// maxPutsPerWrite keeps a write that fails everywhere from sending a copy to every server. The last
	// fallbackPutCount of them aim only at two hosts, so that one zone's refusals cannot use up all.
	maxPutsPerWrite, fallbackPutCount = 8, 2
	// writeTimeout bounds the time from the end of the body to the second durable copy.
	writeTimeout = 2 * timing.Failover
)

var (
	errNoTarget = errors.New("no other server is live on another host")
	errNoBudget = errors.New("the budget for retries is used up")
)

type putState int

const (
	putPostponed putState = iota // It starts after the first durable copy; see full.go.
	putPending                   // The write relies on it until lateAt.
	putLate                      // The write looks for a substitute, but may still wait for it; see isConfirmable.
	putOptional                  // The write does not wait for it while two hosts have copies.
	putDurable
	putFailed
)

// put is one write's attempt to store a copy on one server.
type put struct {
	target     *target
	state      putState
	lateAt     time.Duration // A value of monotonic.Now.
	untimelyAt time.Duration // Likewise; see maxTimelyLatency.
	latency    time.Duration // Of a durable put, without its transfer time.
	err        error         // Of a failed put.
	cancel     func()        // Nil while it is postponed.
	holders    holderPair    // Those that the copy was told.
}

type putOutcome struct {
	put     *put
	err     error
	latency time.Duration
}

// replication is the state of one write. It has at most one put for each server.
type replication struct {
	ref       object.Ref
	content   *buffer.Buffer
	preferred cluster.ServerID
	level     priority.Level
	class     streamClass

	set        *targetSet
	hedgeDelay time.Duration // Without the transfer time. It doubles with every round of hedges.
	// lastWritable, if not empty, are the only servers with space, and are too few for a write.
	lastWritable []*target
	puts         []*put
	outcomes     chan putOutcome // Has room for every put, so a late outcome never blocks.

	budgets    *budgets
	paidCounts [expenseCount]int
	// budgetRetryAt is when the write asks again for a put that its budget has denied. It is a value of monotonic.Now, or 0.
	budgetRetryAt time.Duration
}

// replicate runs w until it is confirmable, and records its latency until two hosts have a copy.
func (r *Replica) replicate(ctx context.Context, w *replication) error {
	hedging, start := &r.writeHedging[w.class][w.level], monotonic.Now()
	w.set, w.hedgeDelay, w.outcomes = r.getTargets(), r.getHedgeDelay(hedging), make(chan putOutcome, maxPutsPerWrite)
	w.budgets = &r.budgets
	w.set.compareSpace()
	w.lastWritable = w.set.listLastWritable()
	w.addPuts()
	beginNow := r.replications.beginOperationAfter(w.estimateZoneDelay())
	w.addPreferredPut()
	defer w.cancelPuts()
	err := r.runPuts(ctx, w, start, w.hasTwoHosts)
	beginNow()
	if err != nil {
		r.replications.failOperation()
		if latency := monotonic.Now() - start; latency > minHedgeDelay {
			hedging.addLatency(latency - time.Duration(w.ref.Size)*timePerByte)
		}
		return errors.Join(append(w.listFailures(), err)...)
	}
	// A further wait is for a server that two others have outrun. That is its fault, and no congestion of this one.
	r.replications.endOperation()
	r.budgets.recordSuccess()
	var putLatency time.Duration
	for _, p := range w.puts {
		if p.state == putDurable {
			putLatency = max(putLatency, p.latency)
			p.target.state.recordTimelyPut() // However long it took, no substitute was faster.
		}
	}
	hedging.addLatency(putLatency) // The write's own latency includes the hedge delay, which would then grow with every hedge.
	return r.runPuts(ctx, w, start, w.isConfirmable)
}

func (w *replication) cancelPuts() {
	for _, p := range w.puts {
		if p.cancel != nil && !p.target.state.claimProbe() {
			p.cancel()
		}
	}
}

// estimateZoneDelay returns the time that the distance to other zones adds to the write. It is no sign of congestion.
func (w *replication) estimateZoneDelay() (delay time.Duration) {
	for _, p := range w.puts {
		if self := w.set.targets[w.set.view.Self]; self != nil && p.target.Zone != self.Zone {
			delay = max(delay, countRoundTrips(w.ref.Size)*p.target.getRoundTrip(maxSampleCount))
		}
	}
	return delay
}

// runPuts replaces each server that fails, is late or stops being eligible, until isDone.
func (r *Replica) runPuts(ctx context.Context, w *replication, start time.Duration, isDone func() bool) error {
	if isDone() {
		return nil
	}
	timer := time.NewTimer(writeTimeout)
	defer timer.Stop()
	for !isDone() {
		if w.measureSpread(putPostponed, putPending, putLate, putOptional, putDurable).GetLevel() < redundancy.TwoHosts {
			if w.budgetRetryAt == 0 {
				r.recordRefusal(w.listFailures())
				return errNoTarget
			} else if w.level != priority.Highest {
				return errNoBudget
			}
		}
		timer.Reset(w.getNextDeadline(start) - monotonic.Now())
		select {
		case <-ctx.Done():
			return ctx.Err()
		case outcome := <-w.outcomes:
			w.recordOutcome(outcome)
			w.addPuts()
		case <-w.set.changed:
			w.replaceTargets(r.getTargets())
			r.hedgeCount.Add(w.addPuts())
		case <-timer.C:
			if len(w.outcomes) > 0 {
				continue // It is this goroutine that was slow.
			}
			elapsed := monotonic.Now() - start
			if elapsed >= writeTimeout {
				return fmt.Errorf("timeout after %v", writeTimeout)
			}
			w.markLatePuts()
			w.abandonOverduePuts(start)
			if elapsed >= zoneTimeout && w.hasTwoHosts() {
				return nil
			}
			r.hedgeCount.Add(w.addPuts())
		}
	}
	return nil
}

func (w *replication) measureSpread(states ...putState) (spread redundancy.Spread) {
	for _, p := range w.puts {
		if slices.Contains(states, p.state) {
			spread = spread.Add(p.target.location)
		}
	}
	return spread
}

func (w *replication) hasTwoHosts() bool {
	return w.measureSpread(putDurable).GetLevel() >= redundancy.TwoHosts
}

// isConfirmable reports whether two hosts have a copy, and no put that may still count would raise the level.
func (w *replication) isConfirmable() bool {
	level := w.measureSpread(putDurable).GetLevel()
	return level >= redundancy.TwoHosts && level == w.measureSpread(putDurable, putPending, putLate).GetLevel() && !w.awaitsVerdict()
}

// awaitsVerdict reports whether a server that would raise the level may remain while this one is isolated. After a partition
// each zone accuses the other, and the zone whose accusations are committed first can read no copy in the other.
func (w *replication) awaitsVerdict() bool {
	durable := w.measureSpread(putDurable)
	return durable.GetLevel() < redundancy.Full && slices.ContainsFunc(w.set.ordered, func(t *target) bool {
		mayRemain := t.IsProvisional || t.IsEligible() && !w.set.view.GetSelf().CanSaveSegments()
		return mayRemain && durable.Add(t.location).GetLevel() == redundancy.Full
	})
}

func (w *replication) getNextDeadline(start time.Duration) time.Duration {
	deadline := start + writeTimeout
	if w.hasTwoHosts() {
		deadline = start + zoneTimeout
	}
	if w.budgetRetryAt != 0 {
		deadline = min(deadline, w.budgetRetryAt)
	}
	for _, p := range w.listAwaitedPuts() {
		deadline = min(deadline, p.target.state.beginWait(start, p.untimelyAt))
	}
	for _, p := range w.puts {
		if p.state == putPending {
			deadline = min(deadline, p.lateAt)
		}
	}
	return deadline
}

// addPuts adds servers while they raise the level that the write can expect, and returns their number.
func (w *replication) addPuts() int64 {
	firstIndex := len(w.puts)
	for w.budgetRetryAt = 0; len(w.puts) < maxPutsPerWrite; {
		t := w.selectTarget()
		if t == nil || !w.admitPut() {
			break
		}
		p := &put{target: t, state: putPostponed}
		if t.getAvailability(w.level) == unresponsive {
			p.state = putOptional
		}
		w.puts = append(w.puts, p)
	}
	if firstIndex == len(w.puts) || firstIndex == 0 && w.measureSpread(putPostponed, putOptional).GetLevel() < redundancy.TwoHosts {
		return 0 // A write that cannot succeed stores nothing.
	}
	w.ref.Holders = selectHolders(w.listTargets(putDurable, putPending, putPostponed)) // correctHolders follows if others complete.
	for _, p := range w.puts[firstIndex:] {
		if !containsServer(w.lastWritable, p.target.ID) || !w.measureSpread(putDurable).IsEmpty() {
			w.startPut(p)
		}
	}
	return int64(len(w.puts) - firstIndex)
}

func (w *replication) selectTarget() *target {
	request := selection{ref: w.ref, spread: w.measureSpread(putDurable, putPending, putPostponed), goal: redundancy.Full, preferred: w.preferred}
	if request.spread.GetLevel() == redundancy.Full {
		return nil
	}
	for _, p := range w.puts {
		request.excluded = append(request.excluded, p.target)
	}
	if len(w.puts) >= maxPutsPerWrite-fallbackPutCount {
		request.goal = redundancy.TwoHosts
	}
	if len(w.listTargets(putOptional)) > 0 { // One such copy is enough for a zone whose link is slow.
		responsive := request
		responsive.excluded = append(w.set.listUnresponsive(), request.excluded...)
		if t := w.set.selectTarget(responsive); t != nil || request.spread.GetLevel() == redundancy.TwoHosts {
			return t
		}
	}
	t := w.set.selectTarget(request)
	if t == nil {
		return w.set.selectDrainingTarget(request)
	}
	return w.set.spareNearlyFullDisk(request, t)
}

// addPreferredPut sends a copy that the write does not rely on to a preferred server that it has avoided only for late requests. That
// server needs the bytes in any case, and its read would start later, on a connection that takes seconds to get a share of a full link.
func (w *replication) addPreferredPut() {
	t := w.set.targets[w.preferred]
	if t == nil || t.client == nil || !t.IsEligible() || len(w.lastWritable) > 0 || len(w.puts) != copyCount ||
		slices.ContainsFunc(w.puts, func(p *put) bool { return measureSpread(t, p.target).GetLevel() < redundancy.Full }) ||
		t.replica.options.Health.HasLateProbes(t.ID) || t.declinesObject(w.ref) {
		return
	}
	w.puts = append(w.puts, &put{target: t, state: putOptional})
	w.startPut(w.puts[len(w.puts)-1])
}

func (w *replication) startPut(p *put) {
	outcomes, start := w.outcomes, monotonic.Now()
	transferTime := p.target.estimateTransferTime(w.ref.Size)
	if p.state == putPostponed {
		p.state, p.lateAt = putPending, start+min(w.hedgeDelay+transferTime, writeTimeout/2)
		p.untimelyAt = start + transferTime + maxTimelyLatency
	}
	ref := w.ref
	ref.Holders = w.nameHolders(p)
	p.holders = ref.Holders
	p.cancel = p.target.startPut(ref, w.content, w.level, w.class, func(err error) {
		outcomes <- putOutcome{p, err, monotonic.Now() - start - transferTime}
	})
}

func (w *replication) recordOutcome(outcome putOutcome) {
	p := outcome.put
	if outcome.err != nil {
		p.state, p.err = putFailed, p.target.describeError(outcome.err)
		if !errors.Is(outcome.err, ErrNotFound) {
			w.reportLate(p.target)
		}
		return
	}
	p.state, p.latency = putDurable, outcome.latency
	for _, other := range w.puts {
		if other.cancel == nil {
			w.startPut(other)
		}
	}
}

// reportLate blames a server only for a put that no other level can have delayed.
func (w *replication) reportLate(t *target) {
	if w.level == priority.Highest {
		t.reportLate()
	}
}

func (w *replication) markLatePuts() {
	now, hedgeDelay := monotonic.Now(), w.hedgeDelay
	for _, p := range w.puts {
		if p.state == putPending && now >= p.lateAt {
			p.state, w.hedgeDelay = putLate, 2*hedgeDelay
			w.reportLate(p.target)
		}
	}
}

// listAwaitedPuts returns the late puts that alone keep the write from being confirmable.
func (w *replication) listAwaitedPuts() (puts []*put) {
	durable := w.measureSpread(putDurable)
	for _, p := range w.puts {
		if p.state == putLate && durable.GetLevel() == redundancy.TwoHosts && durable.Add(p.target.location).GetLevel() == redundancy.Full {
			puts = append(puts, p)
		}
	}
	return puts
}

// abandonOverduePuts also spares later writes the wait for their servers.
func (w *replication) abandonOverduePuts(start time.Duration) {
	for _, p := range w.listAwaitedPuts() {
		if monotonic.Now() >= p.target.state.beginWait(start, p.untimelyAt) {
			p.state = putOptional
			p.target.state.isUnresponsive.Store(true)
		}
	}
}

// replaceTargets applies a new view. The puts to servers that are no longer eligible still count if they complete.
func (w *replication) replaceTargets(set *targetSet) {
	w.set = set
	for _, p := range w.puts {
		current := set.targets[p.target.ID]
		if current != nil {
			p.target = current
		}
		if (current == nil || !current.IsEligible()) && p.state != putDurable && p.state != putFailed {
			p.state = putOptional
		}
	}
}

func (w *replication) listTargets(states ...putState) (targets []*target) {
	for _, p := range w.puts {
		if slices.Contains(states, p.state) {
			targets = append(targets, p.target)
		}
	}
	return targets
}

func (w *replication) listFailures() (failures []error) {
	for _, p := range w.puts {
		if p.state == putFailed {
			failures = append(failures, p.err)
		}
	}
	return failures
}
