package scheduler

import (
	"slices"

	"github.com/pocket-arena/sparecast/internal/scheduling/job"
)

const (
	// maxCandidateCount bounds the workers that are sized for one assignment.
	maxCandidateCount = 3
	// maxSkipCount bounds the segments for which one pass finds no worker.
	maxSkipCount = 256
	// In a queue above longQueueLength, jobs that found no worker are tried again only on a faster one, or at the next sweep.
	longQueueLength = 64
)

// matchJobs gives waiting jobs to available workers, in three passes:
//
//  1. The lowest rendition alone, where it should wait no longer.
//  2. The jobs that planQueue has not deferred, by earliest deadline. A retry has no other priority.
//  3. The deferred jobs, in case the plan was pessimistic, starting with those that have the most time.
func (s *Scheduler) matchJobs() {
	defer func() { s.needsMatch = false }()
	if s.available.workerCount == 0 {
		return
	}
	s.startProbes()
	s.matchSegments(s.queue, s.selectUrgentJobs)
	s.matchSegments(s.queue, func(g *segment) job.RenditionSet { return ^g.deferred })
	if s.available.workerCount > 0 {
		latestFirst := slices.Clone(s.queue)
		slices.Reverse(latestFirst)
		s.matchSegments(latestFirst, func(g *segment) job.RenditionSet { return g.deferred })
	}
}

// selectUrgentJobs returns the lowest rendition if its deadline is near, or if no speed is known yet. If a second decode is cheaper
// than that job itself, it does not wait behind a backlog at all.
func (s *Scheduler) selectUrgentJobs(g *segment) job.RenditionSet {
	if g.deadline-s.now < s.tuning.UrgentTime || s.model.speedSampleCount == 0 ||
		s.now-g.queuedAt > s.leaseDuration && g.pending.Contains(0) && s.isDecodingCheap(g) {
		return job.LowestRendition
	}
	return 0
}

// isDecodingCheap reports whether a decode costs less than the rest of the lowest rendition's job.
func (s *Scheduler) isDecodingCheap(g *segment) bool {
	return g.lowestOutput.Width > 0 && 2*s.model.costs[decodeIndex]*countSourcePixels(g.info) < s.model.costs.estimateJobWork(g.info, 0, g.lowestOutput)
}

func (s *Scheduler) matchSegments(segments []*segment, selectJobs func(*segment) job.RenditionSet) {
	s.segmentBuffer = append(s.segmentBuffer[:0], segments...) // An assignment may dequeue its segment.
	defer clear(s.segmentBuffer)
	skipCount := 0
	for _, g := range s.segmentBuffer {
		if s.available.workerCount == 0 || skipCount == maxSkipCount {
			return
		}
		fastestBucket := s.available.findFastestBucket()
		if fastestBucket > g.unmatchedBucket {
			g.unmatched = 0
		}
		for jobs := g.pending & selectJobs(g); jobs&^g.unmatched != 0; jobs = g.pending & selectJobs(g) {
			if !s.assignFastestWorker(g, jobs) {
				if len(s.queue) > longQueueLength && s.available.workerCount > 0 {
					g.unmatched, g.unmatchedBucket = g.unmatched|jobs, s.available.findFastestBucket()
				}
				skipCount++
				break
			}
		}
	}
}

// assignFastestWorker prefers fast workers, because they need the fewest slices. A worker whose speed
// is unknown goes first, which measures it, except for work that has been lost once.
func (s *Scheduler) assignFastestWorker(g *segment, renditions job.RenditionSet) bool {
	// A worker that can finish nothing stays in probeBucket, so it must not hide those behind it.
	probes := &s.available.buckets[probeBucket]
	for index := 0; index < min(probes.Len(), maxCandidateCount) && !g.hasLostPart; index++ {
		if w := probes.Front().Value.(*worker); s.canAttempt(g, w) && s.tryAssignment(g, renditions, w) {
			return true
		}
		probes.MoveToBack(probes.Front())
	}
	candidateCount := 0
	for w := range s.available.iterateDownward(probeBucket - 1) {
		if !s.canAttempt(g, w) {
			continue
		}
		if candidateCount++; candidateCount > maxCandidateCount {
			break
		}
		if s.tryAssignment(g, renditions, w) {
			return true
		}
	}
	return false
}

func (s *Scheduler) tryAssignment(g *segment, renditions job.RenditionSet, w *worker) bool {
	// A long delay before each encode is more often a hidden queue than a slow link, and then unpredictable.
	if renditions == job.LowestRendition && w.fetchTime > s.leaseDuration && g.hasLostPart && len(s.workers) > maxCandidateCount {
		return false
	}
	sized, found := s.sizeAssignment(g, renditions, w)
	if !found || w.findAttempt(sized.Bundle) != nil {
		return false
	}
	s.startAttempt(g, sized, w)
	return true
}

// canAttempt excludes a worker that has failed the segment, or is late with it, while others could try.
func (s *Scheduler) canAttempt(g *segment, w *worker) bool {
	isLate := slices.ContainsFunc(g.attempts, func(a *attempt) bool { return a.worker == w && a.isLate })
	couldTry := func(other *worker) bool {
		return other.isActive(s.now) && !slices.Contains(g.failedWorkers, other.id) && !s.isExcludedByInputErrors(g, other)
	}
	return !isLate && !s.isExcludedByInputErrors(g, w) && (!slices.Contains(g.failedWorkers, w.id) || !slices.ContainsFunc(s.workers, couldTry))
}
