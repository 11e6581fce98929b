package scheduler

import (
	"slices"

	"github.com/pocket-arena/sparecast/internal/scheduling/job"
)

const (
	// maxCandidateCount bounds the workers examined for one assignment.
	maxCandidateCount = 8
	// maxSkipCount bounds the segments for which one pass finds no worker.
	maxSkipCount = 32
)

// matchJobs gives waiting jobs to available workers, in three passes:
//
//  1. The lowest rendition alone, where its deadline is near.
//  2. The jobs that planQueue has not deferred, by earliest deadline. A retry has no other priority.
//  3. The deferred jobs, in case the plan was pessimistic, starting with those that have the most time.
func (s *Scheduler) matchJobs() {
	defer func() { s.needsMatch = false }()
	if s.available.workerCount == 0 {
		return
	}
	s.matchSegments(s.queue[:s.queue.findIndex(s.now+s.tuning.UrgentTime)], func(*segment) job.RenditionSet { return job.LowestRendition })
	s.matchSegments(s.queue, func(g *segment) job.RenditionSet { return ^g.deferred })
	if s.available.workerCount > 0 {
		latestFirst := slices.Clone(s.queue)
		slices.Reverse(latestFirst)
		s.matchSegments(latestFirst, func(g *segment) job.RenditionSet { return g.deferred })
	}
}

func (s *Scheduler) matchSegments(segments []*segment, selectJobs func(*segment) job.RenditionSet) {
	s.segmentBuffer = append(s.segmentBuffer[:0], segments...) // An assignment may dequeue its segment.
	defer clear(s.segmentBuffer)
	skipCount := 0
	for _, g := range s.segmentBuffer {
		if s.available.workerCount == 0 || skipCount == maxSkipCount {
			return
		}
		for g.pending&selectJobs(g) != 0 {
			if !s.assignFastestWorker(g, g.pending&selectJobs(g)) {
				skipCount++
				break
			}
		}
	}
}

// assignFastestWorker prefers fast workers, because they need the fewest slices. A worker whose speed
// is unknown goes first, which measures it, except for work that has been lost once.
func (s *Scheduler) assignFastestWorker(g *segment, renditions job.RenditionSet) bool {
	firstBucket := probeBucket
	if g.hasLostPart {
		firstBucket--
	}
	candidateCount := 0
	for w := range s.available.iterateDownward(firstBucket) {
		if candidateCount++; candidateCount > maxCandidateCount {
			break
		}
		if !s.canAttempt(g, w) {
			continue
		}
		if sized, found := s.sizeAssignment(g, renditions, w); found && w.findAttempt(sized.Bundle) == nil {
			s.startAttempt(g, sized, w)
			return true
		}
	}
	return false
}

// canAttempt excludes a worker that has failed the segment, or is late with it, while others could try.
func (s *Scheduler) canAttempt(g *segment, w *worker) bool {
	isLate := slices.ContainsFunc(g.attempts, func(a *attempt) bool { return a.worker == w && a.isLate })
	return !isLate && (len(g.failedWorkers) >= len(s.workers) || !slices.Contains(g.failedWorkers, w.id))
}
