package admission

import (
	"math"
	"time"

	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/storage/writelatency"
)

const (
	// windowLength samples cover one segment of every channel.
	windowLength = int(media.TargetDuration / SampleInterval)
	// historyLength windows, one per sample, must agree on an error of the estimates before it counts.
	historyLength = 2 * windowLength
	// usualExcess is the share by which channels exceed their CPU estimates on an ordinary machine.
	usualExcess = 0.5
	// minAvailableShare of the cores counts as available whatever others use. A process that never sleeps
	// leaves no idle time, but the kernel gives a server its share of that core on demand.
	minAvailableShare = 1.0 / 3
)

// usageModel predicts a server's usage from the estimates of its channels, corrected by measurements.
//
// A measurement alone cannot decide. It lags behind a flood, and it includes costs that pass or yield:
// the handshakes of a mass start, or viewers who poll for offline channels. So only the standing error
// of the estimates counts, and of a queue only the standing length.
type usageModel struct {
	window  [windowLength]measurement // Newest last.
	history [historyLength]windowMean
	// lastRepresentative is the latest mean without a measurement that understates the demand.
	lastRepresentative windowMean
}

type measurement struct {
	usage                 Usage
	estimate              Usage // Sum over the live channels.
	viewerCPU, foreignCPU float64
	revokedCPU            float64
	isOutOfService        bool
}

// understatesDemand reports whether the server could not use what its channels need.
func (m *measurement) understatesDemand() bool {
	hasQueue := m.usage[WriteLatency]+m.usage[CPUQueue] > ComputeLatencyShare(writelatency.Queued)
	return m.isOutOfService || hasQueue && m.foreignCPU >= minStarvedShare
}

type windowMean struct {
	estimate   Usage
	excess     Usage // Measured less estimated usage.
	foreignCPU float64
}

func (m *usageModel) addMeasurement(newest measurement) {
	const weight = 1 / float64(windowLength)
	copy(m.window[:], m.window[1:])
	m.window[windowLength-1] = newest
	var mean windowMean
	var viewerCPU float64
	isRepresentative := true
	for _, sample := range m.window {
		isRepresentative = isRepresentative && !sample.understatesDemand()
		mean.estimate.add(sample.estimate, weight)
		mean.excess.add(sample.usage, weight)
		viewerCPU += weight * sample.viewerCPU
		mean.foreignCPU += weight * sample.foreignCPU
	}
	mean.excess.add(mean.estimate, -1)
	// viewerCPU is an upper bound, so it must not hide the excess that channels usually have.
	mean.excess[CPU] = max(mean.excess[CPU]-viewerCPU, min(mean.excess[CPU], usualExcess*mean.estimate[CPU]))
	if isRepresentative {
		m.lastRepresentative = mean
	}
	// An outage must not make the channels look cheap, or the starts that have waited for its end would all be admitted.
	for resource := range firstQueueResource {
		if known := &m.lastRepresentative; mean.excess[resource] < known.excess[resource] {
			mean.estimate[resource], mean.excess[resource] = known.estimate[resource], known.excess[resource]
		}
	}
	copy(m.history[:], m.history[1:])
	m.history[historyLength-1] = mean
}

// predictUsage returns the usage with channels whose estimates sum to estimate.
func (m *usageModel) predictUsage(estimate Usage) (usage Usage) {
	for resource := range firstQueueResource {
		lowest, highest := math.Inf(1), math.Inf(-1)
		for index := range m.history {
			mean := &m.history[index]
			excess := extrapolateExcess(mean.excess[resource], mean.estimate[resource], estimate[resource])
			lowest, highest = min(lowest, excess), max(highest, excess)
		}
		usage[resource] = max(0, estimate[resource]+max(lowest, min(highest, 0))) // The excess nearest to 0.
	}
	foreignCPU := 1.0
	for index := range m.history {
		foreignCPU = min(foreignCPU, m.history[index].foreignCPU)
	}
	usage[CPU] /= max(minAvailableShare, 1-foreignCPU)
	for resource := firstQueueResource; resource < Bandwidth; resource++ {
		samples := m.window[:]
		if resource == CPUQueue { // A server that gets too little CPU time measures too little usage, so nothing else refuses.
			samples = m.listSamples(writelatency.CongestionDuration)
		}
		usage[resource] = math.Inf(1)
		for index := range samples {
			usage[resource] = min(usage[resource], samples[index].usage[resource])
		}
	}
	usage[Bandwidth] = m.window[windowLength-1].usage[Bandwidth]
	return usage
}

func (m *usageModel) listSamples(duration time.Duration) []measurement {
	return m.window[windowLength-int(duration/SampleInterval):]
}

// extrapolateExcess scales the excess of the measured channels to all, given the sums of their estimates.
// It extends to at most as many channels again, because a few say little about a flood.
func extrapolateExcess(excess, measured, total float64) float64 {
	added := min(total-measured, measured)
	switch {
	case added <= 0:
		return excess
	case excess < 0:
		return excess * (1 + added/measured)
	}
	return excess * (1 + added/total) // It includes the server's fixed costs, which do not grow.
}
