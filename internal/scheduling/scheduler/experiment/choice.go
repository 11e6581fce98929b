//go:build ignore

package scheduler

import (
	"math"
)

const (
	// agingCost is the share of extra work that is worth spending to serve a deadline that is one second earlier.
	agingCost = 0.1
	// omissionCost is the share of extra work that stands for leaving a job out of its bundle, which decodes it again or loses it.
	omissionCost = 0.3
)

// chooseSegments lets the available workers choose from a backlog. Segments differ in their ladders and keyframes, so
// a slow worker finishes some without waste, and has to cut others between keyframes (journal/uneven-pools.md).
// It leaves the workers that choose nothing to the pass by deadline.
func (s *Scheduler) chooseSegments() {
	// Unmeasured workers go first, until one chooses nothing.
	for firstBucket := probeBucket; s.hasBacklog() && s.available.workerCount > 0; {
		w := s.available.findFirstWorker(firstBucket)
		g, sized := s.chooseSegment(w)
		switch {
		case g != nil:
			s.startAttempt(g, sized, w)
		case w.indexBucket == firstBucket && firstBucket == probeBucket:
			firstBucket--
		default:
			return
		}
	}
}

// chooseSegment returns the candidate with the least waste on w, or nil. Half of the candidates have the earliest
// deadlines, and the others are spread over the queue. A retry at its head gets the fastest worker instead.
func (s *Scheduler) chooseSegment(w *worker) (best *segment, bestAssignment assignment) {
	leastCost, current, stride := math.Inf(1), s.describeOffer(), 1
	for index, remainingCount := 0, s.tuning.ChoiceCount; index < len(s.queue) && remainingCount > 0; index += stride {
		s.stepCount += visitSteps
		g := s.queue[index]
		jobs := g.pending &^ g.deferred
		if g.mismatch.excludesJobs(jobs, current, s.now) || !s.canAttempt(g, w) {
			continue
		}
		if remainingCount--; remainingCount == s.tuning.ChoiceCount/2 {
			stride = max(1, (len(s.queue)-index)/(remainingCount+1))
		}
		sized, found := s.sizeAssignment(g, jobs, w)
		if !found || w.findAttempt(sized.Bundle) != nil {
			continue
		}
		if g.hasLostPart && best == nil {
			return nil, assignment{}
		}
		cost := sized.wasteShare + kAge*(g.deadline-s.now).Seconds()
if kA > 0 { cost = sized.wasteShare - kAge*(s.now-g.addedAt).Seconds() }
		if sized.Renditions != s.findMissingRun(g, jobs).Renditions {
			cost += kOmit
		}
		if len(g.attempts) > 0 {
 cost -= kStarted
}
		if cost < leastCost {
			best, bestAssignment, leastCost = g, sized, cost
		}
	}
	return best, bestAssignment
}
