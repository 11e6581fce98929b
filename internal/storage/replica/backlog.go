package replica

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
	"github.com/pocket-arena/sparecast/internal/storage/object"
	"github.com/pocket-arena/sparecast/internal/storage/redundancy"
)

// expiryCheckCount blocked objects are checked for their expiry in one step.
const expiryCheckCount = 8 * surveyBatchSize

// backlog holds the objects that may be below redundancy.Full. Each is in one of queue, retries and blocked.
// A step handles at most surveyBatchSize of them, however many there are. One goroutine at a time uses it.
type backlog struct {
	*repairer
	queue   []object.Ref            // Not examined in this view. The newest is last, and goes first.
	retries []object.Ref            // Their repair has failed. The first goes first.
	keys    map[object.Key]struct{} // Of queue and retries.
	// blocked holds the objects on two hosts of the only zone with eligible servers. Only another view lets them rise.
	blocked map[object.Key]object.Ref

	// selectedSet is the view for whose changes the objects have been selected. recheckedSet is the one
	// for which that includes the writes that were in progress at the change. Both are nil if all objects are in doubt.
	selectedSet, recheckedSet *targetSet
}

func newBacklog(p *repairer) *backlog {
	return &backlog{repairer: p, keys: map[object.Key]struct{}{}, blocked: map[object.Key]object.Ref{}}
}

// addObjects skips those that wait already. An object is reported once for each time that it was written or lost.
func (b *backlog) addObjects(refs []object.Ref) {
	slices.SortStableFunc(refs, func(a, b object.Ref) int { return cmp.Compare(a.Revision, b.Revision) })
	for _, ref := range refs {
		if _, isKnown := b.keys[ref.Key]; !isKnown {
			delete(b.blocked, ref.Key)
			b.queue, b.keys[ref.Key] = append(b.queue, ref), struct{}{}
		}
	}
}

func (b *backlog) publishCount() { b.deficitCount.Store(int64(len(b.keys) + len(b.blocked))) }

// recordIdleness is called regularly while this server may not repair. No object is then confirmed.
func (b *backlog) recordIdleness() {
	b.addObjects(b.takeLosses())
	b.deficitCount.Store(int64(max(len(b.keys), b.replica.store.GetStatus().Objects)))
}

// selectObjects queues the whole backlog, and the objects that the change to set concerns.
func (b *backlog) selectObjects(set *targetSet, isDiskFailing bool) {
	if isDiskFailing || b.countsFailingDisk.Load() {
		b.selectedSet, b.recheckedSet = nil, nil
	}
	refs := slices.Concat(b.queue, b.retries, slices.Collect(maps.Values(b.blocked)), b.holders.selectObjects(newChangeFilter(b.selectedSet, set)))
	b.queue, b.retries, b.keys, b.blocked = nil, nil, map[object.Key]struct{}{}, map[object.Key]object.Ref{}
	b.addObjects(refs)
	b.publishCount()
	b.countsFailingDisk.Store(isDiskFailing)
	if b.selectedSet = set; !hasCorrections(b.replica.options.Format) {
		b.selectedSet = nil
	}
}

// run works on the backlog for the processes of set, until ctx ends.
func (b *backlog) run(ctx context.Context, set *targetSet, isDiskFailing bool) {
	for _, t := range set.ordered {
		t.state.refusesRepair.Store(false) // It may be from long ago, and a drain must not end on that.
	}
	b.selectObjects(set, isDiskFailing)
	recheckDue, retryAt := time.After(writeTimeout), monotonic.Now()
	for ctx.Err() == nil {
		b.addObjects(b.takeLosses())
		b.removeExpiredBlocked()
		b.publishCount()
		switch {
		case len(b.queue) > 0:
			start := max(0, len(b.queue)-surveyBatchSize)
			batch := slices.Clone(b.queue[start:])
			slices.Reverse(batch)
			b.queue = b.queue[:start]
			if b.runStep(ctx, batch); len(b.retries) <= len(batch) {
				retryAt = monotonic.Now() + repairRetryInterval
			}
		case len(b.retries) > 0 && monotonic.Now() >= retryAt:
			batch := slices.Clone(b.retries[:min(len(b.retries), surveyBatchSize)])
			b.retries = b.retries[len(batch):]
			if failureCount := b.runStep(ctx, batch); 2*failureCount > len(batch) {
				retryAt = monotonic.Now() + repairRetryInterval
			}
		}
		if len(b.queue) > 0 || len(b.retries) > 0 && monotonic.Now() >= retryAt {
			continue
		}
		var retryDue <-chan time.Time
		lossReported := b.lossReported
		if len(b.retries)+len(b.blocked) > 0 { // A loss per write would repeat the step without pause.
			lossReported, retryDue = nil, time.After(repairRetryInterval)
		}
		select {
		case <-ctx.Done():
		case <-lossReported:
		case <-retryDue:
		case <-recheckDue:
			b.recheckObjects(ctx, set)
		}
	}
}

// recheckObjects finds the deficits among the writes that were in progress at a change of view. The others do not count meanwhile.
func (b *backlog) recheckObjects(ctx context.Context, set *targetSet) {
	isAffected := newChangeFilter(b.recheckedSet, set)
	refs := b.holders.selectObjects(func(ref *object.Ref) bool {
		if !isAffected(ref) {
			return false
		}
		_, isQueued := b.keys[ref.Key]
		_, isBlocked := b.blocked[ref.Key]
		return !isQueued && !isBlocked
	})
	var lacking []object.Ref
	for _, deficit := range b.findDeficits(ctx, b.replica.getTargets(), refs) {
		if !b.isLeftToOthers(set, deficit) {
			lacking = append(lacking, deficit.ref)
		}
	}
	if ctx.Err() == nil {
		b.addObjects(lacking)
		b.recheckedSet = b.selectedSet
	}
}

func (b *backlog) removeExpiredBlocked() {
	checkCount := 0
	for key := range b.blocked { // Each iteration starts elsewhere.
		if b.replica.store.IsExpired(key) {
			delete(b.blocked, key)
		}
		if checkCount++; checkCount == expiryCheckCount {
			break
		}
	}
}

func (b *backlog) isLeftToOthers(set *targetSet, deficit placement) bool {
	return redundancy.IsLeftToOthers(set.view.GetSelf(), measureSpread(deficit.holders...), set.canRepairFully)
}

// runStep surveys and repairs batch, which has left queue and retries, and returns how many objects need another attempt.
func (b *backlog) runStep(ctx context.Context, batch []object.Ref) (failureCount int) {
	set := b.replica.getTargets()
	deficits := b.findDeficits(ctx, set, slices.DeleteFunc(slices.Clone(batch), func(ref object.Ref) bool { return b.replica.store.IsExpired(ref.Key) }))
	if ctx.Err() != nil || set.targets[set.view.Self] == nil {
		b.retries = append(b.retries, batch...)
		return len(batch)
	}
	deficits = slices.DeleteFunc(deficits, func(deficit placement) bool {
		isBlocked := !set.view.GetSelf().IsDraining() && deficit.getLevel() == redundancy.TwoHosts && set.maxLevel == redundancy.TwoHosts
		if isBlocked {
			b.blocked[deficit.ref.Key] = deficit.ref
		}
		return isBlocked || b.isLeftToOthers(set, deficit)
	})
	for _, ref := range batch {
		delete(b.keys, ref.Key)
	}
	b.deficitCount.Store(int64(len(b.keys) + len(b.blocked) + len(deficits)))
	remaining, err := b.repairObjects(ctx, set, deficits)
	for _, ref := range remaining {
		b.retries, b.keys[ref.Key] = append(b.retries, ref), struct{}{}
	}
	if b.publishCount(); err != nil && ctx.Err() == nil {
		b.replica.options.Logger.Warn("repair is incomplete", "under_replicated", b.deficitCount.Load(), "error", err)
	}
	return len(remaining)
}
