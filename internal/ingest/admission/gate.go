package admission

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/pocket-arena/sparecast/internal/platform/priority"
)

// roundTime is the estimated CPU time of the requests that start each time a processor runs out of work.
const roundTime = 2 * time.Millisecond

// coresPerRound is the number of cores beyond which the rounds grow, so that one goroutine can start enough of them.
const coresPerRound = 4

var errNoCPUTime = errors.New("server has no CPU time for this request")

// gate keeps the backlog of a busy server out of the Go scheduler's run queue, which has no priorities. There, each step of
// a heartbeat, a probe or a commit would wait behind all of it. Those never pass the gate, and so wait for one round at most.
// It needs no measurement of the load: a server with idle cores starts the next round at once.
type gate struct {
	waitForIdleProcessor func() // If it is nil, nothing waits.
	roundTime            time.Duration

	mutex sync.Mutex
	queue priority.Queue[*waiter]
	// budget is what remains of the current round. It is positive only while the queue is empty.
	budget      time.Duration
	isReleasing bool
}

type waiter struct {
	cost       time.Duration
	isReleased chan struct{}
}

// waitForTurn returns when work with the estimated CPU time cost may start. A timeout of 0 means none.
func (g *gate) waitForTurn(ctx context.Context, level priority.Level, cost, timeout time.Duration) (err error) {
	if g.waitForIdleProcessor == nil {
		return nil
	}
	g.mutex.Lock()
	if g.budget > 0 {
		g.budget -= cost
		g.mutex.Unlock()
		return nil
	}
	item := g.queue.Push(level, &waiter{cost, make(chan struct{})})
	if !g.isReleasing {
		g.isReleasing = true
		go g.releaseWaiters()
	}
	g.mutex.Unlock()

	var expired <-chan time.Time
	if timeout > 0 {
		expired = time.After(timeout)
	}
	select {
	case <-item.Value.isReleased:
		return nil
	case <-expired:
		err = errNoCPUTime
	case <-ctx.Done():
		err = context.Cause(ctx)
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if !g.queue.Remove(item) {
		return nil
	}
	return err
}

// addCost charges work that has already started.
func (g *gate) addCost(cost time.Duration) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.budget = max(g.budget-cost, -g.roundTime)
}

// releaseWaiters runs rounds until the queue is empty.
func (g *gate) releaseWaiters() {
	for isReleasing := true; isReleasing; {
		g.waitForIdleProcessor()
		g.mutex.Lock()
		g.budget += g.roundTime
		for item := g.queue.Peek(); item != nil && g.budget > 0; item = g.queue.Peek() {
			g.queue.Remove(item)
			g.budget -= item.Value.cost
			close(item.Value.isReleased)
		}
		isReleasing = g.queue.Peek() != nil
		g.isReleasing = isReleasing
		g.mutex.Unlock()
	}
}

// getLongestWait returns for how long the oldest waiter of the levels has waited.
func (g *gate) getLongestWait(levels ...priority.Level) (wait time.Duration) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for _, level := range levels {
		wait = max(wait, g.queue.GetWait(level))
	}
	return wait
}
