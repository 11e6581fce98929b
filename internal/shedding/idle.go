package shedding

import (
	"time"

	"github.com/pocket-arena/sparecast/internal/media"
)

const (
	idleWindow = 3 * media.TargetDuration
	// maxBusyShare is the share of busy slots up to which the idle ones count as capacity. Above
	// it, the idle workers may be those that are too slow for any job.
	maxBusyShare = 0.6
	// maxTrustedSlots bounds the slots per worker that count, since a worker only claims them.
	maxTrustedSlots = 4
)

// idleSlotMeter estimates capacity from how few slots the admitted work occupies. Only accepted
// results prove a worker's capacity, so in a pool with more workers than admitted jobs, the proven
// capacity alone would never justify a restore.
type idleSlotMeter struct {
	admitted, busySlots, slots history
	validAfter                 time.Duration
}

func newIdleSlotMeter() idleSlotMeter {
	return idleSlotMeter{admitted: history{retention: idleWindow}, busySlots: history{retention: idleWindow}, slots: history{retention: idleWindow}}
}

// estimateCapacity records total. It returns 0 unless many slots were idle, and no job was
// abandoned, throughout idleWindow. It follows a loss of workers at once.
func (m *idleSlotMeter) estimateCapacity(now time.Duration, total totals) float64 {
	m.admitted.addSample(now, total.admitted)
	m.busySlots.addSample(now, total.busySlotCount)
	m.slots.addSample(now, total.slotCount)
	if total.abandonedWork > 0 || m.validAfter == 0 {
		m.validAfter = now + idleWindow
	}
	since := now - idleWindow
	busySlots, slots := m.busySlots.computeMean(since), m.slots.findMinimum(since)
	if now < m.validAfter || busySlots == 0 || busySlots > maxBusyShare*slots {
		return 0
	}
	return m.admitted.computeMean(since) * slots / busySlots
}
