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

// The classes. See classRates for their rates.
const (
	ClassSource Class = iota
	// ClassWorker is a worker's transfer for the lowest rendition.
	ClassWorker
	// ClassSheddable is any other transfer of a worker.
	ClassSheddable
	// ClassStart is the first segment of a broadcast. A flood of them must not delay the live channels.
	ClassStart
	// ClassJoin is the start of a worker's session. One that times out loses its connection, whose handshake cost far more.
	ClassJoin
	classViewer
	classHandshake
	classWorkerHandshake
	classCount
)

// classRate lets slotCount requests per core wait at the head of a class's queue, each for roundCount rounds of the Go
// scheduler. A round costs nothing if no other goroutine is runnable.
type classRate struct{ slotCount, roundCount int }

// classRates follow the requests that one segment needs, so that the queues of what can be shed or refused grow first, and that
// of the sources last. A survivor's own workers have their connections already. More slots lengthen the run queue (journal/survivor-retries.md).
var classRates = [classCount]classRate{
	ClassSource:          {slotCount: 4, roundCount: 1},
	ClassWorker:          {slotCount: 2, roundCount: 1},
	ClassSheddable:       {slotCount: 1, roundCount: 12},
	ClassStart:           {slotCount: 1, roundCount: 12},
	ClassJoin:            {slotCount: 1, roundCount: 1},
	classViewer:          {slotCount: 4, roundCount: 1},
	classHandshake:       {slotCount: 1, roundCount: 1},
	classWorkerHandshake: {slotCount: 1, roundCount: 8},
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
		g.semaphores[class] = make(chan struct{}, int(math.Ceil(cores))*classRates[class].slotCount)
	}
}

// ActivateGate makes WaitForCore take effect for timing.Session.
func (p *Pacer) ActivateGate() {
	p.gate.activeUntil.Store(int64(monotonic.Now() + timing.Session))
}

// WaitForCore returns when a request may start. It must yield to the runnable goroutines first, and
// few requests per class and core do so at a time. So the longer the run queue is, the fewer start.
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
	for range classRates[class].roundCount {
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
