package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/pocket-arena/sparecast/internal/cluster"
	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
	"github.com/pocket-arena/sparecast/internal/platform/notify"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
	"github.com/pocket-arena/sparecast/internal/storage/object"
	"github.com/pocket-arena/sparecast/internal/storage/redundancy"
	"github.com/pocket-arena/sparecast/internal/storage/store"
)

const (
	repairLevel = store.RepairLevel
	// Repair sends to one server at a time. It is then one TCP flow, which takes an idle link but only a
	// share of a busy one, however many servers there are. A round takes repairRoundSize objects to
	// their servers, with at most repairWindow bytes in progress.
	repairRoundSize     = 512
	repairWindow        = 4 << 20
	repairRetryInterval = timing.Failure
	// minRepairCost is charged for a small object, so that the byte rate also bounds the object rate.
	minRepairCost = 32 << 10
	// repairBurst is the most that the limiter grants at once.
	repairBurst = 4 << 20
)

// repairer raises the objects that this server has to redundancy.Full. Every holder does so on its
// own, without coordination, because a put is idempotent.
type repairer struct {
	replica      *Replica
	limiter      *rate.Limiter
	lossReported chan struct{}
	deficitCount atomic.Int64
	copyCount    atomic.Int64
	// countsFailingDisk is set while deficitCount is from passes that began with a failing disk.
	countsFailingDisk atomic.Bool

	mutex  sync.Mutex
	losses []object.Ref // Objects that may lack a copy, and that no pass has seen yet.
}

func newRepairer(r *Replica) *repairer {
	limiter := rate.NewLimiter(rate.Limit(r.options.RepairBytesPerSecond), repairBurst)
	return &repairer{replica: r, limiter: limiter, lossReported: make(chan struct{}, 1)}
}

func (p *repairer) reportLoss(ref object.Ref) {
	p.mutex.Lock()
	p.losses = append(p.losses, ref)
	p.mutex.Unlock()
	notify.Send(p.lossReported)
}

func (p *repairer) takeLosses() (losses []object.Ref) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	losses, p.losses = p.losses, nil
	p.deficitCount.Add(int64(len(losses)))
	return losses
}

func (p *repairer) countDeficits(local store.Status) int {
	if local.Failing && !p.countsFailingDisk.Load() {
		return local.Objects
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return len(p.losses) + int(p.deficitCount.Load())
}

// run starts again whenever the quorum, the set of eligible processes or the state of the local disk changes.
func (p *repairer) run() {
	r := p.replica
	ticker := time.NewTicker(repairRetryInterval)
	defer ticker.Stop()
	for hadQuorum := false; r.ctx.Err() == nil; {
		view, changed := r.options.Membership.GetView()
		if view.HasQuorum && !hadQuorum {
			hadQuorum = true
			if count := r.store.DiscardForeignObjects(r.options.GetRevision()); count > 0 {
				r.options.Logger.Warn("discarded segments that are not of this cluster's history", "count", count)
			}
		}
		wasFailing := r.store.GetStatus().Failing
		ctx, cancel := context.WithCancel(r.ctx)
		var group sync.WaitGroup
		if hadQuorum {
			group.Go(func() { p.runPasses(ctx, wasFailing) })
		} else {
			p.deficitCount.Store(int64(r.store.GetStatus().Objects))
		}
		for current := view; ctx.Err() == nil && haveSameProcesses(view, current) && r.store.GetStatus().Failing == wasFailing; {
			select {
			case <-changed:
				current, changed = r.options.Membership.GetView()
			case <-ticker.C:
			case <-ctx.Done():
			}
		}
		cancel()
		group.Wait()
	}
}

func haveSameProcesses(a, b *cluster.View) bool {
	return a.HasQuorum == b.HasQuorum && slices.EqualFunc(a.Servers, b.Servers, func(a, b cluster.Server) bool {
		return a.ID == b.ID && a.StartRevision == b.StartRevision && a.BootID == b.BootID && a.IsEligible() == b.IsEligible() && a.IsSlow() == b.IsSlow()
	})
}

// repairRun is the state of repair for one set of eligible processes.
type repairRun struct {
	*repairer
	// blocked holds the objects on two hosts of the only zone with eligible servers. Only another view lets them rise.
	blocked map[object.Key]struct{}
}

// runPasses examines all local objects, and does so again after the writes that were in progress at
// the change of view have ended. Otherwise it only retries failures and handles reported losses.
func (p *repairer) runPasses(ctx context.Context, isDiskFailing bool) {
	local, recheckAt := p.replica.store, monotonic.Now()+writeTimeout
	run, refs := repairRun{repairer: p, blocked: map[object.Key]struct{}{}}, local.ListObjects()
	for _, t := range p.replica.getTargets().ordered {
		t.state.refusesRepair.Store(false) // It may be from long ago, and a drain must not end on that.
	}
	// Whoever waits for a count of 0 before removing a server must not see the one of the previous view.
	p.deficitCount.Store(int64(len(refs)))
	p.countsFailingDisk.Store(isDiskFailing)
	for isRechecked := false; ; {
		refs = run.runPass(ctx, append(refs, p.takeLosses()...))
		var retry <-chan time.Time
		lossReported := p.lossReported
		if len(refs)+len(run.blocked) > 0 {
			lossReported = nil // A loss per write would repeat the pass without pause.
		}
		if lossReported == nil || !isRechecked {
			retry = time.After(repairRetryInterval)
		}
		select {
		case <-ctx.Done():
			return
		case <-lossReported:
		case <-retry:
		}
		if !isRechecked && monotonic.Now() > recheckAt {
			refs, isRechecked = append(refs, local.ListObjects()...), true
		}
	}
}

// runPass repairs refs, newest first, and returns those that need another attempt.
func (p *repairRun) runPass(ctx context.Context, refs []object.Ref) (remaining []object.Ref) {
	set := p.replica.getTargets()
	var excluded []*target
	// A server that is cut off would find every object lacking, and copy them all on its return.
	// A slow one leaves its link to the other holders' reads; they repair what it has.
	if self := set.targets[set.view.Self]; !set.view.HasQuorum || self == nil || self.IsSlow() {
		return refs
	} else if p.countsFailingDisk.Load() {
		excluded = []*target{self}
	}
	deficits := p.listDeficits(ctx, set, refs)
	if ctx.Err() != nil {
		return refs
	}
	var lastErr error
	for round := range slices.Chunk(deficits, repairRoundSize) {
		unavailable := slices.Concat(excluded, set.listUnavailable(repairLevel))
		deficitsByTarget := map[*target][]placement{}
		for _, deficit := range round {
			// A copy in the same zone is better than none while the other zone is unavailable.
			t := set.selectTarget(deficit.newSelection(unavailable))
			if t == nil {
				t = set.selectTarget(deficit.newSelection(excluded))
			}
			if t == nil || deficit.isUncertain {
				remaining = append(remaining, deficit.ref)
			} else {
				deficitsByTarget[t] = append(deficitsByTarget[t], deficit)
			}
		}
		for t, deficits := range deficitsByTarget { // The random order keeps the holders from choosing the same server.
			unrepaired, err := p.copyObjects(ctx, deficits, t)
			remaining, lastErr = append(remaining, unrepaired...), cmp.Or(err, lastErr)
		}
	}
	if lastErr != nil && ctx.Err() == nil {
		p.replica.options.Logger.Warn("repair is incomplete", "under_replicated", p.deficitCount.Load(), "error", lastErr)
	}
	return remaining
}

// listDeficits returns the objects among refs that repair may be able to raise, newest first. It updates blocked and deficitCount.
func (p *repairRun) listDeficits(ctx context.Context, set *targetSet, refs []object.Ref) []placement {
	maps.DeleteFunc(p.blocked, func(key object.Key, _ struct{}) bool { return p.replica.store.IsExpired(key) })
	refs = slices.DeleteFunc(slices.Clone(refs), func(ref object.Ref) bool { return p.replica.store.IsExpired(ref.Key) })
	deficits := findDeficits(ctx, set, refs)
	if ctx.Err() != nil {
		return nil
	}
	slices.SortStableFunc(deficits, func(a, b placement) int {
		return cmp.Or(cmp.Compare(b.ref.Revision, a.ref.Revision), cmp.Compare(a.ref.Nonce, b.ref.Nonce))
	})
	// refs has an object once for each time that it was written or reported.
	deficits = slices.CompactFunc(deficits, func(a, b placement) bool { return a.ref.Key == b.ref.Key })
	deficits = slices.DeleteFunc(deficits, func(deficit placement) bool {
		delete(p.blocked, deficit.ref.Key)
		if set.view.GetSelf().IsDraining() { // A drain must be able to end. The remaining holders keep counting and repairing the object.
			return deficit.getLevel() == redundancy.TwoHosts && !set.canRepairFully(measureSpread(deficit.holders...))
		}
		isBlocked := deficit.getLevel() == redundancy.TwoHosts && set.maxLevel == redundancy.TwoHosts
		if isBlocked {
			p.blocked[deficit.ref.Key] = struct{}{}
		}
		return isBlocked
	})
	p.deficitCount.Store(int64(len(deficits) + len(p.blocked)))
	return deficits
}

// copyObjects returns the objects that are still below redundancy.Full. It starts no copy after the first failure of t.
func (p *repairRun) copyObjects(ctx context.Context, deficits []placement, t *target) (remaining []object.Ref, err error) {
	group, startCtx := errgroup.WithContext(ctx)
	window, outcomes := semaphore.NewWeighted(repairWindow), slices.Repeat([]error{context.Canceled}, len(deficits))
	for index, deficit := range deficits {
		cost := max(deficit.ref.Size, minRepairCost)
		weight := int64(min(cost, repairWindow))
		if waitForTokens(startCtx, p.limiter, cost) != nil || window.Acquire(startCtx, weight) != nil {
			break
		}
		group.Go(func() error {
			defer window.Release(weight)
			outcomes[index] = p.copyObject(ctx, deficit.ref, t)
			if errors.Is(outcomes[index], ErrNotFound) || errors.Is(outcomes[index], ErrUnavailable) {
				return nil
			}
			return outcomes[index]
		})
	}
	err = group.Wait()
	if ctx.Err() == nil {
		t.state.refusesRepair.Store(err != nil)
	}
	for index, deficit := range deficits {
		if outcomes[index] == nil {
			deficit.holders = append(deficit.holders, t)
			deficit.ref.Holders = selectHolders(deficit.holders) // The next survey must find this copy.
		}
		// ErrNotFound means expired, or lost everywhere; either way nothing can be done.
		if errors.Is(outcomes[index], ErrNotFound) || deficit.getLevel() == redundancy.Full {
			p.deficitCount.Add(-1)
		} else {
			remaining, err = append(remaining, deficit.ref), cmp.Or(err, outcomes[index])
		}
	}
	return remaining, err
}

func waitForTokens(ctx context.Context, limiter *rate.Limiter, count int) error {
	for ; count > 0; count -= repairBurst {
		if err := limiter.WaitN(ctx, min(count, repairBurst)); err != nil {
			return err
		}
	}
	return nil
}

func (p *repairer) copyObject(ctx context.Context, ref object.Ref, t *target) error {
	content, err := p.replica.Read(ctx, ref)
	if err != nil {
		return err
	}
	defer content.Release()
	ref.Holders = [copyCount]cluster.ServerID{p.replica.getTargets().view.Self, t.ID}
	outcome := make(chan error, 1)
	cancel := t.startPut(ref, content, repairLevel, classWrite, func(err error) { outcome <- err })
	defer cancel()
	// A late put may still be in transit. It has arrived once a later query is answered, which fails if the stream stalls.
	expired := make(chan struct{})
	timer := time.AfterFunc(writeTimeout-timing.Failure, func() {
		t.startQuery(classWrite, refList{ref}, func([]byte) { time.AfterFunc(timing.Failure, func() { close(expired) }) })
	})
	defer timer.Stop()
	select {
	case err = <-outcome:
	case <-expired:
		err = fmt.Errorf("server %s: timeout after %v", t.Name, writeTimeout)
	case <-ctx.Done():
		return ctx.Err()
	}
	if err == nil {
		p.copyCount.Add(1)
	} else if !errors.Is(err, ErrNotFound) {
		t.reportLate()
	}
	return err
}
