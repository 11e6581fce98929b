package scheduler

import (
	"slices"
	"time"

	"github.com/pocket-arena/sparecast/internal/scheduling/job"
)

// Failure says whose fault a failed attempt is.
type Failure uint8

// The kinds of failure.
const (
	// FailureWorker is a fault of the worker or its network. Repeated ones suspend the worker.
	FailureWorker Failure = iota
	// FailureInput is a source that the encoder cannot process. It does not count against the worker.
	FailureInput
)

const (
	// toleratedFailureCount is the number of consecutive failures that do not suspend a worker.
	toleratedFailureCount = 2
	minSuspension         = 250 * time.Millisecond
	maxSuspension         = 30 * time.Second
)

type phase uint8

const (
	waiting phase = iota // For a slot.
	encoding
	uploading
)

// attempt is one job on one worker.
type attempt struct {
	id   job.ID
	task *task // Nil for an inherited attempt whose job is not open here.
	// pixels and deadline are copies from task, so that a heartbeat need not load it.
	pixels     float64
	deadline   time.Duration
	worker     *worker
	phase      phase
	assignedAt time.Duration
	// claimedEnd is the end of the encode that the worker's claims predicted; 0 if it had made none.
	claimedEnd  time.Duration
	encodeTime  time.Duration // As reported.
	deliveredAt time.Duration
	isDelivered bool
	// isInherited attempts began under another server, so their timing measures nothing.
	isInherited bool
	// isExploration is set if the job was assigned although it looked infeasible.
	isExploration bool
	// hadFreeSlot is set if only the transfer of the source delayed the encode.
	hadFreeSlot bool
	// isContended is set if the job had to wait for a worker.
	isContended bool
	meterStart  meterReading
	prediction
}

func (s *Scheduler) assignTask(t *task, w *worker) {
	if len(t.attempts) > 0 {
		s.counters.Hedges++
	} else if t.attemptCount > 0 {
		s.counters.Retries++
	}
	s.counters.Assignments++
	a := s.addAttempt(w, t.ID)
	a.hadFreeSlot, a.isContended = w.freeAt <= s.now, s.now-t.queuedAt > minContendedWait
	a.isInherited = slices.Contains(w.heldJobs, t.ID)
	if w.isMeasured() {
		a.claimedEnd = s.estimateClaimedEnd(t, w)
	}
	a.bindTask(t)
	t.segment.holders = append(t.segment.holders, w)
	w.lastAssignedAt = s.now
	s.actions = append(s.actions, Action{Kind: ActionAssign, Worker: w.id, Job: &t.Job})
	s.updateTask(t)
	s.updateWorker(w)
}

func (s *Scheduler) addAttempt(w *worker, id job.ID) *attempt {
	a := &attempt{id: id, worker: w, assignedAt: s.now, meterStart: w.readMeter(s.now)}
	w.attempts = append(w.attempts, a)
	return a
}

func (a *attempt) bindTask(t *task) {
	a.task, a.pixels, a.deadline = t, t.pixels, t.Deadline
	t.attempts = append(t.attempts, a)
	t.attemptCount++
}

// inheritAttempt is the only path by which a job ID that a worker chose enters the state.
func (s *Scheduler) inheritAttempt(w *worker, progress Progress) {
	if !isValidRendition(progress.Job) || s.inherited[progress.Job] != nil || w.findAttempt(progress.Job) != nil {
		return
	}
	a := s.addAttempt(w, progress.Job)
	a.isInherited, a.phase = true, encoding
	a.prediction = prediction{observedAt: s.now, fraction: clampFraction(progress.Fraction)}
	s.inherited[a.id] = a
	if t := s.tasks[a.id]; t != nil {
		s.adoptAttempt(t)
		s.updateTask(t)
	}
}

func (s *Scheduler) adoptAttempt(t *task) {
	if a := s.inherited[t.ID]; a != nil {
		delete(s.inherited, t.ID)
		a.bindTask(t)
		s.counters.AdoptedAttempts++
		s.updateWorker(a.worker)
	}
}

// endAttempt forgets an attempt, and queues its job again if necessary. The caller updates the worker.
func (s *Scheduler) endAttempt(a *attempt) {
	isEnded := func(other *attempt) bool { return other == a }
	if a.phase == uploading {
		s.checkUpload(a)
	} else {
		s.checkEncode(a, 0)
	}
	a.worker.readMeter(s.now)
	if a.isDelivered {
		a.worker.deliveredCount--
	}
	a.worker.attempts = slices.DeleteFunc(a.worker.attempts, isEnded)
	if a.task == nil {
		delete(s.inherited, a.id)
		return
	}
	a.task.attempts = slices.DeleteFunc(a.task.attempts, isEnded)
	s.updateTask(a.task)
}

// cancelAttempt ends an attempt and tells the worker, unless the job belongs to another server.
func (s *Scheduler) cancelAttempt(a *attempt) {
	if a.task != nil {
		s.actions = append(s.actions, Action{Kind: ActionCancel, Worker: a.worker.id, Job: &a.task.Job})
	}
	s.endAttempt(a)
}

// findReportedAttempt renews the lease of a worker that reports on a job, and returns its attempt.
func (s *Scheduler) findReportedAttempt(now time.Duration, workerID WorkerID, id job.ID) *attempt {
	if w := s.renewLease(now, workerID); w != nil {
		return w.findAttempt(id)
	}
	return nil
}

// FinishEncode reports that a job has left its slot after encodeTime, and is being uploaded.
// The worker's statement guides matching; only a delivery adds to its capacity.
func (s *Scheduler) FinishEncode(now time.Duration, workerID WorkerID, id job.ID, encodeTime time.Duration) {
	a := s.findReportedAttempt(now, workerID, id)
	if a == nil || a.phase == uploading {
		return
	}
	a.encodeTime = min(max(encodeTime, time.Microsecond), max(s.now-a.assignedAt, time.Microsecond))
	s.checkEncode(a, a.encodeTime)
	if !a.isInherited && !a.worker.isPenalized {
		s.recordEncode(a, a.encodeTime)
	}
	a.phase, a.endsAt = uploading, s.now
	if a.task == nil {
		s.endAttempt(a)
	}
	s.reviewAttempts(a.worker)
}

// RecordDelivery reports that an attempt's result is valid, stored, and waits for the owner's commit.
// The deadline does not apply to that wait, so it is no part of the worker's measurements.
func (s *Scheduler) RecordDelivery(now time.Duration, workerID WorkerID, id job.ID) {
	s.advanceClock(now)
	if w := s.workersByID[workerID]; w != nil {
		if a := w.findAttempt(id); a != nil {
			s.markDelivered(a)
		}
	}
}

func (s *Scheduler) markDelivered(a *attempt) {
	if a.isDelivered || a.task == nil {
		return
	}
	w := a.worker
	if end := w.readMeter(s.now); !a.isInherited {
		w.meter.recordAttempt(a, s.getWork(a.task), end)
	}
	a.isDelivered, a.deliveredAt = true, s.now
	w.deliveredCount++
}

// getUploadTime returns the time from the end of the encode to the delivery, or until now.
func (a *attempt) getUploadTime(now time.Duration) time.Duration {
	if a.isDelivered {
		now = a.deliveredAt
	}
	return max(0, now-a.endsAt)
}

// AcceptResult reports that the owner has accepted a job's result, and closes the job. workerID
// is 0 if the result came from a worker that is not attached here.
func (s *Scheduler) AcceptResult(now time.Duration, workerID WorkerID, id job.ID) {
	s.advanceClock(now)
	t := s.tasks[id]
	if t == nil {
		return
	}
	t.isClosed = true
	s.counters.AcceptedResults++
	if w := s.workersByID[workerID]; w != nil {
		if a := w.findAttempt(id); a != nil {
			s.recordAcceptance(a)
			s.endAttempt(a)
			s.updateWorker(w)
		}
	}
	s.closeTask(t)
}

// ReturnJob reports that a worker has given up a job, or that its result was refused as too late.
func (s *Scheduler) ReturnJob(now time.Duration, workerID WorkerID, id job.ID) {
	a := s.findReportedAttempt(now, workerID, id)
	if a == nil {
		return
	}
	if a.task != nil {
		a.task.failedWorkers = append(a.task.failedWorkers, workerID)
		s.recordUnproductiveTime(a)
	}
	s.endAttempt(a)
	s.updateWorker(a.worker)
}

// FailAttempt reports that an attempt has ended with an error.
func (s *Scheduler) FailAttempt(now time.Duration, workerID WorkerID, id job.ID, failure Failure) {
	a := s.findReportedAttempt(now, workerID, id)
	if a == nil {
		return
	}
	w, t := a.worker, a.task
	s.endAttempt(a)
	if t != nil {
		s.counters.FailedAttempts++
		t.failedWorkers = append(t.failedWorkers, workerID)
		if failure == FailureWorker {
			s.recordUnproductiveTime(a)
			s.recordFailure(a)
		} else if t.inputFailureCount++; t.inputFailureCount >= min(maxInputFailureCount, len(s.workers)) {
			s.counters.RejectedInputs++
			s.closeTask(t)
			s.actions = append(s.actions, Action{Kind: ActionRejectInput, Job: &t.Job})
		}
	}
	s.updateWorker(w)
}

// recordFailure suspends a worker that keeps failing, with exponential backoff. Otherwise a worker
// that fails instantly would always be available, and attract every job. Concurrent attempts
// count once, or a single event would suspend a worker with many slots for maxSuspension.
func (s *Scheduler) recordFailure(a *attempt) (isCounted bool) {
	w := a.worker
	if a.assignedAt < w.failedAt {
		return false
	}
	w.failedAt = s.now
	if w.failureCount++; w.failureCount > toleratedFailureCount {
		suspension := min(minSuspension<<min(w.failureCount-toleratedFailureCount-1, 10), maxSuspension)
		w.suspendedUntil = max(w.suspendedUntil, s.now+suspension)
	}
	return true
}
