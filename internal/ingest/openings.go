package ingest

import (
	"net/http"
	"sync"
	"time"

	"github.com/pocket-arena/sparecast/internal/channel"
)

// FFmpeg does not wait for the acceptance of a file over HTTP, and reads no refusal. So many files of one channel may
// wait for their sessions together. They get them in the order of their arrival, and wait while the earlier ones are saved.

const (
	// openingTimeout is how long a stream waits for its session. For HTTP it counts from the queue's last progress.
	openingTimeout = handshakeTimeout / 2
	// maxOpeningCount bounds the connections that wait for one channel.
	maxOpeningCount = 256
)

// openingQueues holds the streams on this server that have no session yet.
type openingQueues struct {
	mutex     sync.Mutex
	byChannel map[channel.ID]*openingQueue
}

type openingQueue struct {
	last         chan struct{} // The done of the newest opening that is no takeover.
	count        int
	progressTime time.Time
}

// opening is one stream in a queue.
type opening struct {
	queues          *openingQueues
	queue           *openingQueue
	id              channel.ID
	arrivalTime     time.Time
	followsProgress bool
	done            chan struct{}
}

// enterQueue returns once the channel's earlier streams have left the queue, or at the deadline. A takeover does not wait.
func (q *openingQueues) enterQueue(id channel.ID, isTakeover, followsProgress bool) (*opening, error) {
	o := &opening{queues: q, id: id, arrivalTime: time.Now(), followsProgress: followsProgress, done: make(chan struct{})}
	previous, err := o.joinQueue(isTakeover)
	for previous != nil && time.Now().Before(o.getDeadline()) {
		select {
		case <-previous:
			previous = nil
		case <-time.After(time.Until(o.getDeadline())):
		}
	}
	return o, err
}

func (o *opening) joinQueue(isTakeover bool) (previous chan struct{}, err error) {
	q := o.queues
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.byChannel == nil {
		q.byChannel = map[channel.ID]*openingQueue{}
	}
	if o.queue = q.byChannel[o.id]; o.queue == nil {
		o.queue = new(openingQueue)
		q.byChannel[o.id] = o.queue
	}
	if !isTakeover {
		if o.queue.count >= maxOpeningCount {
			return nil, newStatusError(http.StatusServiceUnavailable, "too many streams wait for the channel; the limit is %d", maxOpeningCount)
		}
		previous, o.queue.last = o.queue.last, o.done
	}
	o.queue.count++
	return previous, nil
}

func (o *opening) getDeadline() time.Time {
	o.queues.mutex.Lock()
	defer o.queues.mutex.Unlock()
	if o.followsProgress && o.queue.progressTime.After(o.arrivalTime) {
		return o.queue.progressTime.Add(openingTimeout)
	}
	return o.arrivalTime.Add(openingTimeout)
}

func (o *opening) recordProgress() {
	o.queues.mutex.Lock()
	defer o.queues.mutex.Unlock()
	o.queue.progressTime = time.Now()
}

func (o *opening) leaveQueue() {
	o.queues.mutex.Lock()
	defer o.queues.mutex.Unlock()
	close(o.done)
	if o.queue.count--; o.queue.count == 0 {
		delete(o.queues.byChannel, o.id)
	}
}
