// Package batch lets concurrent requests share one operation without sharing a stale answer.
package batch

import (
	"context"
	"sync"
	"time"
)

// Group runs one operation for all the keys that are waiting. A request joins only an operation
// that has not begun, so its answer reflects a state no older than the request.
type Group[Key comparable, Value any] struct {
	minInterval time.Duration
	maxWait     time.Duration
	run         func(keys []Key) ([]Value, error)

	mutex     sync.Mutex
	next      *operation[Key, Value]
	isRunning bool
}

type operation[Key comparable, Value any] struct {
	keys    []Key
	indexes map[Key]int
	done    chan struct{}
	values  []Value
	err     error
}

// NewGroup returns a group whose operations begin at least minInterval apart. An operation waits for
// the previous one until that has run for maxWait, and then overlaps it. run returns one value per
// key, and must have its own timeout.
func NewGroup[Key comparable, Value any](minInterval, maxWait time.Duration, run func(keys []Key) ([]Value, error)) *Group[Key, Value] {
	return &Group[Key, Value]{minInterval: minInterval, maxWait: maxWait, run: run}
}

// Do returns the key's value from the next operation.
func (g *Group[Key, Value]) Do(ctx context.Context, key Key) (value Value, err error) {
	g.mutex.Lock()
	if g.next == nil {
		g.next = &operation[Key, Value]{indexes: map[Key]int{}, done: make(chan struct{})}
	}
	next := g.next
	index, found := next.indexes[key]
	if !found {
		index = len(next.keys)
		next.indexes[key], next.keys = index, append(next.keys, key)
	}
	if !g.isRunning {
		g.isRunning = true
		go g.runOperations()
	}
	g.mutex.Unlock()

	select {
	case <-ctx.Done():
		return value, context.Cause(ctx)
	case <-next.done:
	}
	if next.err != nil {
		return value, next.err
	}
	return next.values[index], nil
}

func (g *Group[Key, Value]) runOperations() {
	for {
		g.mutex.Lock()
		current := g.next
		g.next, g.isRunning = nil, current != nil
		g.mutex.Unlock()
		if current == nil {
			return
		}
		startTime := time.Now()
		successor := time.AfterFunc(g.maxWait, g.runOperations)
		current.values, current.err = g.run(current.keys)
		close(current.done)
		if !successor.Stop() {
			return // The timer's goroutine has taken over the loop.
		}
		time.Sleep(g.minInterval - time.Since(startTime))
	}
}
