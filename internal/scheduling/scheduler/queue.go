package scheduler

import (
	"slices"
	"sort"
	"time"
)

// taskQueue holds waiting tasks by earliest deadline, and by arrival among equal deadlines. It is a
// sorted slice rather than a heap because a slow worker must seek to the first job that it can
// finish. Deadlines bound its length to a few seconds of jobs, so a shift moves a few kilobytes.
type taskQueue struct {
	tasks []*task
	// minPixels is a lower bound of the size of every task.
	minPixels float64
	// Until urgentUntil, the tasks go before higher renditions without PriorityWait.
	urgentUntil time.Duration
}

// findIndex returns the index of the first task whose deadline is not before the given one.
func (q *taskQueue) findIndex(deadline time.Duration) int {
	return sort.Search(len(q.tasks), func(index int) bool { return q.tasks[index].Deadline >= deadline })
}

func (q *taskQueue) insertTask(t *task) {
	if len(q.tasks) == 0 || t.pixels < q.minPixels {
		q.minPixels = t.pixels
	}
	q.tasks = slices.Insert(q.tasks, q.findIndex(t.Deadline+1), t)
	t.queue = q
}

func (q *taskQueue) removeTask(t *task) {
	index := q.findIndex(t.Deadline)
	index += slices.Index(q.tasks[index:], t)
	q.tasks = slices.Delete(q.tasks, index, index+1)
	t.queue = nil
}
