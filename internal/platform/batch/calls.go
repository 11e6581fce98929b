package batch

import (
	"context"
	"sync"
	"time"
)

// Calls lets the requests for one key share a call that may block for long. As in a Group, a request joins only a call
// that has not begun, so its answer reflects a state no older than the request. It must not be copied after its first use.
type Calls[Key comparable, Value any] struct {
	// MaxWait is how long a key's call may have run before the next one overlaps it.
	MaxWait time.Duration

	mutex  sync.Mutex
	newest map[Key]*call[Value]
}

type call[Value any] struct {
	result *Result[Value]
	cancel context.CancelFunc
	// These fields need Calls.mutex.
	waiterCount int
	startTime   time.Time // Zero until the call begins.
}

// Do returns the result of the key's next call. That runs the perform of its first request, so equal keys must
// have equivalent ones. perform must have its own timeout. Its context ends once all its requests have left.
func (c *Calls[Key, Value]) Do(ctx context.Context, key Key, perform func(context.Context) (Value, error)) (Value, error) {
	joined := c.joinCall(key, perform)
	defer c.leaveCall(key, joined)
	return joined.result.Wait(ctx)
}

func (c *Calls[Key, Value]) joinCall(key Key, perform func(context.Context) (Value, error)) *call[Value] {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	previous := c.newest[key]
	if previous != nil && previous.startTime.IsZero() {
		previous.waiterCount++
		return previous
	}
	ctx, cancel := context.WithCancel(context.Background())
	next := &call[Value]{result: NewResult[Value](), cancel: cancel, waiterCount: 1}
	if c.newest == nil {
		c.newest = map[Key]*call[Value]{}
	}
	c.newest[key] = next
	go next.result.Compute(func() (value Value, _ error) {
		if previous != nil {
			select {
			case <-previous.result.done:
			case <-time.After(time.Until(previous.startTime.Add(c.MaxWait))):
			case <-ctx.Done():
				return value, ctx.Err()
			}
		}
		c.mutex.Lock()
		next.startTime = time.Now()
		c.mutex.Unlock()
		return perform(ctx)
	})
	return next
}

func (c *Calls[Key, Value]) leaveCall(key Key, joined *call[Value]) {
	c.mutex.Lock()
	joined.waiterCount--
	isUnused := joined.waiterCount == 0
	if isUnused && c.newest[key] == joined {
		delete(c.newest, key)
	}
	c.mutex.Unlock()
	if isUnused {
		joined.cancel()
	}
}
