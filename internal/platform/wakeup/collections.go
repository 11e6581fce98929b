package wakeup

import (
	"context"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
)

// minHeapGrowth is what a server may allocate between two garbage collections, however small its heap.
const minHeapGrowth = 128 << 20

// For starvedDuration after requests have waited for CPU time, the heap may grow by starvedGrowthFactor times its live bytes.
// Collections took a ninth of a starved server's time, and each one stalled its requests for about 0.3 s.
const starvedDuration, starvedGrowthFactor = 2 * time.Second, 3

// LimitCollections keeps a small heap from being collected several times per second, until ctx ends.
// Joining and cutting segments leaves megabytes of garbage without pointers, and by default a
// collection is due whenever that equals the live heap. The environment variable GOGC turns this off.
func LimitCollections(ctx context.Context) {
	if os.Getenv("GOGC") != "" {
		return
	}
	samples, current := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/stack:bytes"}, {Name: "/gc/gomemlimit:bytes"}}, 0
	var starvation starvationMeter
	var starvedUntil time.Duration
	monotonic.Repeat(ctx, sampleInterval, func() {
		metrics.Read(samples)
		liveBytes, growth := samples[0].Value.Uint64()+samples[1].Value.Uint64(), uint64(minHeapGrowth)
		if starvation.isStarved() {
			starvedUntil = monotonic.Now() + starvedDuration
		}
		if monotonic.Now() < starvedUntil {
			growth = max(growth, starvedGrowthFactor*liveBytes)
		}
		if percent := computeGCPercent(liveBytes, growth, samples[2].Value.Uint64()); percent != current {
			current = percent
			debug.SetGCPercent(percent)
		}
	})
}

// computeGCPercent returns a multiple of 100, so that the value rarely changes: each change stops the world.
func computeGCPercent(liveBytes, growth, memoryLimit uint64) int {
	const runtimeMinHeap = 4 << 20
	return 100 * int(max(1, min(growth, memoryLimit/4)/max(liveBytes, runtimeMinHeap)))
}
