package replica

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/pocket-arena/sparecast/internal/storage/writelatency"
)

const (
	minWindow, maxWindow = 4, 1 << 16
	// A window shrinks by windowDecrease once per round trip, and grows by windowIncrease per timely write.
	windowDecrease, windowIncrease = 0.7, 0.25
	// gateTimeout exceeds a segment's duration, which is the longest wait while all sources still fit.
	gateTimeout = 5 * time.Second
)

// writeGate bounds the replications in progress, so that under overload the queue forms here instead
// of at a disk or a link. Here the important writes pass the others, and one that times out has cost
// nothing. In a long queue further on, every write would be stored, and too late (journal/overload.md).
type writeGate struct {
	mutex       sync.Mutex
	activeCount int
	// essential bounds all writes, and optional also the results of all but the lowest rendition.
	essential, optional window
	waiters             []*gateWaiter // By rendition, and then by arrival.
}

// window is the number of replications in progress below which another may start.
type window struct {
	size          float64
	targetLatency time.Duration // A slower replication shrinks the window.
	decreasedAt   time.Time
}

type gateWaiter struct {
	rendition int
	admitted  chan struct{}
}

func newWriteGate() *writeGate {
	return &writeGate{
		essential: window{size: maxWindow, targetLatency: writelatency.Limit},
		optional:  window{size: maxWindow, targetLatency: writelatency.Congested},
	}
}

// acquireSlot waits until a replication may start. After success, the caller calls releaseSlot exactly once.
func (g *writeGate) acquireSlot(ctx context.Context, rendition int) error {
	g.mutex.Lock()
	index, _ := slices.BinarySearchFunc(g.waiters, rendition+1, func(w *gateWaiter, rendition int) int { return w.rendition - rendition })
	if index == 0 && g.tryAdmitLocked(rendition) {
		g.mutex.Unlock()
		return nil
	}
	waiter := &gateWaiter{rendition, make(chan struct{})}
	g.waiters = slices.Insert(g.waiters, index, waiter)
	g.mutex.Unlock()

	ctx, cancel := context.WithTimeout(ctx, gateTimeout)
	defer cancel()
	select {
	case <-waiter.admitted:
		return nil
	case <-ctx.Done():
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if index = slices.Index(g.waiters, waiter); index < 0 {
		return nil
	}
	g.waiters = slices.Delete(g.waiters, index, index+1)
	return fmt.Errorf("disks or links are saturated, and %d writes go first: %w", index, ctx.Err())
}

// releaseSlot ends a replication of size bytes that began at start.
func (g *writeGate) releaseSlot(start time.Time, size int) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	latency := time.Since(start) - time.Duration(size)*timePerByte
	for _, w := range [...]*window{&g.essential, &g.optional} {
		if latency <= w.targetLatency {
			w.size = min(w.size+windowIncrease, maxWindow)
		} else if start.After(w.decreasedAt) {
			w.size, w.decreasedAt = max(minWindow, min(w.size, float64(g.activeCount))*windowDecrease), time.Now()
		}
	}
	g.activeCount--
	for len(g.waiters) > 0 && g.tryAdmitLocked(g.waiters[0].rendition) {
		close(g.waiters[0].admitted)
		g.waiters = g.waiters[1:]
	}
}

func (g *writeGate) tryAdmitLocked(rendition int) bool {
	if count := float64(g.activeCount); count >= g.essential.size || rendition > 0 && count >= g.optional.size {
		return false
	}
	g.activeCount++
	return true
}
