package scheduler

import "time"

const (
	// explorationInterval keeps the work that explorations can waste to a few slots per server.
	explorationInterval = time.Second
	// minExplorationTime is the least time before its deadline at which a job is still tried.
	minExplorationTime = 2 * time.Second
)

// exploreIdleWorker gives a job that looks infeasible to the fastest idle worker. Estimates are
// corrected only by attempts, so one that is too pessimistic would otherwise stand for good: a
// worker was slow once, or was measured on small jobs that cost FFmpeg ten times more per pixel.
// It must run after matchJobs, which leaves no feasible job beside an idle worker.
func (s *Scheduler) exploreIdleWorker() {
	w := s.findFastestAvailable()
	if s.now < s.nextExplorationAt || w == nil || len(w.attempts) > 0 {
		return
	}
	for rendition := range s.queues {
		queue := &s.queues[rendition]
		candidates := queue.tasks[queue.findIndex(s.now+minExplorationTime):]
		for _, t := range candidates[:min(len(candidates), maxSkipCount)] {
			if len(t.attempts) == 0 && s.canAttempt(t, w) {
				s.nextExplorationAt = s.now + explorationInterval
				s.assignTask(t, w)
				t.attempts[0].isExploration = true
				return
			}
		}
	}
}
