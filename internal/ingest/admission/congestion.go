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

// IsSaturated reports whether the writes wait so long that renditions must be shed.
func (c *Controller) IsSaturated() bool {
	return c.hasLatencyAbove(writelatency.Congested, writelatency.SaturationDuration)
}

// IsOverloaded reports whether the writes wait so long that the jobs in progress endanger the sources.
func (c *Controller) IsOverloaded() bool {
	return c.hasLatencyAbove(writelatency.Congested, writelatency.OverloadDuration)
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
