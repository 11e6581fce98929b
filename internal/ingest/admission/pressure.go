package admission

import (
	"slices"
	"time"

	"github.com/pocket-arena/sparecast/internal/storage/writelatency"
)

const (
	// pressureDuration outlasts the takeover from a failed server, which delays the others' writes.
	pressureDuration = 2 * time.Second
	// minLatencySampleCount is the number of samples with a write that a standing latency needs.
	minLatencySampleCount = 4
	// maxCPUShareWithRoom is the most at which a server can absorb a burst, or another's shards.
	maxCPUShareWithRoom = 0.75
	// busyShare of the cores leaves no CPU time for work that can wait.
	busyShare = 0.85
	// highFullness lets shards leave a small server before it refuses their channels.
	highFullness = 0.9
	// A server is a bottleneck if a measure of its pressure is above the others' by these factors.
	latencyExcessFactor, cpuExcessFactor, fullnessExcessFactor = 2, 1.25, 1.5
)

// Pressure says how near a server has been to its capacity during pressureDuration.
type Pressure struct {
	// Latency is the lower quartile of the time that writes took, with their wait for a core.
	Latency time.Duration
	// CPUShare is the share in use of the cores that others leave, without what pacing can take back from viewers.
	CPUShare float64
	// PredictedCPUShare is what admission expects of the channels, also of those that the server has just taken over.
	PredictedCPUShare float64
	// Fullness is 1 where admission begins to refuse the server's channels for its CPU or its write rate.
	Fullness float64
}

// GetPressure returns this server's pressure.
func (c *Controller) GetPressure() (pressure Pressure) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	var latencies []float64
	samples := c.model.listSamples(pressureDuration)
	for _, m := range samples {
		if latency := m.usage[WriteLatency] + m.usage[CPUQueue]; latency > 0 {
			latencies = append(latencies, latency)
		}
		pressure.CPUShare += m.computeCPUShare() / float64(len(samples))
	}
	if slices.Sort(latencies); len(latencies) >= minLatencySampleCount {
		pressure.Latency = time.Duration(latencies[len(latencies)/4] * float64(writelatency.Limit))
	}
	usage := c.model.predictUsage(c.totalEstimate)
	pressure.PredictedCPUShare = usage[CPU]
	if limit := c.computeLimit(); limit > 0 {
		pressure.Fullness = max(usage[CPU], usage[WriteRate]) / limit
	}
	return pressure
}

func (m *measurement) computeCPUShare() float64 {
	return max(0, m.usage[CPU]-m.viewerCPU) / min(1-m.revokedCPU, max(minAvailableShare, 1-m.foreignCPU))
}

// IsCPUBusy reports whether the latest sample leaves no CPU time for work that can wait. Latency cannot
// tell that in time: once it has risen, clients add hedges and handshakes.
func (c *Controller) IsCPUBusy() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	latest := c.model.listSamples(SampleInterval)[0]
	return latest.computeCPUShare() > busyShare || latest.usage[CPUQueue] > ComputeLatencyShare(writelatency.Queued)
}

// HasCPUQueue reports whether requests have waited for a core during pressureDuration. A late transfer is then no sign
// of a bad worker or path, and a second attempt would only lengthen the queue.
func (c *Controller) HasCPUQueue() bool {
	return !c.holdsForDuration(pressureDuration, func(m measurement) bool { return m.usage[CPUQueue] <= ComputeLatencyShare(writelatency.Congested) })
}

// LacksCPUHeadroom reports whether the cores are busy, or the channels leave too little of them for a burst.
func (c *Controller) LacksCPUHeadroom() bool {
	return c.IsCPUBusy() || c.GetPressure().PredictedCPUShare > maxCPUShareWithRoom
}

// IsHigh reports whether the server may be a bottleneck.
func (p Pressure) IsHigh() bool {
	return p.Latency > writelatency.Queued || p.CPUShare > busyShare || p.Fullness > highFullness
}

// IsBottleneck reports whether the pressure is high, and clearly above that of most others, which have room.
func (p Pressure) IsBottleneck(others []Pressure) bool {
	lowerCount := 0
	for _, other := range others {
		isLower := p.Latency > max(writelatency.Queued, latencyExcessFactor*other.Latency) ||
			p.CPUShare > max(busyShare, cpuExcessFactor*other.CPUShare) || p.Fullness > max(highFullness, fullnessExcessFactor*other.Fullness)
		hasRoom := other.Latency <= writelatency.Congested && max(other.CPUShare, other.PredictedCPUShare) <= maxCPUShareWithRoom
		if hasRoom && isLower {
			lowerCount++
		}
	}
	return 2*lowerCount > len(others)
}
