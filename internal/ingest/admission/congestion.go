package admission

import (
	"slices"
	"time"

	"github.com/pocket-arena/sparecast/internal/storage/writelatency"
)

// ComputeLatencyShare converts a write latency to Usage[WriteLatency].
func ComputeLatencyShare(latency time.Duration) float64 {
	return latency.Seconds() / writelatency.Limit.Seconds()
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

// hasLatencyAbove reports whether every sample of the last duration, which must fit in the window, exceeds threshold.
func (c *Controller) hasLatencyAbove(threshold, duration time.Duration) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	samples, share := c.model.window[windowLength-int(duration/SampleInterval):], ComputeLatencyShare(threshold)
	return !slices.ContainsFunc(samples, func(m measurement) bool { return m.usage[WriteLatency] <= share })
}
