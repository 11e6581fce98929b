package scheduler

import (
	"math"
	"time"
)

const (
	// meterWindow is the slot time, in seconds, over which a worker's deliveries are averaged.
	meterWindow = 10.0
	// transferAllowance is the slot time, in seconds, that is forgiven once. A new worker's first
	// job is small, and its transfers and commit would otherwise dominate the measurement.
	transferAllowance = 0.25
	// reportTolerance is the factor by which a reported speed may exceed the delivered one.
	// It covers transfers that did not overlap an encode, because the worker was otherwise idle.
	reportTolerance = 1.25
	// maxUnprovenFactor is the factor by which capacity may exceed the highest throughput delivered.
	maxUnprovenFactor = 2
)

// capacityMeter measures a worker from the server's clock and accepted results alone, so no message
// of the worker can raise it. An attempt is charged for its slot from assignment to acceptance;
// attempts that outnumber the slots share them. For a saturated worker, which is the case that
// decides shedding, the result is exactly its throughput.
type capacityMeter struct {
	reading           meterReading
	work, slotSeconds float64 // Decaying sums over ended attempts.
	deliveredSpeed    float64 // Per slot.
	peakThroughput    float64
}

// meterReading holds integrals over the time during which the worker had attempts, in seconds.
type meterReading struct {
	at           time.Duration
	attemptShare float64 // Of the fraction of a slot that one attempt holds.
	occupancy    float64 // Of the number of occupied slots.
}

// readMeter advances the integrals. It must be called before the number of attempts changes.
func (w *worker) readMeter(now time.Duration) meterReading {
	reading := &w.meter.reading
	if attemptCount := len(w.attempts); attemptCount > 0 {
		occupancy := (now - reading.at).Seconds() * float64(min(attemptCount, max(1, w.getUsableSlots())))
		reading.occupancy += occupancy
		reading.attemptShare += occupancy / float64(attemptCount)
	}
	reading.at = now
	return *reading
}

func (m *capacityMeter) recordAttempt(acceptedWork float64, start, end meterReading) {
	slotSeconds := end.attemptShare - start.attemptShare
	if slotSeconds <= 0 {
		return
	}
	decay := math.Exp(-slotSeconds / meterWindow)
	m.work = m.work*decay + acceptedWork
	m.slotSeconds = m.slotSeconds*decay + slotSeconds
	m.deliveredSpeed = m.work / max(m.slotSeconds-transferAllowance, m.slotSeconds/3)
	concurrency := (end.occupancy - start.occupancy) / (end.at - start.at).Seconds()
	m.peakThroughput = max(m.peakThroughput, m.deliveredSpeed*concurrency)
}

// getCapacity returns the work per second that the worker is credited with. It is 0 before its
// first accepted result.
func (w *worker) getCapacity() float64 {
	slotSpeed := min(w.speed, reportTolerance*w.meter.deliveredSpeed)
	return min(slotSpeed*float64(w.getUsableSlots()), maxUnprovenFactor*w.meter.peakThroughput)
}
