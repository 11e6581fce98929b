package scheduler

import (
	"cmp"
	"time"
)

// minSpeedStep is the smallest factor by which one unfinished attempt changes a speed.
const minSpeedStep = 0.25

func (w *worker) estimateUpload() time.Duration { return cmp.Or(w.uploadTime, w.fetchTime) }

// smoothDelay moves an estimate toward a sample, which is not negative. One outlier at most doubles a settled estimate.
func smoothDelay(estimate, sample time.Duration) time.Duration {
	if estimate == 0 {
		return sample
	}
	return estimate + min((sample-estimate)/4, estimate)
}

// getWork returns the attempt's work per unit of its worker's speed and of time.
func (s *Scheduler) getWork(a *attempt) float64 {
	return s.model.costs.computeWork(&a.usage) * a.segment.content.factor / (s.model.speedups[a.threads] * a.share)
}

func (s *Scheduler) recordEncode(a *attempt) {
	w, content, seconds := a.worker, a.segment.content, a.encodeTime.Seconds()
	if w.isMeasured() && seconds > 3*s.heartbeatInterval.Seconds() {
		w.pool.paceNoise.addSample(a.paceDeviation)
	}
	if a.hasSpeedChange {
		w.lastSample = encodeSample{}
		return
	}
	if s.tuning.CostLearning {
		s.learnEncode(w, content, &encodeSample{usage: a.usage, threads: a.threads, seconds: seconds * s.model.speedups[a.threads] * a.share / content.factor}, seconds)
	}
	a.work = s.getWork(a)
	s.recordSpeed(w, a.work/seconds, seconds)
	w.pace.peakSpeed = max(w.pace.peakSpeed, w.speed)
	// After a wait for a slot, the delay is only an upper bound of the transfer time.
	if delay := max(0, s.now-a.assignedAt-a.encodeTime); a.hadFreeSlot || delay < w.fetchTime {
		w.fetchTime = smoothDelay(w.fetchTime, delay)
	}
}

// learnEncode updates the costs and the content's factor from an encode that has taken the given seconds.
func (s *Scheduler) learnEncode(w *worker, content *contentCost, sample *encodeSample, seconds float64) {
	s.model.learnSpeedups(&w.lastSample, sample)
	s.model.learnCosts(&w.lastSample, sample)
	w.lastSample = *sample
	if w.isMeasured() && seconds > timingNoise/encodeNoise {
		s.model.learnContent(content, sample.seconds*w.reportedSpeed/s.model.costs.computeWork(&sample.usage))
	}
}

// recordSuccess learns from an attempt whose results are valid.
func (s *Scheduler) recordSuccess(a *attempt) {
	w, g := a.worker, a.segment
	w.failureCount = 0
	if a.isInherited {
		return
	}
	slotWork := a.work * float64(a.threads)
	if !a.hasSpeedChange {
		w.meterAttempt(s.now, a, slotWork)
	}
	// Retries and late starts need extra slices, but say nothing about the capacity for new segments.
	if a.Renditions&^g.open == 0 && a.isFirstTry {
		s.model.usefulWork += s.model.estimateUsefulWork(g, a.Renditions, a.Slice)
		s.model.spentWork += slotWork*a.share + a.idleWork
	}
	w.uploadTime = smoothDelay(w.uploadTime, s.now-a.endsAt)
	s.recordProvenSpeed(a)
	s.raiseSlotLimit(w, w.countOccupiedSlots()+int(w.streamLoad))
	s.reviewPenalty(a)
	s.learnSlotSpeed(w)
}

func (s *Scheduler) raiseSlotLimit(w *worker, occupiedCount int) {
	if maxUnprovenFactor*occupiedCount > w.slotLimit && !w.isPenalized && w.isSpeedCredible() {
		w.slotLimit = min(w.slotLimit+1, MaxSlotCount)
	}
}

func (s *Scheduler) learnSlotSpeed(w *worker) {
	if speed := w.getSlotSpeed(); speed > 0 {
		s.model.learnTypicalSpeed(speed)
		w.pool.addSample(w, speed)
	}
}

// recordLateAttempt learns from an attempt that is stopped for being too slow. Without it, a worker
// that never finishes would keep its old speed. Concurrent attempts count once: their steps would
// multiply, until even the lowest rendition looked infeasible.
func (s *Scheduler) recordLateAttempt(a *attempt) {
	w := a.worker
	if a.isInherited || a.hasSpeedChange || a.hasOversizedSource() || w.liveness != responsive {
		return
	}
	if !w.isMeasured() && a.phase == encoding && a.fraction > 0 { // It may never deliver, and neither may the next workers of its pool.
		s.recordSpeed(w, min(a.work*a.fraction/(a.observedAt-a.assignedAt).Seconds(), s.getSpeed(w)), speedWindow)
		w.pool.addSample(w, w.speed)
		s.recordFailure(a)
	} else if s.recordFailure(a) {
		w.slotLimit = max(1, w.getUsableSlots()*3/4)
		if a.phase == encoding && a.recentExpected < a.recentElapsed {
			w.evidence = 0
			s.recordSpeed(w, a.work/s.estimateEncodeSeconds(a)*max(a.recentExpected/a.recentElapsed, minSpeedStep), a.recentElapsed)
		}
	}
	s.recordUnproductiveTime(a)
}

func (s *Scheduler) recordUnproductiveTime(a *attempt) {
	if !a.hasOversizedSource() {
		a.worker.meterAttempt(s.now, a, 0)
	}
}
