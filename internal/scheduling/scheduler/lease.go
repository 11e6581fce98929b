package scheduler

import (
	"slices"
	"time"
)

// liveness classifies a worker by the time since its last message.
type liveness uint8

const (
	responsive liveness = iota
	// suspected workers have missed a heartbeat. They get no jobs, are no capacity and their jobs
	// are hedged, but their attempts continue, so a false suspicion loses no work.
	suspected
	// expired workers have lost their attempts.
	expired
)

// maxLeaseExtension bounds the extra silence that irregular heartbeats earn.
const maxLeaseExtension = 6 * DefaultHeartbeatInterval

// lease covers all attempts of one worker. Its instants are on Scheduler.leaseClock.
type lease struct {
	renewedAt time.Duration
	// jitter is a decaying maximum of the lateness of the worker's heartbeats. A constant network
	// delay adds nothing to it, and needs nothing: the interval between arrivals is unchanged.
	jitter   time.Duration
	liveness liveness
}

// RecordHeartbeat renews a worker's lease and updates the predictions of its attempts.
func (s *Scheduler) RecordHeartbeat(now time.Duration, id WorkerID, running []Progress) {
	w := s.renewLease(now, id)
	if w == nil {
		return
	}
	w.jitter -= w.jitter / 64
	if len(w.attempts) == 0 && w.indexElement != nil && (w.indexBucket == probeBucket || w.isLeaving || !w.isSpeedStale(s.now)) {
		return // Nothing to predict, and the worker is filed correctly.
	}
	for _, progress := range running {
		if a := w.findAttempt(progress.Bundle); a != nil {
			s.recordProgress(a, progress.Fraction)
		}
	}
	s.reviewPace(w)
	s.reviewAttempts(w)
}

// renewLease records a message from a worker, and returns the worker if it is attached.
func (s *Scheduler) renewLease(now time.Duration, id WorkerID) *worker {
	s.advanceClock(now)
	w := s.workersByID[id]
	if w == nil {
		return nil
	}
	// A much longer silence was an outage, which says nothing about the link.
	if lateness := s.leaseClock - w.renewedAt - s.heartbeatInterval; lateness < 2*maxLeaseExtension {
		w.jitter = min(max(w.jitter, lateness), maxLeaseExtension)
	}
	w.renewedAt = s.leaseClock
	s.setLiveness(w, responsive)
	return w
}

// reviewWorker applies the passage of time to one worker.
func (s *Scheduler) reviewWorker(w *worker) {
	switch silence := s.leaseClock - w.renewedAt - w.jitter*5/4; {
	case silence > s.leaseDuration:
		s.setLiveness(w, expired)
	case silence > s.heartbeatInterval*8/5:
		s.setLiveness(w, suspected)
	}
	if w.destination != 0 && len(w.attempts)+len(w.streams) == 0 && w.liveness == responsive {
		s.releaseWorker(w)
	}
}

func (s *Scheduler) setLiveness(w *worker, state liveness) {
	if w.liveness == state {
		return
	}
	if state == expired {
		s.recordLoss(w, 1)
	} else if w.liveness == expired {
		s.recordLoss(w, -1)
	}
	w.liveness = state
	s.reviewWorkerStreams(w)
	if state == expired {
		s.counters.ExpiredLeases += uint64(len(w.attempts))
		w.destination = 0
		s.cancelAttempts(w, func(*attempt) bool { return true })
		return
	}
	for _, a := range w.attempts {
		if a.segment != nil {
			a.segment.hasLostPart = true
			s.updateSegment(a.segment)
		}
	}
	s.updateWorker(w)
}

// cancelAttempts cancels the worker's attempts that satisfy shouldCancel.
func (s *Scheduler) cancelAttempts(w *worker, shouldCancel func(*attempt) bool) {
	for _, a := range slices.Backward(w.attempts) {
		if shouldCancel(a) {
			s.cancelAttempt(a)
		}
	}
	s.updateWorker(w)
}
