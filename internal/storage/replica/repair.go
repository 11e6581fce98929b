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
	"golang.org/x/time/rate"

	"github.com/pocket-arena/sparecast/internal/cluster"
	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
	"github.com/pocket-arena/sparecast/internal/platform/notify"
	"github.com/pocket-arena/sparecast/internal/platform/priority"
	"github.com/pocket-arena/sparecast/internal/storage/object"
)

const (
	repairLevel = priority.Lowest
	// repairWindow bounds the bytes of the copies in progress, to all peers together. Repair is then about
	// one TCP flow, which takes an idle link but only a share of a busy one, however many servers there are.
	repairWindow        = 4 << 20
	repairRetryInterval = time.Second
	// minRepairCost is charged for a small object, so that the byte rate also bounds the object rate.
	minRepairCost = 32 << 10
	// repairBurst is the most that the limiter grants at once.
	repairBurst = 4 << 20
)

// repairer restores two copies of the objects that this server has. Every holder does so on its
// own, without coordination, because a put is idempotent.
type repairer struct {
	replica      *Replica
	limiter      *rate.Limiter
	lossReported chan struct{}
	deficitCount atomic.Int64
	copyCount    atomic.Int64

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

func (p *repairer) countDeficits() int {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return len(p.losses) + int(p.deficitCount.Load())
}

// run starts again whenever the quorum, the set of eligible processes or the state of the local disk changes.
func (p *repairer) run() {
	r := p.replica
	ticker := time.NewTicker(repairRetryInterval)
	defer ticker.Stop()
	for r.ctx.Err() == nil {
		view, changed := r.options.Membership.GetView()
		wasFailing := r.store.GetStatus().Failing
		ctx, cancel := context.WithCancel(r.ctx)
		var group sync.WaitGroup
		group.Go(func() { p.runPasses(ctx) })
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
		return a.ID == b.ID && a.StartRevision == b.StartRevision && a.IsEligible() == b.IsEligible() && a.Slow == b.Slow
	})
}

// runPasses examines all local objects, and does so again after the writes that were in progress at
// the change of view have ended. Otherwise it only retries failures and handles reported losses.
func (p *repairer) runPasses(ctx context.Context) {
	local, recheckAt := p.replica.store, monotonic.Now()+writeTimeout
	refs := local.ListObjects()
	// Whoever waits for a count of 0 before removing a server must not see the one of the previous view.
	p.deficitCount.Store(int64(len(refs)))
	for isRechecked := false; ; {
		refs = p.runPass(ctx, append(refs, p.takeLosses()...))
		var retry <-chan time.Time
		lossReported := p.lossReported
		if len(refs) > 0 {
			lossReported = nil // A loss per write would repeat the survey of refs without pause.
		}
		if len(refs) > 0 || !isRechecked {
			retry = time.After(repairRetryInterval)
		}
		select {
		case <-ctx.Done():
			return
		case <-lossReported:
		case <-retry:
		}
		if !isRechecked && monotonic.Now() > recheckAt {
			refs, isRechecked = local.ListObjects(), true
		}
	}
}

// runPass repairs refs, newest first, and returns those that still lack a copy.
func (p *repairer) runPass(ctx context.Context, refs []object.Ref) (remaining []object.Ref) {
	set := p.replica.getTargets()
	// A server that is cut off would find every object lacking, and copy them all on its return.
	// A slow one leaves its link to the other holders' reads; they repair what it has.
	if self := set.targets[set.view.Self]; !set.view.HasQuorum || self == nil || self.Slow {
		return refs
	}
	refs = slices.DeleteFunc(refs, func(ref object.Ref) bool { return p.replica.store.IsExpired(ref.Key) })
	deficits := findDeficits(ctx, set, refs)
	if ctx.Err() != nil {
		return refs
	}
	slices.SortFunc(deficits, func(a, b placement) int {
		return cmp.Or(cmp.Compare(b.ref.Revision, a.ref.Revision), cmp.Compare(a.ref.Nonce, b.ref.Nonce))
	})
	// refs has an object once for each time that it was written or reported.
	deficits = slices.CompactFunc(deficits, func(a, b placement) bool { return a.ref.Key == b.ref.Key })
	p.deficitCount.Store(int64(len(deficits)))
	repaired := make([]bool, len(deficits))
	var group errgroup.Group
	window := semaphore.NewWeighted(repairWindow)
	for index, deficit := range deficits {
		if deficit.isUncertain || set.selectTarget(deficit.ref, 0, deficit.holders, deficit.holders) == nil {
			continue
		}
		cost := max(deficit.ref.Size, minRepairCost)
		weight := int64(min(cost, repairWindow))
		if waitForTokens(ctx, p.limiter, cost) != nil || window.Acquire(ctx, weight) != nil {
			break
		}
		group.Go(func() error {
			defer window.Release(weight)
			err := p.copyObject(ctx, deficit.ref, set.selectTarget(deficit.ref, 0, deficit.holders, deficit.holders))
			// ErrNotFound means expired, or lost everywhere; either way nothing can be done.
			if repaired[index] = errors.Is(err, ErrNotFound) || err == nil && len(deficit.holders)+1 >= copyCount; repaired[index] {
				p.deficitCount.Add(-1)
				return nil
			}
			return err
		})
	}
	if err := group.Wait(); err != nil && ctx.Err() == nil {
		p.replica.options.Logger.Warn("repair is incomplete", "under_replicated", p.deficitCount.Load(), "error", err)
	}
	for index, deficit := range deficits {
		if !repaired[index] {
			remaining = append(remaining, deficit.ref)
		}
	}
	return remaining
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
	cancel := t.startPut(ref, content, repairLevel, func(err error) { outcome <- err })
	defer cancel()
	select {
	case err = <-outcome:
	case <-time.After(writeTimeout):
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
