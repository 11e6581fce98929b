package shedding

import (
	"time"

	"github.com/pocket-arena/sparecast/internal/media"
)

const (
	idleWindow = 3 * media.TargetDuration
	// maxBusyShare is the share of busy workers up to which the idle ones count as capacity. Above
	// it, the idle workers may be those that are too slow for any job.
	maxBusyShare = 0.6
)

// idleWorkerMeter estimates capacity from how few workers the admitted work occupies. Only accepted
// results prove a worker's capacity, so in a pool with more workers than admitted jobs, the proven
// capacity alone would never justify a restore. It does not count slots, which a worker only claims.
type idleWorkerMeter struct {
	admitted, busyWorkers, workers history
	validAfter                     time.Duration
}

func newIdleWorkerMeter() idleWorkerMeter {
	return idleWorkerMeter{admitted: history{retention: idleWindow}, busyWorkers: history{retention: idleWindow}, workers: history{retention: idleWindow}}
}

// estimateCapacity records total. It returns 0 unless many workers were idle, and no job was
// abandoned, throughout idleWindow. It follows a loss of workers at once.
func (m *idleWorkerMeter) estimateCapacity(now time.Duration, total totals) float64 {
	m.admitted.addSample(now, total.admitted)
	m.busyWorkers.addSample(now, total.busyWorkerCount)
	m.workers.addSample(now, total.workerCount)
	if total.abandonedWork > 0 || m.validAfter == 0 {
		m.validAfter = now + idleWindow
	}
	since := now - idleWindow
	busyWorkers, workers := m.busyWorkers.computeMean(since), m.workers.findMinimum(since)
	if now < m.validAfter || busyWorkers == 0 || busyWorkers > maxBusyShare*workers {
		return 0
	}
	return m.admitted.computeMean(since) * workers / busyWorkers
}
