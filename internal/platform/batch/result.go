package batch

import (
	"context"
	"fmt"
	"runtime/debug"
)

// Result is the outcome of a function that runs in its own goroutine for any number of waiters.
type Result[Value any] struct {
	done       chan struct{}
	value      Value
	err        error
	panicValue string
}

// NewResult returns a result that is pending until Compute returns.
func NewResult[Value any]() *Result[Value] { return &Result[Value]{done: make(chan struct{})} }

// Compute must be called once. A panic of compute is raised in the waiters, where net/http confines it to their requests.
func (r *Result[Value]) Compute(compute func() (Value, error)) {
	defer close(r.done)
	defer func() {
		if value := recover(); value != nil {
			r.panicValue = fmt.Sprintf("%v\n%s", value, debug.Stack())
		}
	}()
	r.value, r.err = compute()
}

// Wait returns the outcome, or the cause of ctx if that ends first.
func (r *Result[Value]) Wait(ctx context.Context) (value Value, _ error) {
	select {
	case <-ctx.Done():
		return value, context.Cause(ctx)
	case <-r.done:
	}
	if r.panicValue != "" {
		panic(r.panicValue)
	}
	return r.value, r.err
}
