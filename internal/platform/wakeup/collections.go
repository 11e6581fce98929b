package wakeup

import (
	"context"
	"os"
	"runtime/debug"
	"runtime/metrics"

	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
)

// minHeapGrowth is what a server may allocate between two garbage collections, however small its heap.
const minHeapGrowth = 128 << 20

// LimitCollections keeps a small heap from being collected several times per second, until ctx ends.
// Joining and cutting segments leaves megabytes of garbage without pointers, and by default a
// collection is due whenever that equals the live heap. The environment variable GOGC turns this off.
func LimitCollections(ctx context.Context) {
	if os.Getenv("GOGC") != "" {
		return
	}
	samples, current := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/stack:bytes"}, {Name: "/gc/gomemlimit:bytes"}}, 0
	monotonic.Repeat(ctx, sampleInterval, func() {
		metrics.Read(samples)
		if percent := computeGCPercent(samples[0].Value.Uint64()+samples[1].Value.Uint64(), samples[2].Value.Uint64()); percent != current {
			current = percent
			debug.SetGCPercent(percent)
		}
	})
}

// computeGCPercent returns a multiple of 100, so that the value rarely changes: each change stops the world.
func computeGCPercent(liveBytes, memoryLimit uint64) int {
	const runtimeMinHeap = 4 << 20
	return 100 * int(max(1, min(minHeapGrowth, memoryLimit/4)/max(liveBytes, runtimeMinHeap)))
}
