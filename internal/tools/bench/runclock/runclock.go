// Package runclock is the monotonic clock that orders the history of one part of a run.
package runclock

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
)

// Clock measures run time. It reads 0 until Start. It is safe for concurrent use.
type Clock struct {
	origin  atomic.Pointer[time.Time]
	started chan struct{}
}

// New returns a clock that has not started.
func New() *Clock { return &Clock{started: make(chan struct{})} }

// Start makes the present instant time 0. Call it once.
func (c *Clock) Start() {
	c.origin.Store(new(time.Now()))
	close(c.started)
}

// Now returns the current run time.
func (c *Clock) Now() time.Duration { return c.Convert(time.Now()) }

// Convert returns the run time of an instant, or 0 for the zero time.
func (c *Clock) Convert(instant time.Time) time.Duration {
	origin := c.origin.Load()
	if origin == nil || instant.IsZero() {
		return 0
	}
	return instant.Sub(*origin)
}

// SleepUntil waits for the start of the clock and then for run time at. It returns false if ctx has ended.
func (c *Clock) SleepUntil(ctx context.Context, at time.Duration) bool {
	select {
	case <-c.started:
	case <-ctx.Done():
		return false
	}
	if delay := at - c.Now(); delay > 0 {
		return monotonic.Sleep(ctx, delay)
	}
	return ctx.Err() == nil
}

// WithDeadline returns a context that ends at run time at. The clock must have started.
func (c *Clock) WithDeadline(ctx context.Context, at time.Duration) (context.Context, context.CancelFunc) {
	return context.WithTimeout(ctx, at-c.Now())
}
