package admission

import (
	"slices"
	"time"

	"github.com/pocket-arena/sparecast/internal/storage/writelatency"
)

// ComputeLatencyShare converts a latency to Usage[WriteLatency] or Usage[CPUQueue].
func ComputeLatencyShare(latency time.Duration) float64 {
	return latency.Seconds() / writelatency.Limit.Seconds()
}

// minCPUQueueShare of the write latency is the wait for a core from which the CPU is the bottleneck.
const minCPUQueueShare = 1.0 / 16

// minStarvedShare of the cores must go to others before a CPU queue counts as the machine's fault.
const minStarvedShare = 1.0 / 3

// IsStarved reports whether requests queue for the cores because others use them. Another server would then be faster.
func (c *Controller) IsStarved() bool {
	return c.holdsForDuration(writelatency.CongestionDuration, func(m measurement) bool {
		return m.usage[CPUQueue] > ComputeLatencyShare(writelatency.Congested) && m.foreignCPU >= minStarvedShare
	})
}

// IsCongested reports whether this server's writes wait for a disk, a link or a core. Traffic that
// no promise depends on must then yield.
func (c *Controller) IsCongested() bool {
	return c.hasLatencyAbove(writelatency.Congested, writelatency.CongestionDuration)
}

// RefusesHedges reports whether a publisher's parallel attempt would only add to the queue. While any
// server is failed or draining, the first attempt may be stuck there, so it takes congestion to refuse.
func (c *Controller) RefusesHedges(areAllServersEligible bool) bool {
	return c.IsCongested() || areAllServersEligible && c.hasLatencyAbove(writelatency.Queued, writelatency.CongestionDuration)
}

// FindBottleneck reports whether the writes wait so long that renditions endanger the sources. The resource is
// CPUQueue or WriteLatency. A write's own steps also wait for a core, so a standing CPU queue explains its latency.
func (c *Controller) FindBottleneck() (resource Resource, isSaturated bool) {
	// A burst passes only if there is CPU time to work it off. The survivors of a failure have little, and their clients'
	// retries would use that up within SaturationDuration. Sources pass the other queues, so their wait stays short for longer.
	isCPUFull := c.holdsForDuration(writelatency.CongestionDuration, func(m measurement) bool {
		return m.computeCPUShare() > saturatedShare && m.usage[WriteLatency]+m.usage[CPUQueue] > ComputeLatencyShare(writelatency.Queued/2)
	})
	// The prediction takes 12 s to notice that others use the cores.
	hasCPUQueue := c.holdsForDuration(writelatency.CongestionDuration, func(m measurement) bool { return m.usage[CPUQueue] > ComputeLatencyShare(writelatency.Queued) })
	if c.hasUnusedWeight() && (hasCPUQueue || isCPUFull && c.GetPressure().PredictedCPUShare > maxCPUShareWithRoom) {
		return CPUQueue, true
	}
	if !c.IsCongested() || !c.hasLatencyAbove(writelatency.Congested, writelatency.SaturationDuration) && c.GetPressure().PredictedCPUShare <= maxCPUShareWithRoom {
		return 0, false
	}
	if c.holdsForDuration(writelatency.CongestionDuration, func(m measurement) bool { return m.usage[CPUQueue] > minCPUQueueShare*m.usage[WriteLatency] }) {
		return CPUQueue, true
	}
	return WriteLatency, true
}

// hasUnusedWeight reports whether this server carries part of another's share, or is taking it over.
func (c *Controller) hasUnusedWeight() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.layout.UnusedWeight > 0
}

func (c *Controller) hasLatencyAbove(threshold, duration time.Duration) bool {
	return c.holdsForDuration(duration, func(m measurement) bool {
		return m.usage[WriteLatency]+m.usage[CPUQueue] > ComputeLatencyShare(threshold)
	})
}

// holdsForDuration reports whether every sample of the last duration, which must fit in the window, meets the condition.
func (c *Controller) holdsForDuration(duration time.Duration, isMet func(measurement) bool) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return !slices.ContainsFunc(c.model.listSamples(duration), func(m measurement) bool { return !isMet(m) })
}
