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

// hedgeTimer decides when one kind of operation asks another server. At most one operation in
// latencyFactor can take latencyFactor times the mean, so hedges add a bounded load even when every
// server is slow, and need no other limit (journal/write-priority.md).
//
// Its delays and latencies exclude the transfer time. So near and distant servers can share one
// mean, and a server with a slow disk stands out at any distance (journal/copy-placement.md).
type hedgeTimer struct{ meanLatency atomic.Int64 }

func (h *hedgeTimer) getDelay() time.Duration {
	return max(latencyFactor*time.Duration(h.meanLatency.Load()), minHedgeDelay)
}

// addLatency may lose a concurrent sample, which is harmless in a mean.
func (h *hedgeTimer) addLatency(latency time.Duration) {
	mean := h.meanLatency.Load()
	h.meanLatency.Store(mean + (int64(max(0, latency))-mean)/latencyWindow)
}

// estimateTransferTime returns what a healthy link takes for size bytes and the response.
func estimateTransferTime(size int, roundTrip time.Duration) time.Duration {
	return time.Duration(size)*timePerByte + time.Duration(bits.Len(uint(size/initialWindow+1)))*roundTrip
}

// estimateTransferTime also keeps the round trip to t current, for as long as t is in use.
func (t *target) estimateTransferTime(size int) time.Duration {
	if t.client == nil {
		return estimateTransferTime(size, 0)
	}
	roundTrip, addSample := t.state.distance.getRoundTrip()
	if addSample != nil {
		t.startQuery(classLowest, nil, addSample) // That stream has the shortest queue, and a query needs no disk.
	}
	return estimateTransferTime(size, roundTrip)
}

// distanceMeter takes the shortest of the latest round trips to a peer, because the others include waits in queues.
type distanceMeter struct {
	mutex        sync.Mutex
	samples      []time.Duration // Oldest first.
	nextSampleAt time.Duration   // A value of monotonic.Now.
}

const distanceSampleCount, distanceSampleInterval = 4, timing.Failure / 2

// getRoundTrip returns 0 if it is unknown. If a sample is due, the caller sends a query, whose handler is addSample.
func (m *distanceMeter) getRoundTrip() (roundTrip time.Duration, addSample func(present []byte)) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if len(m.samples) > 0 {
		roundTrip = slices.Min(m.samples)
	}
	start := monotonic.Now()
	if m.nextSampleAt != 0 && start < m.nextSampleAt {
		return roundTrip, nil
	}
	m.nextSampleAt = start + distanceSampleInterval
	return roundTrip, func([]byte) {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		if sample := monotonic.Now() - start; sample <= maxRoundTrip {
			m.samples = append(m.samples[max(0, len(m.samples)+1-distanceSampleCount):], sample)
		}
	}
}
