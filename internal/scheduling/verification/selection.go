package verification

import (
	"maps"
	"slices"
	"time"
)

// minForeignCheckInterval limits a worker's first verdicts on other pools to about 10% of one core. Pools are drawn
// whatever their size, so a large one would otherwise fill a small one with checks.
const minForeignCheckInterval = Interval / 4

// Round describes the verifiers to ask next. Servers exchange it as JSON.
type Round struct {
	Count         int      `json:"count"`
	Excluded      []string `json:"excluded"` // Names.
	ExcludedPools []string `json:"excluded_pools,omitempty"`
	SuspectPool   string   `json:"suspect_pool,omitempty"`
	// LastPool is drawn after all others.
	LastPool string `json:"last_pool,omitempty"`
	// Suspect, if set, is the only verifier: it is asked to check its own result. A server of release 0.3 draws another.
	Suspect string `json:"suspect,omitempty"`
}

// SelectVerifiers returns up to round.Count workers, with distinct names that are not excluded, for which isUsable
// holds. The pools take turns, in a random order, so none gains a place on a panel by having more names.
func (p *Policy) SelectVerifiers(now time.Duration, round Round, isUsable func(WorkerID) bool) (selected []WorkerID) {
	if round.Suspect != "" {
		if w := p.drawWorker(round.SuspectPool, func(w *worker) bool { return w.name == round.Suspect && isUsable(w.id) }); w != nil {
			selected = append(selected, w.id)
		}
		return selected
	}
	var pools []string
	for _, pool := range slices.Sorted(maps.Keys(p.workersByPool)) {
		if pool != round.LastPool && !slices.Contains(round.ExcludedPools, pool) {
			pools = append(pools, pool)
		}
	}
	p.random.Shuffle(len(pools), func(i, j int) { pools[i], pools[j] = pools[j], pools[i] })
	if !slices.Contains(round.ExcludedPools, round.LastPool) {
		pools = append(pools, round.LastPool)
	}
	excluded := slices.Clip(round.Excluded)
	for _, limitsRate := range []bool{true, false} {
		for turns := slices.Clone(pools); len(turns) > 0 && len(selected) < round.Count; turns = turns[1:] {
			isLimited := limitsRate && round.Count == 1 && turns[0] != round.SuspectPool
			w := p.drawWorker(turns[0], func(w *worker) bool {
				return (!isLimited || now >= w.nextForeignCheckAt) && !slices.Contains(excluded, w.name) && isUsable(w.id)
			})
			if w == nil {
				continue
			}
			if isLimited {
				w.nextForeignCheckAt = now + minForeignCheckInterval
			}
			selected, excluded, turns = append(selected, w.id), append(excluded, w.name), append(turns, turns[0])
		}
	}
	return selected
}

// drawWorker returns an eligible worker of a pool, or nil. It takes an unverified one only if there is no other, as in
// a new cluster. Each draw is independent: workers that joined together tend to be wrong together.
func (p *Policy) drawWorker(pool string, isEligible func(*worker) bool) (unverified *worker) {
	workers := p.workersByPool[pool]
	for index := range workers {
		workers.swap(index, index+p.random.IntN(len(workers)-index))
		if w := workers[index]; (w.isVerified || unverified == nil) && isEligible(w) {
			if w.isVerified {
				return w
			}
			unverified = w
		}
	}
	return unverified
}

// workerList holds the workers of one pool, each at its listIndex.
type workerList []*worker

func (l workerList) swap(i, j int) {
	l[i], l[j] = l[j], l[i]
	l[i].listIndex, l[j].listIndex = i, j
}
