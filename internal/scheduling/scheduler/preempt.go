package scheduler

import (
	"cmp"
	"slices"

	"github.com/pocket-arena/sparecast/internal/scheduling/job"
)

// maxVictimCount bounds the slots that are sized in vain for one segment, so that it does not block the next.
const maxVictimCount = 16

// preemptForLowestRendition frees slots for the lowest rendition shortly before it would miss its
// deadline. After a mass loss, the surviving slots may all hold long attempts.
func (s *Scheduler) preemptForLowestRendition() {
	var urgent []*segment
	for _, g := range s.queue[:s.queue.findIndex(s.now+s.tuning.UrgentTime)] {
		s.stepCount += 4 * visitSteps
		if g.pending.Contains(0) && g.deadline-s.now < s.leaseDuration+toDuration(s.estimateMissingWork(g, 0)/s.model.typicalSpeed) {
			urgent = append(urgent, g)
		}
	}
	if len(urgent) == 0 || !s.tuning.Preemption {
		return
	}
	failureCount := 0 // Of urgent[0].
	for _, victim := range s.listVictims() {
		if failureCount == maxVictimCount {
			urgent, failureCount = urgent[1:], 0
		}
		if len(urgent) == 0 {
			return
		}
		g, w := urgent[0], victim.worker
		// Sizing assumes that the victim's slot is free, and an earlier victim's worker has its lease already.
		if !s.selectAllowedJobs(g, w).Contains(0) || !slices.Contains(w.attempts, victim) {
			continue
		}
		freeAt, threadLimit := w.freeAt, w.threadLimit
		w.freeAt, w.threadLimit = s.now, 1
		sized, found := s.sizeAssignment(g, job.LowestRendition, w)
		if w.freeAt, w.threadLimit = freeAt, threadLimit; !found {
			failureCount++
			continue
		}
		s.counters.Preemptions++
		s.cancelAttempts(w, func(a *attempt) bool { return a == victim || a.phase == waiting && a.Renditions != job.LowestRendition })
		if w.findAttempt(sized.Bundle) == nil {
			s.startAttempt(g, sized, w)
		}
		if !g.pending.Contains(0) {
			urgent, failureCount = urgent[1:], 0
		}
	}
}

// listVictims returns the attempts that hold a slot for long and whose own lowest rendition, if any,
// has time for a retry. Unprotected ones come first, and among them those with the least progress.
func (s *Scheduler) listVictims() (victims []*attempt) {
	for _, w := range s.workers {
		if !w.isUsable(s.now) || w.liveness != responsive || w.freeAt-s.now < s.heartbeatInterval {
			continue
		}
		for _, a := range w.attempts {
			if a.segment == nil || a.phase != encoding || a.Renditions == job.LowestRendition {
				continue
			}
			if !a.Renditions.Contains(0) || a.segment.deadline-s.now > s.tuning.UrgentTime {
				victims = append(victims, a)
			}
		}
	}
	getRank := func(a *attempt) float64 {
		if a.segment.isProtected {
			return 1 + a.fraction
		}
		return a.fraction
	}
	slices.SortStableFunc(victims, func(a, b *attempt) int { return cmp.Compare(getRank(a), getRank(b)) })
	return victims
}
