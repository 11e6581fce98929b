package replica

import (
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
)

const (
	minHedgeDelay = timing.Poll
	timePerByte   = 10 * time.Nanosecond
	// An operation is late after latencyFactor times the mean. Each moves the mean by 1/latencyWindow.
	latencyFactor, latencyWindow = 4, 8
	// initialWindow is what TCP sends in the first round trip of a new or idle connection. Each further one doubles it.
	initialWindow = 10 * 1460
	// A longer round trip than maxRoundTrip is a fault, not a distance; see package health.
	maxRoundTrip = 3 * timing.Tick
)

// hedgeTimer decides when one kind of operation asks another server. At a steady load, at most one
// operation in latencyFactor can take latencyFactor times the mean. budgets covers a sudden slowdown.
//
// Its delays and latencies exclude the transfer time. So near and distant servers can share one
// mean, and a server with a slow disk stands out at any distance (journal/copy-placement.md).
type hedgeTimer struct{ meanLatency atomic.Int64 }

func (h *hedgeTimer) getMeanLatency() time.Duration { return time.Duration(h.meanLatency.Load()) }

func (h *hedgeTimer) getDelay() time.Duration {
	return max(latencyFactor*h.getMeanLatency(), minHedgeDelay)
}

func (r *Replica) getHedgeDelay(timer *hedgeTimer) time.Duration {
	if r.options.HasLongQueues != nil && r.options.HasLongQueues() {
		return max(timer.getDelay(), timing.Failure)
	}
	return timer.getDelay()
}

// addLatency may lose a concurrent sample, which is harmless in a mean.
func (h *hedgeTimer) addLatency(latency time.Duration) {
	mean := h.meanLatency.Load()
	h.meanLatency.Store(mean + (int64(max(0, latency))-mean)/latencyWindow)
}

// countRoundTrips returns how many round trips an idle connection takes for size bytes and the response.
func countRoundTrips(size int) time.Duration {
	return time.Duration(bits.Len(uint(size/initialWindow + 1)))
}

// estimateTransferTime returns what a healthy link to t takes for size bytes. It also keeps the round trip current.
func (t *target) estimateTransferTime(size int) time.Duration {
	if t.isInCopyset {
		t.sampleDistance(sampleInterval)
	} else {
		t.sampleDistance(rareSampleInterval)
	}
	return time.Duration(size)*timePerByte + countRoundTrips(size)*t.getRoundTrip(recentSampleCount)
}

// sampleDistance measures the round trip to a peer and gets its spaceReport, unless it has done so within interval.
func (t *target) sampleDistance(interval time.Duration) {
	if t.client != nil && t.state.distance.claimSample(interval) {
		// A query needs no disk, and this stream has the shortest queue. Outside the copyset it would be one more connection.
		start, class := monotonic.Now(), classLowest
		if !t.isInCopyset {
			class = classWrite
		}
		t.startQuery(class, nil, func(report []byte) {
			t.state.distance.addSample(monotonic.Now() - start)
			t.state.space.recordReport(report)
		})
	}
}

// getRoundTrip returns the shortest of the latest sampleCount round trips, because the others include waits in queues.
// It is 0 if unknown.
func (t *target) getRoundTrip(sampleCount int) time.Duration {
	if t.client == nil {
		return 0
	}
	m := &t.state.distance
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if len(m.samples) == 0 {
		return 0
	}
	return slices.Min(m.samples[max(0, len(m.samples)-sampleCount):])
}

const (
	sampleInterval = timing.Failure / 2
	// rareSampleInterval applies outside the copyset. In a large cluster, each request to such a peer would otherwise cause a sample.
	rareSampleInterval = timing.Session
	// recentSampleCount follows a change of route within seconds. maxSampleCount outlasts a period of congestion.
	recentSampleCount, maxSampleCount = 4, int(timing.Housekeeping / sampleInterval)
)

// distanceMeter holds the round trips to a peer. It is sampled only while that peer is in use.
type distanceMeter struct {
	mutex     sync.Mutex
	samples   []time.Duration // Oldest first.
	sampledAt time.Duration   // A value of monotonic.Now, or 0.
}

// claimSample reports whether the caller must measure a round trip.
func (m *distanceMeter) claimSample(interval time.Duration) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if len(m.samples) < 2 { // The first includes the connection's handshakes.
		interval = sampleInterval
	}
	now := monotonic.Now()
	if m.sampledAt != 0 && now < m.sampledAt+interval {
		return false
	}
	m.sampledAt = now
	return true
}

func (m *distanceMeter) addSample(roundTrip time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if roundTrip <= maxRoundTrip {
		m.samples = append(m.samples[max(0, len(m.samples)+1-maxSampleCount):], roundTrip)
	}
}
