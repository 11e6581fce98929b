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
	// maxBusyShare is the share of busy workers up to which the idle ones count as capacity. Above
	// it, the idle workers may be those that are too slow for any job.
	maxBusyShare = 0.6
)

// occupancyMeter estimates capacity from how much of the pool the admitted work occupies. The schedulers
// credit only what a worker has proven, which is too little for one that has had idle slots.
type occupancyMeter struct {
	admitted, capacities, backlogs, busyCapacities history
	busyWorkers, workers                           history
	validAfter, sampledAt                          time.Duration
	// correction is the ratio of the true capacity to the credited one, and at least 1.
	correction float64
}

func newOccupancyMeter() occupancyMeter {
	// The slots that are busy in the window started their jobs up to one segment duration before it.
	h := history{retention: occupancyWindow + media.TargetDuration}
	return occupancyMeter{admitted: h, capacities: h, backlogs: h, busyCapacities: h, busyWorkers: h, workers: h, correction: 1}
}

func (m *occupancyMeter) addSample(now time.Duration, total totals) {
	m.admitted.addSample(now, total.admitted)
	m.capacities.addSample(now, total.capacity)
	m.backlogs.addSample(now, total.backlog)
	m.busyCapacities.addSample(now, total.busyCapacity)
	m.busyWorkers.addSample(now, total.busyWorkerCount)
	m.workers.addSample(now, total.workerCount)
	if total.abandonedWork > 0 || m.validAfter == 0 {
		m.validAfter = now + m.admitted.retention
	}
	since, weight := now-occupancyWindow, min(1, float64(now-m.sampledAt)/float64(media.TargetDuration))
	m.sampledAt = now
	isSteady := func(h *history) bool { return h.findMaximum() < steadyFactor*h.findMinimum(0) }
	if busyCapacity := m.busyCapacities.computeMean(since); now >= m.validAfter && busyCapacity > 0 && isSteady(&m.admitted) && isSteady(&m.capacities) {
		throughput := m.admitted.computeMean(since) - (total.backlog-m.backlogs.findFirst(since))/occupancyWindow.Seconds()
		m.correction += weight * (min(max(throughput/busyCapacity, 1), maxCorrection) - m.correction)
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
