package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/pocket-arena/sparecast/internal/cluster"
	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
	"github.com/pocket-arena/sparecast/internal/platform/notify"
	"github.com/pocket-arena/sparecast/internal/platform/priority"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
	"github.com/pocket-arena/sparecast/internal/storage/bytelimit"
	"github.com/pocket-arena/sparecast/internal/storage/object"
	"github.com/pocket-arena/sparecast/internal/storage/redundancy"
	"github.com/pocket-arena/sparecast/internal/storage/store"
	"github.com/pocket-arena/sparecast/internal/storage/writelatency"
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
)

// repairer raises the objects that this server has to redundancy.Full. Every holder does so on its
// own, without coordination, because a put is idempotent.
type repairer struct {
	replica                  *Replica
	holders                  holderIndex
	limiter                  *bytelimit.Limiter
	lossReported             chan struct{}
	deficitCount             atomic.Int64
	copyCount, surveyedCount atomic.Int64
	// countsFailingDisk is set while deficitCount is from passes that began with a failing disk.
	countsFailingDisk atomic.Bool

	mutex  sync.Mutex
	losses []object.Ref // Objects that may lack a copy, and that no pass has seen yet.
}

func newRepairer(r *Replica) *repairer {
	limiter := bytelimit.New(float64(r.options.RepairBytesPerSecond))
	return &repairer{
		replica: r, limiter: limiter, lossReported: make(chan struct{}, 1),
		holders: holderIndex{store: r.store, corrections: map[object.Key]object.Ref{}},
	}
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

// run looks for work whenever the quorum, the set of eligible processes or the state of the local disk changes.
func (p *repairer) run() {
	r := p.replica
	ticker := time.NewTicker(repairRetryInterval)
	defer ticker.Stop()
	work := newBacklog(p)
	for hadQuorum := false; r.ctx.Err() == nil; {
		set := r.getTargets()
		view, changed := set.view, set.changed
		if view.HasQuorum && !hadQuorum {
			hadQuorum = true
			if count := r.store.DiscardForeignObjects(r.options.GetRevision()); count > 0 {
				r.options.Logger.Warn("discarded segments that are not of this cluster's history", "count", count)
			}
		}
		wasFailing := r.store.GetStatus().Failing
		ctx, cancel := context.WithCancel(r.ctx)
		var group sync.WaitGroup
		// A server that is cut off would find every object lacking, and copy them all on its return.
		// A slow one leaves its link to the other holders' reads; they repair what it has.
		isIdle := !view.HasQuorum || set.targets[view.Self] == nil || view.GetSelf().IsSlow()
		if !isIdle {
			group.Go(func() { work.run(ctx, set, wasFailing) })
		}
		for current := view; ctx.Err() == nil && haveSameProcesses(view, current) && r.store.GetStatus().Failing == wasFailing; {
			if isIdle {
				work.recordIdleness()
			}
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
	return a.HasQuorum == b.HasQuorum && slices.EqualFunc(a.Servers, b.Servers, isSameProcess)
}

// repairObjects sends each deficit to one more server, and returns those that are still below redundancy.Full.
func (p *repairer) repairObjects(ctx context.Context, set *targetSet, deficits []placement) (remaining []object.Ref, lastErr error) {
	var excluded []*target
	if p.countsFailingDisk.Load() {
		excluded = []*target{set.targets[set.view.Self]}
	}
	set.compareSpace()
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
	return remaining, lastErr
}

// copyObjects returns the objects that are still below redundancy.Full. It starts no copy after the first failure of t.
func (p *repairer) copyObjects(ctx context.Context, deficits []placement, t *target) (remaining []object.Ref, err error) {
	group, startCtx := errgroup.WithContext(ctx)
	window, outcomes := semaphore.NewWeighted(repairWindow), slices.Repeat([]error{context.Canceled}, len(deficits))
	for index, deficit := range deficits {
		cost := max(deficit.ref.Size, minRepairCost)
		weight := int64(min(cost, repairWindow))
		if !p.waitForBudget(startCtx) || p.limiter.WaitForBytes(startCtx, cost) != nil || window.Acquire(startCtx, weight) != nil {
			break
		}
		group.Go(func() error {
			defer window.Release(weight)
			outcomes[index] = p.copyObject(ctx, deficit, t)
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
			p.holders.recordHolders(deficit.ref)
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

// waitForBudget limits repair to a share of the useful work while that lacks room. It returns false if ctx has ended.
func (p *repairer) waitForBudget(ctx context.Context) bool {
	for {
		limit, isLimited := p.findAllowance()
		if budgets := &p.replica.budgets; !isLimited || budgets.isIdle() || budgets.trySpend(expenseRepair, limit) {
			return true
		}
		if !monotonic.Sleep(ctx, timing.Poll) {
			return false
		}
	}
}

func (p *repairer) findAllowance() (limit allowance, isLimited bool) {
	r := p.replica
	if r.options.AreLinksBusy != nil && r.options.AreLinksBusy() {
		return busyLinksAllowance, true
	}
	isCongested := r.writeHedging[classWrite][priority.Highest].getMeanLatency() > writelatency.Congested
	return sheddableAllowance, isCongested || r.options.IsCPUBusy != nil && r.options.IsCPUBusy()
}

func (p *repairer) copyObject(ctx context.Context, deficit placement, t *target) error {
	ref := deficit.ref
	content, err := p.replica.Read(ctx, ref)
	if err != nil {
		return err
	}
	defer content.Release()
	ref.Holders = selectHolders(append([]*target{t}, deficit.holders...))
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
