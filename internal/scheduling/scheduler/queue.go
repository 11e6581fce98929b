package scheduler

import (
	"slices"
	"sort"
	"time"
)

// segmentQueue holds the segments that wait for workers, by earliest deadline and then by arrival.
// It is a sorted slice rather than a heap because planQueue reads all of it in order. Deadlines
// bound its length to a few seconds of segments, so a shift moves a few kilobytes.
type segmentQueue []*segment

// findIndex returns the index of the first segment whose deadline is not before the given one.
func (q segmentQueue) findIndex(deadline time.Duration) int {
	return sort.Search(len(q), func(index int) bool { return q[index].deadline >= deadline })
}

func (q *segmentQueue) insertSegment(g *segment) {
	*q = slices.Insert(*q, q.findIndex(g.deadline+1), g)
}

func (q *segmentQueue) removeSegment(g *segment) {
	index := q.findIndex(g.deadline)
	index += slices.Index((*q)[index:], g)
	*q = slices.Delete(*q, index, index+1)
}
