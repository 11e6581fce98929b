package sim

import (
	"time"

	"github.com/pocket-arena/sparecast/internal/scheduler"
)

// connection is a worker's control stream. Each direction delivers in order.
type connection struct {
	id     scheduler.WorkerID
	worker *worker
	server *server
	// The instants at which the latest message in each direction arrives.
	serverDeliveryAt, workerDeliveryAt time.Duration
}

func (c *connection) drawDelivery(previous *time.Duration) time.Duration {
	s := c.worker.sim
	*previous = max(*previous, s.now+c.worker.RoundTrip/2+s.drawDelay(s.model.MessageDelay))
	return *previous
}

func (c *connection) sendToServer(deliver func(p policy, now time.Duration)) {
	s := c.worker.sim
	s.scheduleAt(c.drawDelivery(&c.serverDeliveryAt), func() {
		if c.server.isRunning {
			deliver(c.server.usePolicy(), s.now)
		}
	})
}

func (c *connection) sendToWorker(deliver func(*worker)) {
	c.worker.scheduleAt(c.drawDelivery(&c.workerDeliveryAt), func() {
		if c.worker.connection == c {
			deliver(c.worker)
		}
	})
}

// link is one direction of a worker's network link. It carries one transfer at a time.
type link struct {
	freeAt time.Duration
}

// reserveTransfer returns when a transfer that can start at the given instant ends.
func (l *link) reserveTransfer(start time.Duration, byteCount int, bitsPerSecond float64) time.Duration {
	l.freeAt = max(l.freeAt, start) + time.Duration(float64(byteCount)*8/bitsPerSecond*float64(time.Second))
	return l.freeAt
}
