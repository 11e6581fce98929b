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
	// recentWork and recentSeconds are decaying sums over the worker's busy time, up to accountedSeconds.
	recentWork, recentSeconds, accountedSeconds float64
	peakThroughput                              float64
}

// meterReading holds integrals over the time during which the worker had attempts, in seconds.
type meterReading struct {
	at           time.Duration
	attemptShare float64 // Of the fraction of a slot that one attempt holds.
	busySeconds  float64
}

// readMeter advances the integrals. It must be called before the number of attempts changes.
func (w *worker) readMeter(now time.Duration) meterReading {
	reading := &w.meter.reading
	if attemptCount := len(w.attempts); attemptCount > 0 {
		seconds := (now - reading.at).Seconds()
		reading.busySeconds += seconds
		reading.attemptShare += seconds * min(1, float64(max(1, w.getUsableSlots()))/float64(attemptCount))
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
	m.deliveredSpeed = computeRate(m.work, m.slotSeconds)

	seconds := end.busySeconds - m.accountedSeconds
	decay = math.Exp(-seconds / meterWindow)
	m.recentWork = m.recentWork*decay + acceptedWork
	m.recentSeconds, m.accountedSeconds = m.recentSeconds*decay+seconds, end.busySeconds
	m.peakThroughput = max(m.peakThroughput, m.recentWork/m.recentSeconds)
}

func computeRate(work, seconds float64) float64 {
	return work / max(seconds-transferAllowance, seconds/3)
}

// getCapacity returns the work per second that the worker is credited with. It is 0 before its
// first accepted result.
func (w *worker) getCapacity() float64 {
	slotSpeed := min(w.speed, reportTolerance*w.meter.deliveredSpeed)
	if slotSpeed == 0 {
		return 0
	}
	throughput := max(w.meter.peakThroughput, computeRate(w.meter.recentWork, w.meter.recentSeconds))
	return min(slotSpeed*float64(w.getUsableSlots()), maxUnprovenFactor*throughput)
}
