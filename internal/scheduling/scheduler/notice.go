package scheduler

import "time"

// maxLeavingShare bounds the capacity under notice that counts, relative to the other workers'. In
// steady churn successive workers keep providing it; after a mass notice it is gone in seconds.
const maxLeavingShare = 0.1

// NotifyPreemption reports that a worker will be stopped after grace. The bundles that it cannot
// deliver by then go to others at once. It gets more only while no other worker has room, so it
// usually becomes idle, and exits early.
func (s *Scheduler) NotifyPreemption(now time.Duration, id WorkerID, grace time.Duration) {
	if w := s.renewLease(now, id); w != nil {
		w.isLeaving, w.stopAt, w.destination = true, s.now+toDuration(max(grace, 0).Seconds()), 0
		s.cancelAttempts(w, func(a *attempt) bool { return a.phase != uploading && a.predictDelivery() > w.stopAt })
		s.shortenWorkerStreams(w)
	}
}

// getBusyCapacity returns the capacity of the worker's occupied slots.
func (w *worker) getBusyCapacity() float64 {
	slotCount := max(1, w.getUsableSlots())
	return w.getCapacity() * min(float64(w.countOccupiedSlots())+w.streamLoad, float64(slotCount)) / float64(slotCount)
}
