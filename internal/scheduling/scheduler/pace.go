package scheduler

import (
	"math"
	"time"

	"github.com/pocket-arena/sparecast/internal/media"
)

// A lender's own jobs change a worker's speed in a step. Encodes take seconds, so their ends report that
// too late: meanwhile the worker gets bundles that it cannot finish. Its progress shows the step after
// two heartbeats (journal/speed-changes.md).

const (
	// minSpeedChange is the logarithm of the smallest step that progress can show.
	minSpeedChange = 0.26
	// paceNoiseFactor is the multiple of the usual deviation that a step must exceed. FFmpeg's progress can be so uneven that none does.
	paceNoiseFactor = 2.5
	// paceLearningRate is the least weight of one attempt in the usual deviation.
	paceLearningRate = 0.002
	// excuseInterval is the least time between two steps that excuse a worker's attempts.
	excuseInterval = media.TargetDuration
)

// paceMeter follows the progress of all encodes of a worker. A deviation is the logarithm of their pace over its reported speed.
type paceMeter struct {
	// work and seconds are the sums since reviewedAt.
	work, seconds float64
	reviewedAt    time.Duration
	// peakSpeed is the highest reported speed that finished encodes have shown. No step exceeds it.
	peakSpeed         float64
	previousDeviation float64
	excusedAt         time.Duration
}

// paceNoise is the mean, over a pool's attempts, of the largest deviation that lasted for two heartbeats.
type paceNoise struct {
	deviation   float64
	sampleCount int
}

func (n *paceNoise) addSample(deviation float64) {
	if n.sampleCount++; n.sampleCount > minPoolSampleCount { // The attempts of a real step should not hide the next one.
		deviation = min(deviation, 2*n.deviation+minSpeedChange/4)
	}
	n.deviation += max(paceLearningRate, 1/float64(n.sampleCount)) * (deviation - n.deviation)
}

func (n *paceNoise) isExceededBy(deviation float64) bool {
	return n.sampleCount >= minPoolSampleCount && deviation > max(minSpeedChange, paceNoiseFactor*n.deviation)
}

// reviewPace is called after the progress of a heartbeat has been recorded.
func (s *Scheduler) reviewPace(w *worker) {
	m := &w.pace
	// A worker also reports each change of an attempt's state, and an encoder's progress is too coarse for such short intervals.
	if s.now-m.reviewedAt < s.heartbeatInterval*4/5 {
		return
	}
	work, seconds, previous := m.work, m.seconds, m.previousDeviation
	m.work, m.seconds, m.previousDeviation, m.reviewedAt = 0, 0, 0, s.now
	if work == 0 || !w.isMeasured() || w.isPenalized || w.speed < w.reportedSpeed || len(w.streams) > 0 {
		return
	}
	m.previousDeviation = math.Log(work / seconds / w.reportedSpeed)
	if previous*m.previousDeviation <= 0 {
		return
	}
	deviation := min(math.Abs(previous), math.Abs(m.previousDeviation))
	for _, a := range w.attempts {
		a.paceDeviation = max(a.paceDeviation, deviation)
	}
	factor := min(max(math.Exp(m.previousDeviation), minSpeedStep), max(1, m.peakSpeed/w.reportedSpeed))
	if w.pool.paceNoise.isExceededBy(deviation) && math.Abs(math.Log(factor)) > minSpeedChange {
		s.changeSpeed(w, factor)
		m.previousDeviation = 0
	}
}

// changeSpeed multiplies the worker's speed, capacity and predictions by factor.
func (s *Scheduler) changeSpeed(w *worker, factor float64) {
	w.evidence = 0
	s.recordSpeed(w, w.reportedSpeed*factor, minSpeedEvidence)
	w.meter.scale(factor)
	isExcused := s.now-w.pace.excusedAt > excuseInterval
	if isExcused {
		w.pace.excusedAt = s.now
	}
	for _, a := range w.attempts {
		if a.phase == encoding && a.segment != nil {
			a.recentElapsed = 4 * initialEvidence
			a.recentExpected = a.recentElapsed * w.reportedSpeed * a.expectedSeconds / a.work
		}
		// An encode without progress may be in the hidden queue of a worker with false slots.
		a.hasSpeedChange = a.hasSpeedChange || isExcused && (a.phase == waiting || a.phase == encoding && a.fraction > 0)
	}
}
