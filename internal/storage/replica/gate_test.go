package replica

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// gateLoad offers writes to a gate, behind which one disk serves them in order.
type gateLoad struct {
	gate        *writeGate
	disk        chan struct{} // Semaphore.
	serviceTime time.Duration
	// timelyCounts holds, by rendition, the writes that a caller would still have waited for.
	timelyCounts [3]atomic.Int64
}

// offerWrites starts 100 writes per second for each rendition.
func (l *gateLoad) offerWrites(t *testing.T, duration time.Duration) {
	var writes sync.WaitGroup
	defer writes.Wait()
	for range duration / (10 * time.Millisecond) {
		time.Sleep(10 * time.Millisecond)
		for rendition := range l.timelyCounts {
			writes.Go(func() {
				if l.gate.acquireSlot(t.Context(), rendition) != nil {
					return
				}
				start := time.Now()
				l.disk <- struct{}{}
				time.Sleep(l.serviceTime)
				<-l.disk
				l.gate.releaseSlot(start, 0)
				if time.Since(start) < writeTimeout {
					l.timelyCounts[rendition].Add(1)
				}
			})
		}
	}
}

func TestGateSpendsAllCapacityOnTimelyWritesInOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		load := gateLoad{gate: newWriteGate(), disk: make(chan struct{}, 1)}
		const duration = 100 * time.Second
		for _, step := range []struct {
			capacity      time.Duration // Writes per second.
			expectedRates [3]float64
		}{{150, [3]float64{100, 50, 0}}, {50, [3]float64{50, 0, 0}}, {1000, [3]float64{100, 100, 100}}} {
			load.serviceTime = time.Second / step.capacity
			load.offerWrites(t, duration)
			for rendition, expectedRate := range step.expectedRates {
				rate := float64(load.timelyCounts[rendition].Swap(0)) / duration.Seconds()
				require.InDelta(t, expectedRate, rate, 5, "rendition %d at %d writes/s", rendition, step.capacity)
			}
			require.Zero(t, load.gate.activeCount)
		}
	})
}
