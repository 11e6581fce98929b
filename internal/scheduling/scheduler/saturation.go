package scheduler

import "time"

// minPlausibleSpeedShare of a worker's proven speed is the least that its deliveries show without a fault.
const minPlausibleSpeedShare = 0.7

// ResetSaturatedEstimates returns the workers that seem slow or untrustworthy to what they have proven. The caller calls it
// after a saturation of the servers, whose delays were charged to them. The few short jobs of a shed ladder would take a minute to undo that.
func (s *Scheduler) ResetSaturatedEstimates(now time.Duration) {
	s.advanceClock(now)
	for _, w := range s.workers {
		if w.provenSpeed == 0 || !w.isPenalized && w.getSlotSpeed() >= minPlausibleSpeedShare*w.provenSpeed && w.slotLimit >= min(w.slots, w.meter.provenSlotCount) {
			continue
		}
		w.trust = trust{hasExplainedTime: w.hasExplainedTime}
		w.slotLimit = max(w.slotLimit, w.meter.provenSlotCount)
		w.meter.resetSpeed(w.provenSpeed)
		s.replaceEstimates(w, w.provenSpeed)
		s.updateWorker(w)
	}
}

// resetSpeed replaces the sums by one second at the given speed, which the next deliveries outweigh.
func (m *capacityMeter) resetSpeed(speed float64) {
	m.work, m.slotSeconds, m.lostSeconds, m.deliveredSpeed = speed, 1+transferAllowance, 0, speed
}
