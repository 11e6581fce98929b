package scheduler

import (
	"slices"
	"time"

	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/scheduling/job"
)

const (
	// progressDecay is the weight that older progress keeps in each heartbeat interval.
	progressDecay = 0.75
	// initialEvidence is the time, in seconds, for which an attempt is assumed to have run at its worker's
	// usual speed. It keeps an encoder's start-up delay from looking like a stall, and decays to minEvidence.
	initialEvidence, minEvidence = 0.5, 0.1
	// A start that is late by more than toleratedTransferDelay suggests a hidden queue, and is expected to take startDelayFactor times that excess more.
	startDelayFactor = 3
	// minHostSlowdown is the slowdown of an attempt that noise does not explain.
	minHostSlowdown = 1.3
	// abortLateness is the predicted lateness at which an attempt is cancelled rather than hedged.
	abortLateness = 2 * DefaultHeartbeatInterval
)

// prediction estimates when an attempt's encode ends. All instants are arrival times at the server.
type prediction struct {
	fraction   float64
	observedAt time.Duration // When fraction was last reported.
	// stallTime is the time for which the reports have repeated a positive fraction.
	stallTime time.Duration
	// startDelay is the time for which the reports have had no progress yet.
	startDelay time.Duration
	// recentElapsed and recentExpected are decaying sums, in seconds, of the time that has passed
	// and of the time that the progress made in it should have taken.
	recentElapsed, recentExpected float64
	// expectedSeconds is the whole encode time that they refer to. It stays when the worker's speed
	// estimate changes, or one slowdown would count twice.
	expectedSeconds  float64
	startsAt, endsAt time.Duration
	// isLate is set if the attempt is predicted to miss its deadline, and isAtRisk if it may.
	isLate, isAtRisk bool
}

// getSlowdown returns the ratio of the attempt's recent pace to the expected one.
func (p *prediction) getSlowdown() float64 {
	return (p.recentElapsed + minEvidence) / (p.recentExpected + minEvidence)
}

func (a *attempt) predictDelivery() time.Duration { return a.endsAt + a.worker.estimateUpload() }

// clampFraction also maps NaN to 0.
func clampFraction(fraction float64) float64 {
	if fraction > 0 {
		return min(fraction, 1)
	}
	return 0
}

// estimateEncodeSeconds returns the whole encode time of an attempt at its worker's usual speed.
func (s *Scheduler) estimateEncodeSeconds(a *attempt) float64 {
	if a.expectedSeconds > 0 && a.segment != nil {
		return a.expectedSeconds
	}
	if a.segment == nil && !a.isCheck {
		return media.TargetDuration.Seconds()
	}
	return a.work / s.getSpeed(a.worker)
}

func (s *Scheduler) recordProgress(a *attempt, fraction float64) {
	if a.phase != encoding || s.now <= a.observedAt {
		return
	}
	fraction = max(a.fraction, clampFraction(fraction))
	if a.stallTime += s.now - a.observedAt; fraction > a.fraction || fraction == 0 {
		a.stallTime = 0
	}
	if a.fraction == 0 { // The fetch or the encoder's start is late, which says nothing about the pace.
		if a.startDelay += s.now - a.observedAt; fraction > 0 {
			a.startDelay = 0
		}
		a.fraction, a.observedAt = fraction, s.now
		return
	}
	if a.segment != nil && fraction < 1 {
		a.worker.pace.work += (fraction - a.fraction) * a.work
		a.worker.pace.seconds += (s.now - a.observedAt).Seconds()
	}
	// A worker with many slots sends many more heartbeats, which must not shorten the memory.
	decay := 1 - (1-progressDecay)*min(1, float64(s.now-a.observedAt)/float64(s.heartbeatInterval))
	a.recentElapsed = a.recentElapsed*decay + (s.now - a.observedAt).Seconds()
	a.recentExpected = a.recentExpected*decay + (fraction-a.fraction)*s.estimateEncodeSeconds(a)
	a.fraction, a.observedAt = fraction, s.now
}

// estimateSlowdown returns by how much the worker's running encodes are slower than its speed, which follows only when they end. It is at least 1.
func (s *Scheduler) estimateSlowdown(w *worker) float64 {
	slowdown := 1.0
	for _, a := range w.attempts {
		if a.phase == encoding && a.segment != nil && a.getSlowdown() > minHostSlowdown {
			slowdown = max(slowdown, a.getSlowdown()*a.expectedSeconds*s.getSpeed(w)/a.work)
		}
	}
	return slowdown
}

// predictAttempts replays the worker's queue: it sets each attempt's endsAt, and when the worker's slots are free.
func (s *Scheduler) predictAttempts(w *worker) {
	slotCount, ends, hasWaiting := max(1, w.getBundleSlots()), s.slotEnds[:0], false
	for _, a := range w.attempts {
		if a.phase == uploading {
			continue
		}
		threads := min(a.threads, slotCount)
		if a.phase == waiting && !hasWaiting && len(ends)+threads <= slotCount {
			a.phase, a.observedAt = encoding, max(s.now, a.assignedAt+w.fetchTime)
			a.encodingSince = a.observedAt
			a.recentElapsed, a.recentExpected, a.expectedSeconds = initialEvidence, initialEvidence, s.estimateEncodeSeconds(a)
		}
		if a.phase == encoding {
			// A stall is expected to last as long again, however little of the encode remains.
			a.endsAt = a.observedAt + max(a.stallTime, toDuration((1-a.fraction)*s.estimateEncodeSeconds(a)*a.getSlowdown()))
			if !s.isCongested() {
				a.endsAt += startDelayFactor * max(0, a.startDelay-toleratedTransferDelay)
			}
			if a.endsAt <= s.now { // An overdue encode is expected to take as long again.
				a.endsAt = s.now + max(s.now-a.endsAt, TickInterval)
			}
			a.startsAt = s.now
			for range a.threads {
				ends = append(ends, a.endsAt)
			}
			continue
		}
		hasWaiting, ends = true, s.sortSlotEnds(ends, slotCount)
		taken := ends[len(ends)-slotCount:][:threads]
		a.startsAt = max(taken[threads-1], a.assignedAt+w.fetchTime)
		a.endsAt = a.startsAt + toDuration(s.estimateEncodeSeconds(a))
		for index := range taken {
			taken[index] = a.endsAt
		}
	}
	w.freeSlotCount = slotCount - len(ends)
	// A worker does not count the slots of its streams, and would not wait for the others.
	if w.threadLimit = min(slotCount, s.tuning.MaxThreads); len(w.streams) > 0 {
		w.threadLimit = min(w.threadLimit, max(1, w.freeSlotCount))
	}
	slotCount = min(slotCount, len(ends)+w.threadLimit) // Further free slots make no difference.
	s.slotEnds = s.sortSlotEnds(ends, slotCount)
	copy(w.slotsFreeAt[:], s.slotEnds[len(s.slotEnds)-slotCount:])
	w.freeAt = w.slotsFreeAt[0]
}

// sortSlotEnds adds the free slots to the ends of the occupied ones.
func (s *Scheduler) sortSlotEnds(ends []time.Duration, slotCount int) []time.Duration {
	for len(ends) < slotCount {
		ends = append(ends, s.now)
	}
	slices.Sort(ends)
	return ends
}

// reviewAttempts hedges the worker's attempts that are predicted late, and aborts those that cannot finish in time.
func (s *Scheduler) reviewAttempts(w *worker) {
	s.predictAttempts(w)
	attemptCount, riskMargin := len(w.attempts), s.leaseDuration/4+min(w.estimateUpload(), s.leaseDuration/2) // A large result can take twice the usual upload time.
	// Idle slots deliver the lowest rendition early enough for it to be sent again through another server.
	if s.hasIdleSlots && !s.model.isSlicingWasteful() {
		riskMargin = s.tuning.UrgentTime
	}
	for _, a := range slices.Backward(w.attempts) {
		if a.segment == nil {
			if s.now-a.assignedAt > maxJobLifetime {
				s.endAttempt(a)
			}
			continue
		}
		lateness := a.predictDelivery() - a.segment.deadline
		// The results must also be stored in time.
		isLate, isAtRisk := lateness > -s.tuning.DeadlineMargin/3, lateness > -riskMargin && a.Renditions != job.LowestRendition
		if a.phase == uploading {
			isLate = s.now-a.endsAt > max(s.leaseDuration, 3*w.estimateUpload())
		}
		if s.isCongested() && (a.phase == uploading || a.fraction == 0) {
			isLate, isAtRisk = false, false
		}
		switch {
		case a.phase == waiting && isLate, a.phase != uploading && a.probeTimeout > 0 && s.now > a.probeEndsAt:
			s.cancelAttempt(a)
		case a.phase == encoding && s.shouldAbort(a, lateness):
			s.counters.AbortedAttempts++
			a.segment.failedWorkers = append(a.segment.failedWorkers, w.id)
			s.recordLateAttempt(a)
			s.cancelAttempt(a)
		case isLate != a.isLate || isAtRisk != a.isAtRisk:
			a.isLate, a.isAtRisk, a.segment.hasLostPart = isLate, isAtRisk, true
			s.updateSegment(a.segment)
		}
	}
	if len(w.attempts) < attemptCount {
		s.predictAttempts(w)
	}
	s.indexWorker(w)
}

// shouldAbort requires reported progress, because an encoder may report none until it ends.
// An exploration runs to its deadline, because the prediction is what it tests.
func (s *Scheduler) shouldAbort(a *attempt, lateness time.Duration) bool {
	tolerance := abortLateness + (a.endsAt-s.now)/4
	if a.hasSpeedChange { // Its progress has been even, and the new pace is known.
		tolerance = (a.endsAt - s.now) / 10
	}
	return a.fraction > 0 && !a.isExploration && lateness > tolerance
}
