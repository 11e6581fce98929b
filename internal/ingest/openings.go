package ingest

import (
	"sync"
	"time"

	"github.com/pocket-arena/sparecast/internal/channel"
)

// openingQueues makes the streams of one channel on this server commit their sessions in the order of their
// arrival. FFmpeg does not wait for the acceptance over HTTP, so several files may wait for a failover together.
type openingQueues struct {
	mutex sync.Mutex
	last  map[channel.ID]chan struct{} // Each is closed when its stream has a session, or has failed.
}

// enterQueue returns once the channel's earlier streams have called leave, or at deadline.
func (q *openingQueues) enterQueue(id channel.ID, deadline time.Time) (leave func()) {
	done := make(chan struct{})
	q.mutex.Lock()
	if q.last == nil {
		q.last = map[channel.ID]chan struct{}{}
	}
	previous := q.last[id]
	q.last[id] = done
	q.mutex.Unlock()
	if previous != nil {
		select {
		case <-previous:
		case <-time.After(time.Until(deadline)):
		}
	}
	return func() {
		q.mutex.Lock()
		defer q.mutex.Unlock()
		if close(done); q.last[id] == done {
			delete(q.last, id)
		}
	}
}
