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
	// minContendedWait is the queueing time which shows that no worker had room for a job.
	minContendedWait = 2 * sweepInterval
	// contendedWindow is the busy time, in seconds, over which contended throughput is averaged.
	// With transferAllowance, it leaves a tolerance of about 5%.
	contendedWindow = 5.0
)

// capacityMeter measures a worker from the server's clock and valid results alone, so no message
// of the worker can raise it. An attempt is charged for its slot from assignment to delivery;
// attempts that outnumber the slots share them. For a saturated worker, which is the case that
// decides shedding, the result is exactly its throughput.
type capacityMeter struct {
	reading           meterReading
	work, slotSeconds float64 // Decaying sums over ended attempts.
	deliveredSpeed    float64 // Per slot.
	// recentWork and recentSeconds are decaying sums over the worker's busy time, up to accountedSeconds.
	recentWork, recentSeconds, accountedSeconds float64
	peakThroughput                              float64
	// contendedWork and contendedSeconds are decaying sums over the attempts whose jobs had to wait.
	// The worker was then offered all that it claimed to have room for, so they prove its limit.
	contendedWork, contendedSeconds float64
}

// meterReading holds integrals over the time during which the worker had attempts, in seconds.
type meterReading struct {
	at           time.Duration
	attemptShare float64 // Of the fraction of a slot that one thread holds.
	workerShare  float64 // Of the fraction of the whole worker that one thread holds.
	busySeconds  float64
}

// readMeter advances the integrals. It must be called before the number of attempts changes.
func (w *worker) readMeter(now time.Duration) meterReading {
	reading := &w.meter.reading
	if occupiedCount := w.countOccupiedSlots(); occupiedCount > 0 {
		seconds := (now - reading.at).Seconds()
		reading.busySeconds += seconds
		reading.workerShare += seconds / float64(occupiedCount)
		reading.attemptShare += seconds * min(1, float64(max(1, w.getUsableSlots()))/float64(occupiedCount))
	}
	reading.at = now
	return *reading
}

func (m *capacityMeter) recordAttempt(a *attempt, acceptedWork float64, end meterReading) {
	start := a.meterStart
	slotSeconds := float64(a.threads) * (end.attemptShare - start.attemptShare)
	if slotSeconds <= 0 {
		return
	}
	decay := math.Exp(-slotSeconds / meterWindow)
	m.work = m.work*decay + acceptedWork
	m.slotSeconds = m.slotSeconds*decay + slotSeconds
	m.deliveredSpeed = computeRate(m.work, m.slotSeconds)

	workerSeconds := float64(a.threads) * (end.workerShare - start.workerShare)
	decay = math.Exp(-workerSeconds / contendedWindow)
	m.contendedWork, m.contendedSeconds = m.contendedWork*decay, m.contendedSeconds*decay
	if a.isContended {
		m.contendedWork, m.contendedSeconds = m.contendedWork+acceptedWork, m.contendedSeconds+workerSeconds
	}

	seconds := end.busySeconds - m.accountedSeconds
	decay = math.Exp(-seconds / meterWindow)
	m.recentWork = m.recentWork*decay + acceptedWork
	m.recentSeconds, m.accountedSeconds = m.recentSeconds*decay+seconds, end.busySeconds
	m.peakThroughput = max(m.peakThroughput, m.recentWork/m.recentSeconds)
}

func computeRate(work, seconds float64) float64 {
	return work / max(seconds-transferAllowance, seconds/3)
}

// getSlotSpeed returns the reported speed, as far as the recent deliveries confirm it.
func (w *worker) getSlotSpeed() float64 {
	return min(w.reportedSpeed, reportTolerance*w.meter.deliveredSpeed)
}

// getCapacity returns the work per second that the worker is credited with. It is 0 before its
// first valid result.
func (w *worker) getCapacity() float64 {
	slotSpeed := w.getSlotSpeed()
	if slotSpeed == 0 {
		return 0
	}
	throughput := max(w.meter.peakThroughput, computeRate(w.meter.recentWork, w.meter.recentSeconds))
	capacity := min(slotSpeed*float64(w.getUsableSlots()), maxUnprovenFactor*throughput)
	if w.meter.contendedSeconds > contendedWindow/2 {
		return min(capacity, computeRate(w.meter.contendedWork, w.meter.contendedSeconds))
	}
	return capacity
}
