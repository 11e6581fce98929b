package replica

import (
	"sync/atomic"
	"time"

	"github.com/pocket-arena/sparecast/internal/storage/writelatency"
)

const (
	minHedgeDelay = 100 * time.Millisecond
	maxHedgeDelay = 500 * time.Millisecond
	timePerByte   = 10 * time.Nanosecond
	// latencyFactor times the mean latency is slow. Each put moves the mean by 1/latencyWindow.
	latencyFactor, latencyWindow = 4, 32
	// While puts are slow, each write earns 1/writesPerHedge of an additional request, and at most
	// maxSavedHedges are saved for a server's failure.
	writesPerHedge, maxSavedHedges = 10, 256
	// slowRepairCost multiplies what a repair is charged meanwhile.
	slowRepairCost = 8
	// queuedSilenceTimeout outlasts the first retransmissions of a link that drops packets.
	queuedSilenceTimeout = 2 * time.Second
)

// hedgePolicy decides how long a healthy server may take. The delay follows the latency of all
// servers together: when all are slow, a hedge finds no faster one and adds to the cause.
type hedgePolicy struct {
	meanLatency atomic.Int64
	debt        atomic.Int64 // Writes that the additional requests so far have yet to be earned by.
}

func (p *hedgePolicy) arePutsSlow() bool {
	return time.Duration(p.meanLatency.Load()) > writelatency.SlowPut
}

func (p *hedgePolicy) arePutsQueued() bool {
	return time.Duration(p.meanLatency.Load()) > writelatency.QueuedPut
}

func (p *hedgePolicy) countWrite() {
	if p.debt.Load() > 0 {
		p.debt.Add(-1)
	}
}

// allowHedge reports whether an additional copy may be sent, and charges it.
func (p *hedgePolicy) allowHedge() bool {
	if !p.arePutsSlow() {
		return true
	}
	if p.debt.Load() >= maxSavedHedges*writesPerHedge {
		return false
	}
	p.debt.Add(writesPerHedge)
	return true
}

func (p *hedgePolicy) getDelay(size int) time.Duration {
	return min(max(latencyFactor*time.Duration(p.meanLatency.Load()), minHedgeDelay), maxHedgeDelay) + time.Duration(size)*timePerByte
}

// getSilenceTimeout returns how long a working server may go without completing a put.
func (p *hedgePolicy) getSilenceTimeout(size int) time.Duration {
	if p.arePutsQueued() {
		return queuedSilenceTimeout
	}
	return p.getDelay(size)
}

// observePut counts a slow put as only half a delay, so that one slow server has little effect. It
// may lose a concurrent sample, which is harmless in a mean.
func (p *hedgePolicy) observePut(size int, duration time.Duration) {
	latency, mean := min(max(0, duration-time.Duration(size)*timePerByte), p.getDelay(0)/2), p.meanLatency.Load()
	p.meanLatency.Store(mean + (int64(latency)-mean)/latencyWindow)
}
