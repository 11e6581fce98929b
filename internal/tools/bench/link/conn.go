package link

import (
	"net"
	"sync"
	"sync/atomic"
	"time"
)

type resettableConn interface {
	net.Conn
	SetLinger(seconds int) error
}

// conn is a connection whose traffic passes through a link.
type conn struct {
	net.Conn // The socket, or a delay line in front of it.
	socket   resettableConn
	link     *Link

	closeOnce      sync.Once
	closed         chan struct{}
	isClosePending bool         // Guarded by link.mutex.
	writeDeadline  atomic.Value // A time.Time.
}

func (c *conn) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer[:c.link.receiver.limitChunk(len(buffer))])
	c.link.receiver.wait(count)
	// A read usually began before the pause, so the check follows it.
	if err := c.link.waitUntilRunning(c.closed, time.Time{}); err != nil {
		return 0, err
	}
	return count, err
}

func (c *conn) Write(data []byte) (int, error) {
	total := 0
	deadline, _ := c.writeDeadline.Load().(time.Time)
	for total < len(data) {
		size := c.link.sender.limitChunk(len(data) - total)
		c.link.sender.wait(size)
		if err := c.link.waitUntilRunning(c.closed, deadline); err != nil {
			return total, err
		}
		count, err := c.Conn.Write(data[total : total+size])
		total += count
		if err != nil {
			return total, err
		}
	}
	return total, nil
}

// SetWriteDeadline also bounds the wait of later writes for a paused link. tls.Conn.Close depends on that.
func (c *conn) SetWriteDeadline(deadline time.Time) error {
	c.writeDeadline.Store(deadline)
	return c.Conn.SetWriteDeadline(deadline)
}

// Close releases the caller at once, but the peer learns of it only while the link is running.
func (c *conn) Close() error {
	c.closeOnce.Do(func() {
		close(c.closed)
		c.link.mutex.Lock()
		defer c.link.mutex.Unlock()
		if c.link.isDown || c.link.resumed != nil {
			c.isClosePending = true
			c.interrupt()
		} else {
			c.closeSocket()
		}
	})
	return nil
}

// closeSocket requires link.mutex.
func (c *conn) closeSocket() {
	delete(c.link.conns, c)
	_ = c.Conn.Close()
}

// interrupt makes blocked reads and writes return, and leaves the socket open.
func (c *conn) interrupt() { _ = c.SetDeadline(time.Unix(1, 0)) }

func (c *conn) reset() {
	_ = c.socket.SetLinger(0)
	_ = c.socket.Close()
	_ = c.Conn.Close()
}

const (
	// chunkDuration bounds how long one transfer occupies the link before another gets its turn.
	chunkDuration = 25 * time.Millisecond
	// packetSize is the size up to which a message is charged but not queued, as fair queueing
	// would let it pass a bulk transfer. It also keeps headers, which do not shrink with the
	// payload, from delaying a scaled link.
	packetSize = 512
)

// pacer spaces the bytes of one direction. A bytesPerSecond of 0 is unlimited.
type pacer struct {
	bytesPerSecond float64

	mutex    sync.Mutex
	idleTime time.Time // When the bytes charged so far will have passed.
}

func (p *pacer) limitChunk(size int) int {
	if p.bytesPerSecond == 0 {
		return size
	}
	return min(size, max(2*packetSize, int(p.bytesPerSecond*chunkDuration.Seconds())))
}

// wait returns when size more bytes have passed.
func (p *pacer) wait(size int) {
	// timerSlack is credited after a pause in the traffic, so that a late timer costs no bandwidth.
	const timerSlack = 2 * time.Millisecond
	if p.bytesPerSecond == 0 || size == 0 {
		return
	}
	now := time.Now()
	p.mutex.Lock()
	if earliest := now.Add(-timerSlack); p.idleTime.Before(earliest) {
		p.idleTime = earliest
	}
	p.idleTime = p.idleTime.Add(time.Duration(float64(size) / p.bytesPerSecond * float64(time.Second)))
	delay := p.idleTime.Sub(now)
	p.mutex.Unlock()
	if size > packetSize {
		time.Sleep(delay)
	}
}
