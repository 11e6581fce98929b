package scheduler

import (
	"github.com/pocket-arena/sparecast/internal/scheduling/job"
)

// exploreIdleWorker gives a job that looks infeasible to the fastest idle worker, once per lease
// duration. Estimates are corrected only by attempts, so one that is too pessimistic would otherwise
// stand for good. It must run after matchJobs, which leaves no feasible job beside an idle worker.
func (s *Scheduler) exploreIdleWorker() {
	if s.now < s.nextExplorationAt || len(s.queue) == 0 {
		return
	}
	g := s.queue[len(s.queue)-1]
	for w := range s.available.iterateDownward(probeBucket) {
		if len(w.attempts) == 0 && !w.isLeaving && !g.isHandedOver && g.deadline-s.now > s.tuning.UrgentTime && s.canAttempt(g, w) {
			s.nextExplorationAt = s.now + s.leaseDuration
			run := s.findMissingRun(g, job.NewRenditionSet(g.pending.GetFirst()))
			s.startAttempt(g, assignment{Bundle: run, threads: 1}, w).isExploration = true
		}
		return
	}
}
