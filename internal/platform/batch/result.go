package batch

import (
	"context"
	"fmt"
	"runtime"
	"runtime/debug"
	"sync"
)

// wakeGroupSize is below the 61 goroutines after which a processor runs one that has yielded.
const wakeGroupSize = 32

// Result is the outcome of a function that runs in its own goroutine for any number of waiters.
type Result[Value any] struct {
	done       chan struct{}
	value      Value
	err        error
	panicValue string

	mutex       sync.Mutex
	wakeGroups  []chan struct{}
	waiterCount int
}

// NewResult returns a result that is pending until Compute returns.
func NewResult[Value any]() *Result[Value] { return &Result[Value]{done: make(chan struct{})} }

// Compute must be called once. A panic of compute is raised in the waiters, where net/http confines it to their requests.
func (r *Result[Value]) Compute(compute func() (Value, error)) {
	defer r.wakeWaiters()
	defer func() {
		if value := recover(); value != nil {
			r.panicValue = fmt.Sprintf("%v\n%s", value, debug.Stack())
		}
	}()
	r.value, r.err = compute()
}

// wakeWaiters keeps the run queue short, in which a probe would otherwise wait behind all of them.
func (r *Result[Value]) wakeWaiters() {
	r.mutex.Lock()
	close(r.done)
	groups := r.wakeGroups
	r.wakeGroups = nil
	r.mutex.Unlock()
	for _, group := range groups {
		runtime.Gosched()
		close(group)
	}
}

// addWaiter returns a channel that is closed once the outcome is set.
func (r *Result[Value]) addWaiter() <-chan struct{} {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	select {
	case <-r.done:
		return r.done
	default:
	}
	if r.waiterCount++; r.waiterCount < wakeGroupSize {
		return r.done
	} else if r.waiterCount%wakeGroupSize == 0 {
		r.wakeGroups = append(r.wakeGroups, make(chan struct{}))
	}
	return r.wakeGroups[len(r.wakeGroups)-1]
}

// Wait returns the outcome, or the cause of ctx if that ends first.
func (r *Result[Value]) Wait(ctx context.Context) (value Value, _ error) {
	select {
	case <-ctx.Done():
		return value, context.Cause(ctx)
	case <-r.addWaiter():
	}
	if r.panicValue != "" {
		panic(r.panicValue)
	}
	return r.value, r.err
}
