package scheduler

import (
	"time"

	"github.com/pocket-arena/sparecast/internal/scheduling/job"
)

// Failure says whose fault a failed attempt is.
type Failure uint8

// The kinds of failure.
const (
	// FailureWorker is a fault of the worker or its network. Repeated ones suspend the worker.
	FailureWorker Failure = iota
	// FailureInput is a source that the encoder cannot process. It counts against the worker only if others complete the jobs.
	FailureInput
)

const (
	// toleratedFailureCount is the number of consecutive failures that do not suspend a worker.
	toleratedFailureCount = 2
	// The suspension starts at a heartbeat interval, and doubles up to maxSuspensionShift times.
	maxSuspensionShift = 7
)

// ReturnBundle reports that a worker has given up a bundle, or that its results were refused as too late.
func (s *Scheduler) ReturnBundle(now time.Duration, workerID WorkerID, bundle job.Bundle) {
	a := s.findReportedAttempt(now, workerID, bundle)
	if a == nil {
		return
	}
	if a.segment != nil {
		a.segment.failedWorkers = append(a.segment.failedWorkers, workerID)
		s.recordUnproductiveTime(a)
	}
	s.endAttempt(a)
	s.updateWorker(a.worker)
}

// FailAttempt reports that an attempt has ended with an error.
func (s *Scheduler) FailAttempt(now time.Duration, workerID WorkerID, bundle job.Bundle, failure Failure) {
	a := s.findReportedAttempt(now, workerID, bundle)
	if a == nil {
		return
	}
	s.endAttempt(a)
	if g := a.segment; g != nil {
		s.counters.FailedAttempts++
		g.failedWorkers = append(g.failedWorkers, workerID)
		if failure == FailureWorker {
			s.recordUnproductiveTime(a)
			s.recordFailure(a)
		} else {
			s.recordInputFailure(a)
		}
	}
	s.updateWorker(a.worker)
}

// recordFailure suspends a worker that keeps failing, with exponential backoff. Otherwise a worker
// that fails instantly would always be available, and attract every job. Concurrent attempts
// count once, or a single event would suspend a worker with many slots for the longest time.
func (s *Scheduler) recordFailure(a *attempt) (isCounted bool) {
	return s.recordWorkerFailure(a.worker, a.assignedAt)
}

func (s *Scheduler) recordWorkerFailure(w *worker, assignedAt time.Duration) (isCounted bool) {
	if assignedAt < w.failedAt {
		return false
	}
	w.failedAt = s.now
	if w.failureCount++; w.failureCount > toleratedFailureCount {
		suspension := s.heartbeatInterval << min(w.failureCount-toleratedFailureCount-1, maxSuspensionShift)
		w.suspendedUntil = max(w.suspendedUntil, s.now+suspension)
	}
	return true
}
