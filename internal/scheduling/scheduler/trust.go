package scheduler

import "time"

const (
	// maxUnexplainedDelay is how much later than predicted a worker may be, beyond the extra encode
	// time that it reports, without contradicting its claims.
	maxUnexplainedDelay = DefaultLeaseDuration
	// maxClaimedTransferTime bounds the learned time of a transfer in that prediction. Otherwise an
	// encode time that is reported too short would pass as a slow link.
	maxClaimedTransferTime = DefaultHeartbeatInterval
	// The shortest penalty grows fourfold with each repetition within trustMemory.
	minPenaltyDuration = 2 * DefaultLeaseDuration
	trustMemory        = 10 * time.Minute
	// maxProbation is how long a penalty can outlast its duration while the deliveries are in time.
	maxProbation = time.Minute
	// lateUploadMemory is the time within which a second late upload is a contradiction. A single
	// one is more likely a stall of the servers.
	lateUploadMemory = 30 * time.Second
)

// trust says whether a worker's reported speed and slots agree with its deliveries. False claims
// would attract jobs that then miss their deadlines. A penalized worker keeps working, with fewer
// slots, and only capacityMeter describes it.
type trust struct {
	isPenalized bool
	// hasExplainedTime is set once a reported encode time has accounted for a quarter of its attempt.
	hasExplainedTime bool
	// hasDelivered is set by a delivery since contradictedAt.
	hasDelivered    bool
	contradictedAt  time.Duration
	penaltyDuration time.Duration
	lateUploadAt    time.Duration
}

// estimateClaimedEnd returns when a new attempt's encode ends if the worker's claims are true.
func (s *Scheduler) estimateClaimedEnd(a *attempt) time.Duration {
	w := a.worker
	return max(w.slotsFreeAt[a.threads-1], s.now+min(w.fetchTime, maxClaimedTransferTime)) + toDuration(a.work/w.reportedSpeed)
}

// checkEncode is called when an attempt leaves its slot. encodeTime is 0 if it has not finished.
func (s *Scheduler) checkEncode(a *attempt, encodeTime time.Duration) {
	// An encode that is well under way has reported its slowness, and recordLateAttempt learns from it.
	if a.claimedEnd == 0 || a.hasSpeedChange || a.hasOversizedSource() || encodeTime == 0 && a.fraction > minSpeedStep {
		return
	}
	reportedDelay := max(0, encodeTime-toDuration(s.estimateEncodeSeconds(a)))
	if s.now-a.claimedEnd-reportedDelay > maxUnexplainedDelay {
		s.recordContradiction(a)
	}
}

// checkUpload is called when an uploading attempt ends.
func (s *Scheduler) checkUpload(a *attempt) {
	w := a.worker
	if s.now-a.endsAt > maxClaimedTransferTime+maxUnexplainedDelay && a.assignedAt >= w.lateUploadAt {
		if w.lateUploadAt > 0 && s.now-w.lateUploadAt < lateUploadMemory {
			s.recordContradiction(a)
		}
		w.lateUploadAt = s.now
	}
}

// recordContradiction counts concurrent attempts once, as a congestion window does.
func (s *Scheduler) recordContradiction(a *attempt) {
	w := a.worker
	if w.liveness != responsive || w.isRemoved || a.assignedAt < w.contradictedAt {
		return
	}
	if s.now-w.contradictedAt > trustMemory {
		w.penaltyDuration = 0
	}
	s.counters.Contradictions++
	if w.hasDelivered { // Otherwise this is still the same stall.
		w.penaltyDuration *= 4
	}
	w.isPenalized, w.hasDelivered, w.contradictedAt = true, false, s.now
	w.penaltyDuration = min(max(w.penaltyDuration, minPenaltyDuration), trustMemory/2)
	w.slotLimit = max(1, w.getUsableSlots()/2)
	s.replaceEstimates(w, min(w.speed, w.meter.deliveredSpeed))
}

// reviewPenalty is called for each accepted result. Trust returns once a reported encode time accounts for
// most of the time that the server has measured. The short jobs of a shed ladder consist mostly of transfers, and
// cannot show that. So any delivery in time suffices if an earlier report was plausible, or else after maxProbation.
func (s *Scheduler) reviewPenalty(a *attempt) {
	w, elapsed := a.worker, s.now-a.assignedAt
	isExplained := a.encodeTime >= elapsed*2/3
	w.hasDelivered, w.hasExplainedTime = true, w.hasExplainedTime || a.encodeTime >= elapsed/4
	if !w.isPenalized {
		return
	}
	s.replaceEstimates(w, w.meter.deliveredSpeed)
	overtime := s.now - w.contradictedAt - w.penaltyDuration
	isExcused := elapsed-a.encodeTime <= maxUnexplainedDelay && (w.hasExplainedTime || overtime > maxProbation)
	w.isPenalized = overtime < 0 || !isExplained && !isExcused
}

// replaceEstimates takes a speed that includes the transfers.
func (s *Scheduler) replaceEstimates(w *worker, speed float64) {
	if speed > 0 {
		w.fetchTime, w.uploadTime, w.evidence = 0, 0, 0
		s.recordSpeed(w, speed, speedWindow/4)
	}
}
