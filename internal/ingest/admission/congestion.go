package admission

import (
	"math"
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

// maxAlignedShare of the sources, or less, falls into the idle half of the period of aligned channels.
const maxAlignedShare = 0.1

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

// FindBottleneck reports whether requests and writes wait so long that renditions endanger the sources. The resource is
// CPUQueue or WriteLatency. A write's own steps also wait for a core, so a standing CPU queue explains its latency.
func (c *Controller) FindBottleneck() (resource Resource, isSaturated bool) {
	if !c.IsCongested() || c.hasAlignedSources() && !c.hasLatencyAbove(writelatency.Congested, writelatency.SaturationDuration) {
		return 0, false
	}
	if c.holdsForDuration(writelatency.CongestionDuration, func(m measurement) bool { return m.usage[CPUQueue] > minCPUQueueShare*m.usage[WriteLatency] }) {
		return CPUQueue, true
	}
	return WriteLatency, true
}

// IsOverloaded reports whether the server is so far behind that it cannot wait for its running jobs to end. A link that
// is nearly full has such a queue now and then, and works it off.
func (c *Controller) IsOverloaded() bool {
	resource, isSaturated := c.FindBottleneck()
	return isSaturated && c.GetDelay() > writelatency.Overloaded &&
		(resource == CPUQueue || c.hasLatencyAbove(writelatency.Congested, writelatency.SaturationDuration))
}

// GetDelay returns how long the live channels' work waits for a core, a disk and a link. A single sample may be an outlier, so it is the lower of two.
func (c *Controller) GetDelay() time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	samples := c.model.listSamples(2 * SampleInterval)
	return min(samples[0].computeDelay(), samples[1].computeDelay())
}

func (m *measurement) computeDelay() time.Duration {
	return time.Duration((m.usage[WriteLatency] + m.usage[CPUQueue]) * float64(writelatency.Limit))
}

// hasAlignedSources reports whether the same half of the last two segment periods had hardly a source. A queue may then be the
// burst of the other half, which the server works off meanwhile. Otherwise nothing ends a queue but less work.
func (c *Controller) hasAlignedSources() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	totalCount, minCount := 0, math.MaxInt
	for start := range windowLength {
		count := 0
		for index, sampleCount := range c.sourceCounts {
			if (index+start)%windowLength < windowLength/2 {
				count += sampleCount
			}
		}
		totalCount, minCount = totalCount+c.sourceCounts[start]+c.sourceCounts[start+windowLength], min(minCount, count)
	}
	return float64(minCount) <= maxAlignedShare*float64(totalCount)
}

func (c *Controller) hasLatencyAbove(threshold, duration time.Duration) bool {
	return c.holdsForDuration(duration, func(m measurement) bool { return m.computeDelay() > threshold })
}

// holdsForDuration reports whether every sample of the last duration, which must fit in the window, meets the condition.
func (c *Controller) holdsForDuration(duration time.Duration, isMet func(measurement) bool) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return !slices.ContainsFunc(c.model.listSamples(duration), func(m measurement) bool { return !isMet(m) })
}
