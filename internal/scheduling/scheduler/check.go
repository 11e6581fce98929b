package scheduler

import (
	"slices"
	"time"

	"github.com/pocket-arena/sparecast/internal/scheduling/job"
)

// CanAssignCheck reports whether a worker may be asked to verify a result: it takes jobs, and holds no other check.
func (s *Scheduler) CanAssignCheck(now time.Duration, id WorkerID) bool {
	w := s.workersByID[id]
	return w != nil && w.isUsable(now) && w.liveness == responsive && !slices.ContainsFunc(w.attempts, func(a *attempt) bool { return a.isCheck })
}

// IsVerifier reports whether a worker takes checks of published results. Unlike CanAssignCheck, it ignores
// brief obstacles: another check, a late heartbeat or a move.
func (s *Scheduler) IsVerifier(now time.Duration, id WorkerID) bool {
	w := s.workersByID[id]
	return w != nil && w.slots > 0 && now >= w.suspendedUntil && !w.isLeaving && !w.isOnTrial
}

// AddCheck queues a check that costs as much as decoding pixelCount source pixels, on a worker for which
// CanAssignCheck holds. It runs after the bundles that the worker has, and later ones are planned around it,
// so it makes no job late. The caller sends it to the worker, and reports its end with ReturnBundle.
func (s *Scheduler) AddCheck(now time.Duration, id WorkerID, bundle job.Bundle, pixelCount float64) {
	s.advanceClock(now)
	w := s.workersByID[id]
	a := s.addAttempt(w, assignment{Bundle: bundle, threads: 1})
	a.isCheck, a.work = true, s.model.costs[decodeIndex]*pixelCount
	s.updateWorker(w)
}

// EndTrial lets a worker that joined with Worker.IsOnTrial take jobs.
func (s *Scheduler) EndTrial(now time.Duration, id WorkerID) {
	s.advanceClock(now)
	if w := s.workersByID[id]; w != nil {
		w.isOnTrial = false
		s.updateWorker(w)
	}
}
