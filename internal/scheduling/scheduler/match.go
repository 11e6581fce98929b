package scheduler

import (
	"slices"

	"github.com/pocket-arena/sparecast/internal/scheduling/job"
)

// maxCandidateCount bounds the workers that are sized for one assignment.
const maxCandidateCount = 3

// matchJobs gives waiting jobs to available workers, in three passes:
//
//  1. The lowest rendition alone, where it should wait no longer.
//  2. The jobs that planQueue has not deferred, by earliest deadline, or in a backlog as chooseSegments decides.
//  3. The deferred jobs, in case the plan was pessimistic, starting with those that have the most time.
func (s *Scheduler) matchJobs() {
	if s.available.workerCount > 0 {
		s.startProbes()
	}
	s.matchSegments(earliestFirst, s.selectUrgentJobs)
	s.chooseSegments()
	s.matchSegments(earliestFirst, func(g *segment) job.RenditionSet { return ^g.deferred })
	s.matchSegments(latestFirst, s.selectDeferredJobs)
	s.needsMatch = false
}

// selectUrgentJobs returns the lowest rendition if its deadline is near, or if no speed is known yet. If a second decode is cheaper
// than that job itself, it does not wait behind a backlog at all.
func (s *Scheduler) selectUrgentJobs(g *segment) job.RenditionSet {
	if g.deadline-s.now < s.tuning.UrgentTime || s.model.speedSampleCount == 0 ||
		s.now-g.queuedAt > s.leaseDuration && !g.isHandedOver && g.pending.Contains(0) && g.isDecodingCheap {
		return job.LowestRendition
	}
	return 0
}

// selectDeferredJobs repeats the jobs of a previous owner only while many slots are idle.
func (s *Scheduler) selectDeferredJobs(g *segment) job.RenditionSet {
	if g.isHandedOver && !s.hasIdleSlots {
		return 0
	}
	return g.deferred
}

// direction is the step between the indexes of a pass over the queue.
type direction int

const (
	earliestFirst direction = 1
	latestFirst   direction = -1
)

// matchSegments is one pass.
func (s *Scheduler) matchSegments(step direction, selectJobs func(*segment) job.RenditionSet) {
	index, current := 0, s.describeOffer()
	if step == latestFirst {
		index = len(s.queue) - 1
	}
	for index >= 0 && index < len(s.queue) && s.available.workerCount > 0 {
		g := s.queue[index]
		s.stepCount += visitSteps
		for jobs := g.pending & selectJobs(g); s.available.workerCount > 0 && !g.mismatch.excludesJobs(jobs, current, s.now); jobs = g.pending & selectJobs(g) {
			if s.assignFastestWorker(g, jobs) {
				current = s.describeOffer()
			} else {
				s.recordMismatch(g, jobs, current)
			}
		}
		if g.pending != 0 || step == latestFirst { // Otherwise its successor has taken its index.
			index += int(step)
		}
	}
}

// assignFastestWorker prefers fast workers, because they need the fewest slices. A worker whose speed
// is unknown goes first, which measures it, except for work that has been lost once.
func (s *Scheduler) assignFastestWorker(g *segment, renditions job.RenditionSet) bool {
	// A worker that can finish nothing stays in probeBucket, so it must not hide those behind it.
	probes := &s.available.buckets[probeBucket]
	for index := 0; index < min(probes.Len(), maxCandidateCount) && !g.hasLostPart; index++ {
		if w := probes.Front().Value.(*worker); s.tryAssignment(g, renditions&s.selectAllowedJobs(g, w), w) {
			return true
		}
		probes.MoveToBack(probes.Front())
	}
	candidateCount := 0
	for w := range s.available.iterateDownward(probeBucket - 1) {
		allowed := renditions & s.selectAllowedJobs(g, w)
		if allowed == 0 {
			continue
		}
		if candidateCount++; candidateCount > maxCandidateCount {
			break
		}
		if s.tryAssignment(g, allowed, w) {
			return true
		}
	}
	return false
}

func (s *Scheduler) tryAssignment(g *segment, renditions job.RenditionSet, w *worker) bool {
	// A long delay before each encode is more often a hidden queue than a slow link, and then unpredictable.
	if renditions == 0 || renditions == job.LowestRendition && w.fetchTime > s.leaseDuration && g.hasLostPart && len(s.workers) > maxCandidateCount {
		return false
	}
	s.limitSlowEffort(g)
	sized, found := s.sizeAssignment(g, renditions, w)
	if !found || w.findAttempt(sized.Bundle) != nil {
		return false
	}
	s.startAttempt(g, sized, w)
	return true
}

// selectAllowedJobs returns all jobs if w can attempt the segment. If no worker can, one whose bundle is late may
// hedge its lowest rendition, which is much shorter alone. That is useless while a transfer delays the bundle.
func (s *Scheduler) selectAllowedJobs(g *segment, w *worker) job.RenditionSet {
	if s.canAttempt(g, w) {
		return ^job.RenditionSet(0)
	}
	preventsHedge := func(a *attempt) bool {
		return a.worker == w && a.isLate && (a.Renditions == job.LowestRendition || a.phase != encoding || a.fraction == 0)
	}
	couldTry := func(other *worker) bool { return other.isActive(s.now) && s.canAttempt(g, other) }
	if s.isExcludedByInputErrors(g, w) || slices.ContainsFunc(g.attempts, preventsHedge) || slices.ContainsFunc(s.workers, couldTry) {
		return 0
	}
	return job.LowestRendition
}

// canAttempt excludes a worker that has failed the segment, or is late or has slowed down with it, while others could try.
func (s *Scheduler) canAttempt(g *segment, w *worker) bool {
	isLate := slices.ContainsFunc(g.attempts, func(a *attempt) bool {
		return a.worker == w && (a.isLate || a.isAtRisk && a.getSlowdown() > minHostSlowdown && len(s.workers) > 1)
	})
	couldTry := func(other *worker) bool {
		return other.isActive(s.now) && !slices.Contains(g.failedWorkers, other.id) && !s.isExcludedByInputErrors(g, other)
	}
	return !isLate && !s.isExcludedByInputErrors(g, w) && (!slices.Contains(g.failedWorkers, w.id) || !slices.ContainsFunc(s.workers, couldTry))
}
