package socket

import (
	"net"
	"sync"
	"syscall"
	"time"
)

const (
	writeDelay = time.Millisecond
	// maxDelayedSize is below the size of a full TLS record, so a bulk transfer is neither copied nor delayed.
	maxDelayedSize = 8 << 10
)

// A connection holds a buffer only while bytes wait.
var delayBuffers = sync.Pool{New: func() any { return new([maxDelayedSize]byte) }}

// delayedWrites is guarded by Conn.writeMutex.
type delayedWrites struct {
	timer *time.Timer
	// isArmed prevents the reset of a pending timer, for which the runtime scans all timers, such as those of waiting requests.
	isArmed bool
	buffer  *[maxDelayedSize]byte
	size    int
}

// DelayWrites makes conn join the small writes of writeDelay into one system call, from now on. It is for HTTP/2,
// whose server flushes a response's header, body and end separately. If a delayed write fails, conn is closed.
func DelayWrites(conn net.Conn) {
	if c := findConn(conn); c != nil && c.delayed.Load() == nil {
		c.delayed.CompareAndSwap(nil, new(delayedWrites))
	}
}

// writeDelayed requires writeMutex.
func (c *Conn) writeDelayed(d *delayedWrites, data []byte) (int, error) {
	if d.size+len(data) > maxDelayedSize {
		return c.flushDelayed(d, data)
	}
	if d.buffer == nil {
		d.buffer = delayBuffers.Get().(*[maxDelayedSize]byte)
		if d.timer == nil {
			d.timer = time.AfterFunc(writeDelay, c.endDelay)
		} else if !d.isArmed {
			d.timer.Reset(writeDelay)
		}
		d.isArmed = true
	}
	d.size += copy(d.buffer[d.size:], data)
	return len(data), nil
}

// flushDelayed writes the delayed bytes and then data. It requires writeMutex.
func (c *Conn) flushDelayed(d *delayedWrites, data []byte) (int, error) {
	if d.buffer == nil {
		return c.Conn.Write(data)
	}
	buffer, size := d.buffer, d.size
	defer delayBuffers.Put(buffer)
	d.buffer, d.size = nil, 0
	return c.writeAfter(buffer[:size], data)
}

// endDelay may wait for a full socket. The next Write then waits for it, and its deadline ends both.
func (c *Conn) endDelay() {
	var err error
	c.writeMutex.Lock()
	d := c.delayed.Load()
	if d.isArmed = false; d.buffer != nil {
		_, err = c.flushDelayed(d, nil)
	}
	if c.writeMutex.Unlock(); err != nil {
		c.Close() // The layers above believe that these bytes were sent.
	}
}

// sendDelayedAtClose sends what fits into the socket. It never waits, and ignores the deadline, which TLS has just set to the past.
func (c *Conn) sendDelayedAtClose() {
	d := c.delayed.Load()
	if d == nil || !c.writeMutex.TryLock() {
		return
	}
	defer c.writeMutex.Unlock()
	if d.size > 0 { // After a failure, the peer sees the connection end early.
		_ = c.socket.Control(func(descriptor uintptr) { _, _ = syscall.Write(int(descriptor), d.buffer[:d.size]) })
	}
	d.buffer, d.size = nil, 0
}
