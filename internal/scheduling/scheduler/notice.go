package scheduler

import (
	"slices"
	"time"
)

// maxLeavingShare bounds the capacity under notice that counts, relative to the other workers'. In
// steady churn successive workers keep providing it; after a mass notice it is gone in seconds.
const maxLeavingShare = 0.1

// NotifyPreemption reports that a worker will be stopped after grace. The jobs that it cannot deliver
// by then are given to others at once.
func (s *Scheduler) NotifyPreemption(now time.Duration, id WorkerID, grace time.Duration) {
	if w := s.renewLease(now, id); w != nil {
		if !w.isLeaving {
			s.leaving = append(s.leaving, w)
		}
		w.isLeaving, w.stopAt, w.destination = true, s.now+grace, 0
		s.cancelAttempts(w, func(a *attempt) bool { return a.phase != uploading && a.predictAcceptance() > w.stopAt })
	}
}

// fillGracePeriods gives workers under notice the largest waiting jobs that they can still deliver.
// It runs after matchJobs, so while others have room such a worker becomes idle, and exits early.
func (s *Scheduler) fillGracePeriods() {
	for _, w := range s.leaving {
		for w.liveness == responsive && w.isMeasured() && w.slots > 0 && s.now >= w.suspendedUntil && w.freeAt <= s.now+w.fetchTime+sweepInterval {
			t := s.findJobBeforeStop(w)
			if t == nil || !w.hasRoom() {
				break
			}
			s.assignTask(t, w)
		}
	}
}

func (s *Scheduler) findJobBeforeStop(w *worker) *task {
	// The lowest rendition is never at risk on a worker that is about to stop.
	for _, queue := range slices.Backward(s.queues[1:]) {
		for _, t := range queue.tasks[:min(len(queue.tasks), maxSkipCount)] {
			if t.attemptCount == 0 && s.estimateAcceptance(t, w)+s.tuning.DeadlineMargin <= min(t.Deadline, w.stopAt) {
				return t
			}
		}
	}
	return nil
}

// sumLeavingCapacity returns the capacity of the busy slots of the workers under notice.
func (s *Scheduler) sumLeavingCapacity() (capacity float64) {
	for _, w := range s.leaving {
		if slotCount := w.getUsableSlots(); slotCount > 0 {
			capacity += w.getCapacity() * float64(min(len(w.attempts)-w.deliveredCount, slotCount)) / float64(slotCount)
		}
	}
	return capacity
}
