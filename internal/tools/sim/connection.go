package sim

import (
	"time"

	"github.com/pocket-arena/sparecast/internal/scheduling/scheduler"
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
	w, v := c.worker, c.server
	*previous = max(*previous, v.now+w.RoundTrip/2+v.drawDelay(w.sim.model.MessageDelay))
	return *previous
}

// sendToServer is for the worker's current connection, whose server shares its partition.
func (c *connection) sendToServer(deliver func(p policy, now time.Duration)) {
	c.server.scheduleAt(c.drawDelivery(&c.serverDeliveryAt), func() { c.receiveMessage(deliver) })
}

func (c *connection) receiveMessage(deliver func(p policy, now time.Duration)) {
	v := c.server
	v.runOnCPU(nil, v.sim.Parameters.CPU.Message, func() {
		if v.isRunning {
			deliver(v.policy, v.now)
		}
	})
}

func (c *connection) sendToWorker(deliver func(*worker)) {
	if c.worker.connection != c {
		return
	}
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
