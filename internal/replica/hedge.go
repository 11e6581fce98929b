package replica

import (
	"sync/atomic"
	"time"
)

const (
	minHedgeDelay = 100 * time.Millisecond
	maxHedgeDelay = 500 * time.Millisecond
	timePerByte   = 10 * time.Nanosecond
	// latencyFactor times the mean latency is slow. Each put moves the mean by 1/latencyWindow.
	latencyFactor, latencyWindow = 4, 32
	// congestedLatency is the mean latency from which additional requests are rationed: each write
	// then earns 1/writesPerHedge of one, and at most maxSavedHedges are saved for a server's failure.
	congestedLatency               = 50 * time.Millisecond
	writesPerHedge, maxSavedHedges = 10, 256
	// congestedRepairCost multiplies what a repair is charged meanwhile.
	congestedRepairCost = 8
	// saturatedLatency is the mean latency from which repair sends one copy at a time.
	saturatedLatency = 100 * time.Millisecond
	// saturatedSilenceLimit outlasts the first retransmissions of a link that drops packets.
	saturatedSilenceLimit = 2 * time.Second
)

// hedgePolicy decides how long a healthy server may take. The delay follows the latency of all
// servers together: when all are slow, a hedge finds no faster one and adds to the cause.
type hedgePolicy struct {
	meanLatency atomic.Int64
	debt        atomic.Int64 // Writes that the additional requests so far have yet to be earned by.
}

func (p *hedgePolicy) isCongested() bool {
	return time.Duration(p.meanLatency.Load()) > congestedLatency
}

func (p *hedgePolicy) isSaturated() bool {
	return time.Duration(p.meanLatency.Load()) > saturatedLatency
}

func (p *hedgePolicy) countWrite() {
	if p.debt.Load() > 0 {
		p.debt.Add(-1)
	}
}

// allowHedge reports whether an additional copy may be sent, and charges it.
func (p *hedgePolicy) allowHedge() bool {
	if !p.isCongested() {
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

// getSilenceLimit returns how long a working server may go without completing a put.
func (p *hedgePolicy) getSilenceLimit(size int) time.Duration {
	if p.isSaturated() {
		return saturatedSilenceLimit
	}
	return p.getDelay(size)
}

// observePut counts a slow put as only half a delay, so that one slow server has little effect. It
// may lose a concurrent sample, which is harmless in a mean.
func (p *hedgePolicy) observePut(size int, duration time.Duration) {
	latency, mean := min(max(0, duration-time.Duration(size)*timePerByte), p.getDelay(0)/2), p.meanLatency.Load()
	p.meanLatency.Store(mean + (int64(latency)-mean)/latencyWindow)
}
