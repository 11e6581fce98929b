// Package verification decides which results other workers compare with their sources, who does
// that, and when their verdicts remove a worker. It is a state machine without network or clock.
//
// Results are checked once published, so a check delays no job. A check starts with one verifier. If
// that one finds wrong pictures, a panel of others compares the same frames.
package verification

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/pocket-arena/sparecast/internal/media"
)

const (
	// MinWorkerCount is the smallest pool in which a worker can be removed.
	MinWorkerCount = 1 + minAgreeingCount
	// Interval is the mean time between two checks of a worker. With FFmpeg that costs 2% of one core.
	Interval = 6 * media.TargetDuration
	// VerdictTimeout allows for the jobs that a verifier holds already, which run first.
	VerdictTimeout = 3 * media.TargetDuration

	// intervalJitter is the share of Interval by which each one varies, so that no worker can predict its check.
	intervalJitter = 0.25
	// retryDelay follows a check without a decision. It doubles up to Interval, because such checks cost more.
	retryDelay = media.TargetDuration / 2
	// peakRateFactor limits the rate of checks, relative to the usual one, when many workers join together.
	peakRateFactor = 2
	// reducedRateFactor replaces peakRateFactor while the links are nearly full.
	reducedRateFactor = 0.25
	// minBurst is the number of checks that can start at once in a small pool.
	minBurst = 8
)

// WorkerID names one connection of a worker, as in the scheduler.
type WorkerID uint64

type worker struct {
	id   WorkerID
	name string // POOL/NAME, the same across servers and connections.
	// isVerified is set while the latest verdict on the worker says that its pictures are right.
	isVerified bool
	approver   string // The verifier of the latest check that ended with OutcomeRight.
	hasCheck   bool   // A check of its result is running.
	disputes   disputeRecord
	retryDelay time.Duration
	dueAt      time.Duration
	listIndex  int
	// nextForeignCheckAt is when it may next give the first verdict on another pool's worker.
	nextForeignCheckAt time.Duration
}

// Policy holds the state of one server's workers. It is not safe for concurrent use.
type Policy struct {
	random        *rand.Rand
	workersByID   map[WorkerID]*worker
	workersByPool map[string]workerList
	// workersByApprover keeps a mass loss of workers from visiting all others for each.
	workersByApprover map[string][]*worker
	detached          detachedWorkers

	tokens       float64 // Checks that may start now.
	refilledAt   time.Duration
	reducedUntil time.Duration // See ReduceRate.
	// alertUntil ends the shorter intervals after a removal. Faults are correlated, as after a bad update.
	alertUntil time.Duration
}

// New returns a policy without workers. Workers must not be able to predict random.
func New(random *rand.Rand) *Policy {
	return &Policy{
		random: random, workersByID: make(map[WorkerID]*worker), workersByPool: make(map[string]workerList), workersByApprover: make(map[string][]*worker),
		detached: detachedWorkers{dueTimes: make(map[string]time.Duration)}, tokens: minBurst,
	}
}

// AddWorker attaches a worker, whose first result is due for a check.
func (p *Policy) AddWorker(id WorkerID, name string) {
	pool := getPool(name)
	w := &worker{id: id, name: name, listIndex: len(p.workersByPool[pool])}
	p.workersByID[id], p.workersByPool[pool] = w, append(p.workersByPool[pool], w)
}

// RemoveWorker detaches a worker. Those that it has approved are due for a check, because it may have been wrong.
func (p *Policy) RemoveWorker(id WorkerID) {
	w := p.workersByID[id]
	if w == nil {
		return
	}
	delete(p.workersByID, id)
	pool := getPool(w.name)
	workers := p.workersByPool[pool]
	last := len(workers) - 1
	workers.swap(w.listIndex, last)
	if p.workersByPool[pool] = slices.Delete(workers, last, last+1); last == 0 {
		delete(p.workersByPool, pool)
	}
	p.setApprover(w, "")
	for _, other := range p.workersByApprover[w.name] {
		other.approver, other.dueAt = "", 0
	}
	delete(p.workersByApprover, w.name)
}

func (p *Policy) setApprover(w *worker, approver string) {
	if remaining := slices.DeleteFunc(p.workersByApprover[w.approver], func(other *worker) bool { return other == w }); len(remaining) > 0 {
		p.workersByApprover[w.approver] = remaining
	} else {
		delete(p.workersByApprover, w.approver)
	}
	if w.approver = approver; approver != "" {
		p.workersByApprover[approver] = append(p.workersByApprover[approver], w)
	}
}

func (p *Policy) iterateWorkers(yield func(*worker) bool) {
	for _, workers := range p.workersByPool {
		for _, w := range workers {
			if !yield(w) {
				return
			}
		}
	}
}

// CountVerified returns the number of workers whose latest verdict is good.
func (p *Policy) CountVerified() (count int) {
	for w := range p.iterateWorkers {
		if w.isVerified {
			count++
		}
	}
	return count
}

// StartCheck is called when a worker's result is published. It returns nil unless that result is to
// be checked; the caller then collects the verdicts and calls FinishCheck.
func (p *Policy) StartCheck(now time.Duration, id WorkerID) *Check {
	w := p.workersByID[id]
	if w == nil || w.hasCheck || now < w.dueAt || !p.takeToken(now, w.isVerified) {
		return nil
	}
	w.hasCheck = true
	check := p.StartTrialCheck(w.name)
	check.startedAt, check.suspect = now, id
	if w.approver != "" {
		check.lastPool = getPool(w.approver) // So no pool alone keeps a wrong worker, whether its own or another's.
	}
	for _, other := range p.workersByApprover[w.name] {
		check.approvedNames = append(check.approvedNames, other.name)
	}
	return check
}

// ReduceRate makes checks rarer for a while. Each transfers a source and a result once more.
func (p *Policy) ReduceRate(now time.Duration) { p.reducedUntil = now + media.TargetDuration }

// takeToken reports whether the rate limit allows another check, and counts it.
func (p *Policy) takeToken(now time.Duration, isVerified bool) bool {
	rate := peakRateFactor * float64(max(len(p.workersByID), minBurst)) / Interval.Seconds()
	burst := max(minBurst, rate)
	if now < p.reducedUntil {
		rate *= reducedRateFactor / peakRateFactor
	}
	p.tokens, p.refilledAt = min(burst, p.tokens+rate*(now-p.refilledAt).Seconds()), now
	// Workers that are new or accused go first: the others leave them half of the burst.
	if p.tokens < 1 || (isVerified && p.tokens < burst/2) {
		return false
	}
	p.tokens--
	return true
}

// drawInterval returns the time until a worker's next check.
func (p *Policy) drawInterval(now time.Duration) time.Duration {
	interval := float64(Interval) * (1 + intervalJitter*(2*p.random.Float64()-1))
	if now < p.alertUntil {
		interval /= peakRateFactor
	}
	return time.Duration(interval)
}

// StartTrialCheck is StartCheck for the unpublished result of a worker on trial. It has no rate limit,
// and leaves the worker's first published result due for a check.
func (p *Policy) StartTrialCheck(name string) *Check {
	pool := getPool(name)
	return &Check{Seed: p.random.Int64(), pool: pool, lastPool: pool, participants: []string{name}, verdictsByPool: map[string]tally{}}
}

// FinishCheck returns the outcome of a check. After OutcomeWrong the caller removes the worker.
func (p *Policy) FinishCheck(now time.Duration, check *Check) Outcome {
	outcome := check.getOutcome()
	if outcome == OutcomeWrong {
		p.alertUntil = now + 2*Interval
	}
	w := p.workersByID[check.suspect]
	if w == nil {
		return outcome
	}
	w.retryDelay = min(max(retryDelay, 2*w.retryDelay), Interval)
	w.hasCheck, w.dueAt = false, now+w.retryDelay
	switch outcome {
	case OutcomeRight:
		w.disputes = disputeRecord{}
		if p.hasApprovedMeanwhile(w, check) { // The next check excludes that verifier.
			break
		}
		p.setApprover(w, check.approver)
		w.isVerified, w.retryDelay, w.dueAt = true, 0, check.startedAt+p.drawInterval(now)
	case OutcomeDisputed:
		w.isVerified = false
		w.disputes.addCheck(check)
	case OutcomeWrong:
		w.isVerified = false
	}
	return outcome
}

// hasApprovedMeanwhile reports whether the suspect has approved its own approver since its check began.
func (p *Policy) hasApprovedMeanwhile(suspect *worker, check *Check) bool {
	for _, other := range p.workersByApprover[suspect.name] {
		if other.name == check.approver && !slices.Contains(check.approvedNames, other.name) {
			return true
		}
	}
	return false
}
