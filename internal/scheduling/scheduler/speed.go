package scheduler

import (
	"math"
	"time"
)

const (
	// speedWindow is the encode time, in seconds per slot, over which a worker's speed is averaged.
	speedWindow = 2.0
	// minSpeedEvidence is the part of that window that survives an outlier. One descheduling
	// multiplies the time of a short encode, and says little about the next.
	minSpeedEvidence = 0.5
	// maxClaimFactor is the factor by which a reported speed may exceed the proven or the typical one.
	// It covers the transfers, which the proven speed includes.
	maxClaimFactor = 1.5
	// maxCredibleFactor is the excess over that bound up to which a worker still earns slots. A distant
	// worker's first jobs consist mostly of transfers.
	maxCredibleFactor = 2
)

// speedEstimate is the speed of one slot. A report can lower it at once, but only a delivery can
// raise it far above the typical speed. Otherwise a false report would attract the retries and the
// other jobs with the least time left.
type speedEstimate struct {
	speed  float64 // For matching; 0 until measured.
	bucket int
	// reportedSpeed is the average of the worker's reports.
	reportedSpeed float64
	evidence      float64 // Seconds of encoding behind reportedSpeed, at most speedWindow.
	lastSample    encodeSample
	// provenSpeed is the highest ratio of a job's work to the time from its assignment to its delivery.
	provenSpeed float64
}

func (e *speedEstimate) isMeasured() bool { return e.speed > 0 }

func (e *speedEstimate) isSpeedCredible() bool { return e.reportedSpeed <= maxCredibleFactor*e.speed }

// getSpeed assumes that a worker which is not measured yet is one of the slower ones of its pool.
func (s *Scheduler) getSpeed(w *worker) float64 {
	if w.isMeasured() {
		return w.speed
	}
	return s.estimatePoolSpeed(w.pool, -1)
}

// isVerySlow reports whether a worker can take only few of the jobs that the others can.
func (s *Scheduler) isVerySlow(w *worker) bool { return s.getSpeed(w) < s.slowSpeed/2 }

func (s *Scheduler) recordSpeed(w *worker, speed, seconds float64) {
	speed = min(max(speed, minSpeed), maxSpeed)
	if w.isMeasured() && math.Abs(math.Log(speed/w.reportedSpeed)) > maxLogError {
		w.evidence = min(w.evidence, max(seconds, minSpeedEvidence)) // The host's load has changed.
	}
	w.reportedSpeed += (speed - w.reportedSpeed) * seconds / (seconds + w.evidence)
	w.evidence = min(w.evidence+seconds, speedWindow*float64(max(1, w.getUsableSlots())))
	s.updateSpeed(w)
}

// recordProvenSpeed is called for a delivered attempt that began under this server.
func (s *Scheduler) recordProvenSpeed(a *attempt) {
	w := a.worker
	w.provenSpeed = max(w.provenSpeed, a.work/max(s.now-a.assignedAt, time.Microsecond).Seconds())
	if w.isMeasured() {
		s.updateSpeed(w)
	}
}

func (s *Scheduler) updateSpeed(w *worker) {
	w.speed = min(w.reportedSpeed, maxClaimFactor*max(w.provenSpeed, s.model.typicalSpeed))
	// Matching ranks a worker by what it delivers within a lease duration, as a retry must.
	w.bucket = computeBucket(w.speed / (1 + float64(w.fetchTime+w.estimateUpload())/float64(s.leaseDuration)))
}
