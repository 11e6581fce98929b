package scheduler

import (
	"fmt"
	"testing"
	"time"
)

// BenchmarkBacklog reports the CPU time of a tick while segments wait that no idle worker can take.
func BenchmarkBacklog(b *testing.B) {
	const slowLadderTime = time.Hour
	for _, segmentCount := range []int{300, 3_000, 30_000} {
		b.Run(fmt.Sprint(segmentCount), func(b *testing.B) {
			f := newLadderFixture(b, NewCodecCosts(), 1, slowLadderTime, slowLadderTime, slowLadderTime, slowLadderTime)
			f.nextExplorationAt = 1000 * time.Hour
			for range segmentCount {
				f.addLadder(120, ladderTimeout, false)
			}
			var elapsed time.Duration
			for b.Loop() {
				start := time.Now()
				f.advance(TickInterval)
				elapsed += time.Since(start)
				for _, g := range f.queue {
					g.deadline += TickInterval
				}
			}
			b.ReportMetric(float64(elapsed.Nanoseconds())/float64(b.N), "ns/op")
		})
	}
}
