package scheduler

import (
	"math"
	"time"
)

const (
	// meterWindow is the time, in seconds per slot, over which a worker's deliveries are averaged.
	meterWindow = 10.0
	// transferAllowance is the slot time, in seconds, that is forgiven once. A new worker's first
	// job is small, and its transfers and commit would otherwise dominate the measurement.
	transferAllowance = 0.25
	// reportTolerance is the factor by which a reported speed may exceed the delivered one.
	// It covers transfers that did not overlap an encode, because the worker was otherwise idle.
	reportTolerance = 1.1
	// maxUnprovenFactor is the factor by which the credited slots may exceed those ever used at once.
	maxUnprovenFactor = 2
)

// capacityMeter measures a worker from the server's clock and valid results alone, so no message
// of the worker can raise it. An attempt is charged for its slot from assignment to delivery;
// attempts that outnumber the slots share them. For a saturated worker, which is the case that
// decides shedding, the result is exactly its throughput.
type capacityMeter struct {
	reading           meterReading
	work, slotSeconds float64 // Decaying sums over ended attempts.
	// lostSeconds is the part of slotSeconds without a result. It also decays while slots are idle, or the
	// shedding that follows a stall would leave the worker too little work to outweigh it.
	lostSeconds    float64
	endedAt        time.Duration // Of the latest attempt.
	deliveredSpeed float64       // Per slot.
	peakSpeed      float64       // The highest deliveredSpeed.
	// provenSlotCount is the most slots that were occupied at a delivery.
	provenSlotCount int
}

// meterReading is the integral, in seconds, of the fraction of a slot that one thread holds.
type meterReading struct {
	at           time.Duration
	attemptShare float64
}

// readMeter advances the integral. It must be called before the number of attempts changes.
func (w *worker) readMeter(now time.Duration) meterReading {
	reading := &w.meter.reading
	if occupiedCount := w.countOccupiedSlots(); occupiedCount > 0 {
		reading.attemptShare += (now - reading.at).Seconds() * min(1, float64(max(1, w.getBundleSlots()))/float64(occupiedCount))
	}
	reading.at = now
	return *reading
}

// meterAttempt is called when an attempt ends, before it is removed.
func (w *worker) meterAttempt(now time.Duration, a *attempt, acceptedWork float64) {
	w.addMeterSample(now, acceptedWork, float64(a.threads)*(w.readMeter(now).attemptShare-a.meterStart.attemptShare))
}

func (w *worker) addMeterSample(now time.Duration, acceptedWork, slotSeconds float64) {
	m := &w.meter
	if slotSeconds <= 0 {
		return
	}
	decay := math.Exp(-slotSeconds / (meterWindow * float64(max(1, w.getUsableSlots()))))
	m.work = m.work*decay + acceptedWork
	lostSeconds := m.lostSeconds * min(decay, math.Exp(-(now-m.endedAt).Seconds()/meterWindow))
	m.slotSeconds = (m.slotSeconds-m.lostSeconds)*decay + lostSeconds + slotSeconds
	if m.lostSeconds, m.endedAt = lostSeconds, now; acceptedWork == 0 {
		m.lostSeconds += slotSeconds
	}
	m.deliveredSpeed = m.work / max(m.slotSeconds-transferAllowance, m.slotSeconds/3)
	if acceptedWork > 0 {
		m.peakSpeed = max(m.peakSpeed, m.deliveredSpeed)
		m.provenSlotCount = max(m.provenSlotCount, w.countOccupiedSlots())
	}
}

// scale follows a change of the worker's speed, up to the speed that it has proven before.
func (m *capacityMeter) scale(factor float64) {
	if m.deliveredSpeed > 0 {
		factor = min(factor, m.peakSpeed/m.deliveredSpeed)
		m.work, m.deliveredSpeed = factor*m.work, factor*m.deliveredSpeed
	}
}

// getSlotSpeed returns the reported speed, as far as the recent deliveries confirm it.
func (w *worker) getSlotSpeed() float64 {
	return min(w.reportedSpeed, reportTolerance*w.meter.deliveredSpeed)
}

// getCapacity returns the work per second that the worker is credited with. It is 0 before its
// first valid result.
func (w *worker) getCapacity() float64 {
	return w.getSlotSpeed() * float64(min(w.getUsableSlots(), maxUnprovenFactor*w.meter.provenSlotCount))
}
