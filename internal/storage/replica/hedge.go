package replica

import (
	"sync/atomic"
	"time"

	"github.com/pocket-arena/sparecast/internal/platform/timing"
)

const (
	minHedgeDelay = timing.Poll
	timePerByte   = 10 * time.Nanosecond
	// An operation is late after latencyFactor times the mean. Each moves the mean by 1/latencyWindow.
	latencyFactor, latencyWindow = 4, 8
)

// hedgeTimer decides when one kind of operation asks another server. At most one operation in
// latencyFactor can take latencyFactor times the mean, so hedges add a bounded load even when every
// server is slow, and need no other limit (journal/write-priority.md).
type hedgeTimer struct{ meanLatency atomic.Int64 }

func (h *hedgeTimer) getDelay(size int) time.Duration {
	return max(latencyFactor*time.Duration(h.meanLatency.Load()), minHedgeDelay) + time.Duration(size)*timePerByte
}

// addLatency may lose a concurrent sample, which is harmless in a mean.
func (h *hedgeTimer) addLatency(size int, duration time.Duration) {
	latency, mean := max(0, duration-time.Duration(size)*timePerByte), h.meanLatency.Load()
	h.meanLatency.Store(mean + (int64(latency)-mean)/latencyWindow)
}
