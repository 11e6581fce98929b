package admission

import (
	"math"
	"runtime"
	"sync/atomic"
	"time"

	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
)

// Class is a kind of clients' work that has its own queue for the cores.
type Class int

// The classes. See yieldCounts for their rates.
const (
	ClassSource Class = iota
	// ClassWorker is a join, or a transfer for the lowest rendition.
	ClassWorker
	// ClassSheddable is any other transfer of a worker.
	ClassSheddable
	// ClassStart is the first segment of a broadcast. A flood of them must not delay the live channels.
	ClassStart
	classViewer
	classHandshake
	classWorkerHandshake
	classCount
)

// yieldCounts holds the rounds of the Go scheduler that a request of each class waits at the head of its queue. The
// class's rate on a saturated server is inversely proportional. At equal rates, sources got a sixth of the starts
// and queued for seconds (journal/survivors.md). A round costs nothing if no other goroutine is runnable.
var yieldCounts = [classCount]int{
	ClassSource: 1, ClassWorker: 3, ClassSheddable: 12, ClassStart: 12, classViewer: 2, classHandshake: 3, classWorkerHandshake: 8,
}

// gate keeps the backlog of a busy server out of the Go scheduler's run queue. There, each step of a
// heartbeat, a probe or a commit would wait behind all of it, and the server would lose its quorum.
type gate struct {
	semaphores [classCount]chan struct{}
	// activeUntil is a monotonic instant. A server with idle cores saves the cost of yielding.
	activeUntil atomic.Int64
	// The waits of sources and workers since the last sample.
	waitTime, waitCount atomic.Int64
}

func (g *gate) setCores(cores float64) {
	for class := range g.semaphores {
		g.semaphores[class] = make(chan struct{}, int(math.Ceil(cores)))
	}
}

// ActivateGate makes WaitForCore take effect for timing.Session.
func (p *Pacer) ActivateGate() {
	p.gate.activeUntil.Store(int64(monotonic.Now() + timing.Session))
}

// WaitForCore returns when a request may start. It must yield to the runnable goroutines first, and
// one request per class and core does so at a time. So the longer the run queue is, the fewer start.
func (p *Pacer) WaitForCore(class Class) { p.gate.waitForCore(class, nil) }

// waitForCore returns false if timeout fires before the request is at the head of its queue.
func (g *gate) waitForCore(class Class, timeout <-chan time.Time) bool {
	startedAt := monotonic.Now()
	if int64(startedAt) >= g.activeUntil.Load() {
		return true
	}
	select {
	case g.semaphores[class] <- struct{}{}:
	case <-timeout:
		return false
	}
	for range yieldCounts[class] {
		runtime.Gosched()
	}
	<-g.semaphores[class]
	if class <= ClassSheddable {
		g.waitTime.Add(int64(monotonic.Now() - startedAt))
		g.waitCount.Add(1)
	}
	return true
}

// TakeCoreWait returns the mean wait of the sources and workers since the previous call.
func (p *Pacer) TakeCoreWait() time.Duration {
	return time.Duration(p.gate.waitTime.Swap(0) / max(1, p.gate.waitCount.Swap(0)))
}
