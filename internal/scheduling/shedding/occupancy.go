package shedding

import (
	"time"

	"github.com/pocket-arena/sparecast/internal/media"
)

const (
	// occupancyWindow is a multiple of the period of every channel's work.
	occupancyWindow = 2 * media.TargetDuration
	// steadyFactor is the ratio within which capacity and admitted work must stay to be compared.
	steadyFactor = 1.12
	// maxCorrection bounds what workers gain by claiming slots that they lack.
	maxCorrection = 1.15
	minCorrection = 0.3
	// missGain is the correction that is withdrawn per second of the capacity that has been missed.
	missGain = 0.5
	// negligibleShare of the admitted work is missed through the churn of a large pool, at any load.
	negligibleShare = 0.02
	// maxBusyShare is the share of busy workers up to which the idle ones count as capacity. Above
	// it, the idle workers may be those that are too slow for any job.
	maxBusyShare = 0.6
)

// occupancyMeter estimates capacity from how much of the pool the admitted work occupies. The schedulers
// credit only what a worker has proven, which is too little for one that has had idle slots, and
// too much if each job needs extra work to meet its deadline.
type occupancyMeter struct {
	admitted, capacities, backlogs, busyCapacities, missedWork history
	busyWorkers, workers                                       history
	validAfter, sampledAt                                      time.Duration
	// Deadlines have been missed in every segment duration from missingSince to missedAt.
	missingSince, missedAt time.Duration
	// correction is the ratio of the true capacity to the credited one.
	correction float64
}

func newOccupancyMeter() occupancyMeter {
	// The slots that are busy in the window started their jobs up to one segment duration before it.
	h := history{retention: occupancyWindow + media.TargetDuration}
	return occupancyMeter{admitted: h, capacities: h, backlogs: h, busyCapacities: h, missedWork: h, busyWorkers: h, workers: h, correction: 1}
}

func (m *occupancyMeter) addSample(now time.Duration, total totals) {
	m.admitted.addSample(now, total.admitted+total.slowWork)
	m.capacities.addSample(now, total.capacity)
	m.backlogs.addSample(now, total.backlog)
	m.busyCapacities.addSample(now, total.busyCapacity)
	m.busyWorkers.addSample(now, total.busyWorkerCount)
	m.workers.addSample(now, total.workerCount)
	m.missedWork.addSample(now, total.missedWork)
	if now-m.missedAt > media.TargetDuration {
		m.missingSince = now
	}
	negligibleWork := negligibleShare * total.admitted * ReportInterval.Seconds()
	if total.missedWork > negligibleWork {
		m.missedAt = now
	}
	if total.abandonedWork > negligibleWork || m.validAfter == 0 {
		m.validAfter = now + m.admitted.retention
	}
	if m.correction > 1 { // Idle slots have justified it, and missed work contradicts them.
		m.correction = max(1, m.correction-missGain*total.missedWork/max(total.capacity, 1))
	}
	since, weight := now-occupancyWindow, min(1, float64(now-m.sampledAt)/float64(media.TargetDuration))
	m.sampledAt = now
	isSteady := func(h *history) bool { return h.findMaximum(0) < steadyFactor*h.findMinimum(0) }
	busyCapacity := m.busyCapacities.computeMean(since)
	unservedWork := total.backlog - m.backlogs.findFirst(since) + m.missedWork.computeSum(since)
	ratio := (m.admitted.computeMean(since) - unservedWork/occupancyWindow.Seconds()) / busyCapacity
	switch {
	case total.capacity > farFactor*m.capacities.findMinimum(0):
		m.correction = max(m.correction, 1)
	case busyCapacity == 0:
	case m.correction < 1 && now-m.missedAt > media.TargetDuration: // The misses that lowered it have ended.
		m.correction += weight * (min(max(ratio, m.correction), 1) - m.correction)
	case m.missedAt-m.missingSince > occupancyWindow+settlingTime && total.hasBacklog() && isSteady(&m.admitted): // The misses of one loss end sooner.
		m.correction += weight * (min(max(ratio, minCorrection), 1) - m.correction)
	case now >= m.validAfter && isSteady(&m.admitted) && isSteady(&m.capacities):
		m.correction += weight * (min(max(ratio, min(m.correction, 1)), maxCorrection) - m.correction)
	}
}

// estimateFromIdleWorkers returns 0 unless many workers were idle, and no job was abandoned, throughout the
// history. It covers a pool with more workers than admitted jobs, whose proven capacity would never justify
// a restore. It does not count slots, which a worker only claims, and it follows a loss of workers at once.
func (m *occupancyMeter) estimateFromIdleWorkers(now time.Duration) float64 {
	busyWorkers, workers := m.busyWorkers.computeMean(0), m.workers.findMinimum(0)
	if now < m.validAfter || busyWorkers == 0 || busyWorkers > maxBusyShare*workers {
		return 0
	}
	return m.admitted.computeMean(0) * workers / busyWorkers
}
