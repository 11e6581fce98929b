package replicatest

import (
	"net"
	"slices"
	"sync/atomic"
	"time"
)

const packetSize = 16 << 10

// throttledConn sends packet by packet, at a limited rate.
type throttledConn struct {
	net.Conn
	nanosecondsPerByte *atomic.Int64
	packetCount        atomic.Uint32
	hasBacklog         atomic.Bool
}

func (c *throttledConn) waitForLink(byteCount int) {
	time.Sleep(time.Duration(int64(byteCount) * c.nanosecondsPerByte.Load()))
}

func (c *throttledConn) Write(data []byte) (total int, err error) {
	c.hasBacklog.Store(true)
	defer c.hasBacklog.Store(false)
	for packet := range slices.Chunk(data, packetSize) {
		c.waitForLink(len(packet))
		count, err := c.Conn.Write(packet)
		if total += count; err != nil {
			return total, err
		}
		c.packetCount.Add(1)
	}
	return total, nil
}

// MeasureDelivery serves socket.MeasureDelivery.
func (c *throttledConn) MeasureDelivery() (packetCount uint32, hasBacklog bool) {
	return c.packetCount.Load(), c.hasBacklog.Load()
}
