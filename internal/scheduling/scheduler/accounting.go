package scheduler

import "time"

// accountAttempt reports an attempt's slot time when it ends. The worker's claim counts only up to the time that this server has seen.
func (s *Scheduler) accountAttempt(a *attempt) {
	var encodeTime time.Duration
	switch a.phase {
	case uploading:
		encodeTime = a.encodeTime
	case encoding:
		end := a.observedAt
		if a.worker.liveness == responsive {
			end = s.now
		}
		encodeTime = max(0, end-max(a.assignedAt, a.encodingSince))
	case waiting:
	}
	// A check, and a bundle of another server, have no segment and no delivery here.
	isUsed := a.isDelivered || a.segment == nil && !a.worker.isRemoved
	s.accountSlotTime(a.worker, float64(a.threads)*a.share*encodeTime.Seconds(), isUsed)
}

// accountCancelledStream discards the time in which a stream had an undelivered part, until its worker fell silent.
func (s *Scheduler) accountCancelledStream(st *stream) {
	f, end := st.feed, s.now
	if st.nextIndex >= len(f.Parts) {
		return
	}
	if st.worker.liveness != responsive {
		end -= s.leaseClock - st.worker.renewedAt
	}
	s.accountSlotTime(st.worker, float64(st.Threads)*(end-max(st.deliveredAt, f.getSaveTime(st.nextIndex))).Seconds()/st.worker.getSharing(), false)
}

func (s *Scheduler) accountSlotTime(w *worker, seconds float64, isUsed bool) {
	if s.onSlotTime != nil && seconds > 0 {
		s.onSlotTime(w.id, seconds, isUsed)
	}
}
