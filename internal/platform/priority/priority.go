// Package priority is the queue before each resource that work competes for: the cores, a disk, or a peer's stream.
package priority

import (
	"container/list"
	"time"

	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
)

// Level orders the work. A lower value always goes first.
type Level uint8

// The first and the last level of disks and streams, whose levels are sent between servers.
const (
	Highest Level = 0
	Lowest  Level = 7
)

// LevelCount includes the levels past Lowest, which only the queue of the cores uses.
const LevelCount = 12

// Item is a value that was pushed.
type Item[T any] struct {
	Value    T
	level    Level
	pushedAt time.Duration
	element  *list.Element // Nil once the item has left its queue.
}

// Queue is first in, first out within each level. The zero Queue is empty. It is not safe for concurrent use.
type Queue[T any] struct {
	levels [LevelCount]list.List
}

// Push adds a value. A level past the last counts as the last.
func (q *Queue[T]) Push(level Level, value T) *Item[T] {
	item := &Item[T]{Value: value, level: min(level, LevelCount-1), pushedAt: monotonic.Now()}
	item.element = q.levels[item.level].PushBack(item)
	return item
}

// Peek returns the item that goes next, or nil.
func (q *Queue[T]) Peek() *Item[T] {
	for index := range q.levels {
		if front := q.levels[index].Front(); front != nil {
			return front.Value.(*Item[T])
		}
	}
	return nil
}

// Remove reports whether item was still in the queue.
func (q *Queue[T]) Remove(item *Item[T]) bool {
	if item.element == nil {
		return false
	}
	q.levels[item.level].Remove(item.element)
	item.element = nil
	return true
}

// GetLongestWait returns for how long the oldest item of any level has waited, or 0.
func (q *Queue[T]) GetLongestWait() (wait time.Duration) {
	for level := range Level(LevelCount) {
		wait = max(wait, q.GetWait(level))
	}
	return wait
}

// GetWait returns for how long the oldest item of level has waited, or 0.
func (q *Queue[T]) GetWait(level Level) time.Duration {
	if front := q.levels[level].Front(); front != nil {
		return monotonic.Now() - front.Value.(*Item[T]).pushedAt
	}
	return 0
}

// RemoveOlderThan removes and returns the values that have waited for longer than timeout, at all levels.
func (q *Queue[T]) RemoveOlderThan(timeout time.Duration) (values []T) {
	limit := monotonic.Now() - timeout
	for index := range q.levels {
		for level := &q.levels[index]; level.Len() > 0; {
			item := level.Front().Value.(*Item[T])
			if item.pushedAt >= limit {
				break
			}
			q.Remove(item)
			values = append(values, item.Value)
		}
	}
	return values
}
