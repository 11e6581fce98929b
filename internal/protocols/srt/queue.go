package srt

import (
	"sync"

	"github.com/datarhei/gosrt/packet"
)

// packetQueue has one reader, and never blocks its writer, which has to bound it.
type packetQueue struct {
	mutex      sync.Mutex
	packets    []packet.Packet
	isClosed   bool
	hasChanged sync.Cond
}

func newPacketQueue() *packetQueue {
	q := new(packetQueue)
	q.hasChanged.L = &q.mutex
	return q
}

func (q *packetQueue) pushPacket(received packet.Packet) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.packets = append(q.packets, received)
	q.hasChanged.Signal()
}

// popPacket blocks while the queue is empty and open. It returns nil once the queue is empty and closed.
func (q *packetQueue) popPacket() (oldest packet.Packet) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for len(q.packets) == 0 {
		if q.isClosed {
			return nil
		}
		q.hasChanged.Wait()
	}
	oldest, q.packets[0] = q.packets[0], nil
	q.packets = q.packets[1:]
	return oldest
}

func (q *packetQueue) countPackets() int {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return len(q.packets)
}

func (q *packetQueue) close() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.isClosed = true
	q.hasChanged.Signal()
}
