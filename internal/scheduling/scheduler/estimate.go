package scheduler

import (
	"cmp"
	"math"
	"time"

	"github.com/pocket-arena/sparecast/internal/media"
)

const (
	// initialSpeed is assumed until any worker is measured. It is high, so that no job looks infeasible.
	initialSpeed = 200e6
	// minSpeedStep is the smallest factor by which one unfinished attempt changes a speed.
	minSpeedStep = 0.25
	// minLearningRate is the weight of one sample in the estimates that all workers share.
	minLearningRate = 0.005
	// maxLogError bounds the influence of one sample on those estimates, and so that of a lying worker.
	maxLogError = 0.5
)

// costModel holds what is learned across workers.
type costModel struct {
	// costs are the work per output pixel of each rendition. Updates keep their product at 1,
	// because only ratios are observable: a common factor belongs to the workers' speeds.
	costs            [media.MaxRenditionCount]float64
	costSampleCounts [media.MaxRenditionCount]int
	// typicalSpeed is assumed for a worker that is not measured yet.
	typicalSpeed     float64
	speedSampleCount int
}

func newCostModel() costModel {
	model := costModel{typicalSpeed: initialSpeed}
	for rendition := range model.costs {
		model.costs[rendition] = 1
	}
	return model
}

// encodeSample is one encode as its worker reported it.
type encodeSample struct {
	rendition int
	pixelRate float64
}

// learnCosts compares two consecutive encodes of one worker, whose speed cancels out.
func (m *costModel) learnCosts(previous, current encodeSample) {
	p, c := previous.rendition, current.rendition
	if p == c || previous.pixelRate == 0 {
		return
	}
	m.costSampleCounts[p]++
	m.costSampleCounts[c]++
	logError := math.Log(previous.pixelRate * m.costs[p] / (current.pixelRate * m.costs[c]))
	rate := max(minLearningRate, 4/float64(8+min(m.costSampleCounts[p], m.costSampleCounts[c])))
	factor := math.Exp(rate * min(max(logError, -maxLogError), maxLogError) / 2)
	m.costs[c] *= factor
	m.costs[p] /= factor
}

func (m *costModel) learnTypicalSpeed(speed float64) {
	m.speedSampleCount++
	logError := math.Log(speed / m.typicalSpeed)
	if m.speedSampleCount > 8 {
		logError = min(max(logError, -maxLogError), maxLogError)
	}
	m.typicalSpeed *= math.Exp(max(minLearningRate, 1/float64(m.speedSampleCount)) * logError)
}

func (w *worker) estimateUpload(rendition int) time.Duration {
	return cmp.Or(w.uploadTimes[rendition], w.fetchTime)
}

// smoothDelay moves an estimate toward a sample. One outlier at most doubles a settled estimate.
func smoothDelay(estimate, sample time.Duration) time.Duration {
	if estimate == 0 {
		return sample
	}
	return estimate + min((sample-estimate)/4, estimate)
}

func (s *Scheduler) recordEncode(a *attempt, encodeTime time.Duration) {
	w := a.worker
	sample := encodeSample{rendition: a.id.Rendition, pixelRate: a.task.pixels / encodeTime.Seconds()}
	if s.tuning.CostLearning {
		s.model.learnCosts(w.lastSample, sample)
	}
	w.lastSample = sample
	s.recordSpeed(w, s.getWork(a.task)/encodeTime.Seconds(), encodeTime.Seconds())
	// After a wait for a slot, the delay is only an upper bound of the transfer time.
	if delay := s.now - a.assignedAt - encodeTime; a.hadFreeSlot || delay < w.fetchTime {
		w.fetchTime = smoothDelay(w.fetchTime, delay)
	}
}

func (s *Scheduler) recordAcceptance(a *attempt) {
	w := a.worker
	w.failureCount = 0
	s.markDelivered(a)
	if a.isInherited {
		return
	}
	if a.phase == uploading {
		w.uploadTimes[a.id.Rendition] = smoothDelay(w.uploadTimes[a.id.Rendition], a.getUploadTime(s.now))
	} else if !w.isMeasured() { // The upload has overtaken the report of its encode time.
		seconds := max(s.now-a.assignedAt, time.Microsecond).Seconds()
		s.recordSpeed(w, s.getWork(a.task)/seconds, seconds)
	}
	s.recordProvenSpeed(a)
	if len(w.attempts) >= w.slotLimit && !w.isPenalized && w.isSpeedCredible() {
		w.slotLimit = min(w.slotLimit+1, MaxSlotCount)
	}
	if w.isPenalized {
		s.reviewPenalty(a)
	}
	if speed := w.getSlotSpeed(); speed > 0 {
		s.model.learnTypicalSpeed(speed)
	}
}

// recordLateAttempt learns from an attempt that is stopped for being too slow. Without it, a worker
// that never finishes would keep its old speed. Concurrent attempts count once: their steps would
// multiply, until even the lowest rendition looked infeasible.
func (s *Scheduler) recordLateAttempt(a *attempt) {
	w := a.worker
	if a.isInherited || w.liveness != responsive {
		return
	}
	if s.recordFailure(a) {
		w.slotLimit = max(1, w.getUsableSlots()*3/4)
		if a.phase == encoding && a.recentExpected < a.recentElapsed {
			w.evidence = 0
			s.recordSpeed(w, s.getSpeed(w)*max(a.recentExpected/a.recentElapsed, minSpeedStep), a.recentElapsed)
		}
	}
	s.recordUnproductiveTime(a)
}

func (s *Scheduler) recordUnproductiveTime(a *attempt) {
	if !a.isDelivered {
		a.worker.meter.recordAttempt(a, 0, a.worker.readMeter(s.now))
	}
}
