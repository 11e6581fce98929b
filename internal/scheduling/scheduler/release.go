package scheduler

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/pocket-arena/sparecast/internal/cluster"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
)

// transferDuration is how long a released worker takes to reconnect and be measured elsewhere.
const transferDuration = DefaultLeaseDuration

// moveRetryDelay is how long a worker stays after it has failed to move to a server, before it is sent there again.
const moveRetryDelay = timing.Session

// AllCapacity makes ReleaseWorkers release every worker.
const AllCapacity = math.MaxFloat32

// transfer is the capacity of a released worker that its destination does not report yet.
type transfer struct {
	destination cluster.ServerID
	capacity    float64
	endsAt      time.Duration
}

// ReleaseWorkers moves workers with about the given capacity to another server. They get no new
// jobs, and each is released when it has delivered the ones it holds. With AllCapacity they leave at
// once, because the jobs go with them.
func (s *Scheduler) ReleaseWorkers(now time.Duration, destination cluster.ServerID, capacity float64) {
	s.advanceClock(now)
	var candidates []*worker
	for _, w := range s.workers {
		if w.isUsable(s.now) && w.liveness == responsive && w.getUnreachable(s.now) != destination {
			candidates = append(candidates, w)
		}
	}
	if capacity >= AllCapacity {
		for _, w := range candidates {
			w.destination = destination
			s.releaseWorker(w)
		}
		return
	}
	// Those that drain first move first, so that the destination gets them soon. Those with a
	// contradiction move last, because the destination would believe their claims again.
	slices.SortStableFunc(candidates, func(a, b *worker) int {
		return cmp.Or(cmp.Compare(a.penaltyDuration, b.penaltyDuration), cmp.Compare(s.estimateDrain(a), s.estimateDrain(b)))
	})
	// Slow and fast workers move in their proportion. Otherwise a server would be left with only slow ones, which need the fast ones for late jobs.
	var slowCapacity, totalCapacity float64
	for _, w := range candidates {
		if totalCapacity += s.estimateCapacity(w); s.getSpeed(w) < s.slowSpeed {
			slowCapacity += s.estimateCapacity(w)
		}
	}
	slowQuota := capacity * slowCapacity / max(totalCapacity, 1)
	slowQuota += s.drainWorkers(candidates, destination, capacity-slowQuota, func(w *worker) bool { return s.getSpeed(w) >= s.slowSpeed })
	s.drainWorkers(candidates, destination, slowQuota, func(w *worker) bool { return s.getSpeed(w) < s.slowSpeed })
}

// drainWorkers gives a destination to the first selected candidates that have about the given capacity, and returns the remainder.
func (s *Scheduler) drainWorkers(candidates []*worker, destination cluster.ServerID, capacity float64, isSelected func(*worker) bool) float64 {
	for _, w := range candidates {
		// A worker of twice the remainder would only reverse the imbalance, and be moved back.
		if workerCapacity := s.estimateCapacity(w); isSelected(w) && workerCapacity < 1.5*capacity {
			capacity -= workerCapacity
			w.destination = destination
			s.updateWorker(w)
		}
	}
	return capacity
}

// getUnreachable returns the server to which the worker must not be moved, or 0.
func (w *worker) getUnreachable(now time.Duration) cluster.ServerID {
	if now-w.addedAt > moveRetryDelay {
		return 0
	}
	return w.unreachable
}

func (s *Scheduler) estimateDrain(w *worker) time.Duration {
	drainedAt := s.now
	for _, a := range w.attempts {
		drainedAt = max(drainedAt, a.endsAt)
	}
	return drainedAt
}

// estimateCapacity values a worker without accepted results by its pool.
func (s *Scheduler) estimateCapacity(w *worker) float64 {
	return cmp.Or(w.getCapacity(), s.estimatePoolSpeed(w.pool, 0)*float64(w.getUsableSlots())) * s.getEfficiency()
}

func (s *Scheduler) releaseWorker(w *worker) {
	s.counters.ReleasedWorkers++
	s.transfers = append(s.transfers, transfer{w.destination, s.estimateCapacity(w), s.now + transferDuration})
	s.actions = append(s.actions, Action{Kind: ActionRelease, Worker: w.id, Server: w.destination})
	s.removeWorker(w)
}
