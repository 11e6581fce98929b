// Package socket holds a server's TCP connections, and moves bytes through them with few system calls
// and wake-ups (journal/server-cpu.md). Each function also accepts other connections, unoptimized.
package socket

import (
	"context"
	"errors"
	"net"
	"net/http"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
)

const (
	// stagingSize is the size of the system calls beneath TLS, which would make one per 16 KiB record.
	stagingSize = 128 << 10
	// directSize is the size from which a transfer is not worth a copy through a staging buffer.
	directSize = 48 << 10
)

// A connection holds a staging buffer only during a transfer.
var stagingBuffers = sync.Pool{New: func() any { return new([stagingSize]byte) }}

var sentBytes atomic.Int64

// CountSentBytes returns what this process has written to all its values of Conn.
func CountSentBytes() int64 { return sentBytes.Load() }

// Conn is a TCP connection. It supports one reader at a time.
type Conn struct {
	net.Conn
	socket  syscall.RawConn
	onClose func()
	quota   atomic.Pointer[Quota]

	readsAhead atomic.Bool  // Set while the low watermark is raised.
	stream     *streamState // Set by BatchReads.
	unread     []byte       // The rest of input.
	input      *[stagingSize]byte

	writeMutex sync.Mutex
	staged     []byte                        // Nil outside CoalesceWrites.
	delayed    atomic.Pointer[delayedWrites] // Set by DelayWrites.
}

func newConn(conn *net.TCPConn, onClose func()) *Conn {
	socket, _ := conn.SyscallConn() // It fails only for a nil connection.
	return &Conn{Conn: conn, socket: socket, onClose: sync.OnceFunc(onClose)}
}

// Dialer opens connections of type *Conn.
type Dialer struct{ net.Dialer }

// DialContext fits http.Transport. network must name TCP.
func (d *Dialer) DialContext(ctx context.Context, network, address string) (net.Conn, error) {
	conn, err := d.Dialer.DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	return newConn(conn.(*net.TCPConn), func() {}), nil
}

// findConn returns the *Conn that conn is or encrypts, or nil.
func findConn(conn net.Conn) *Conn {
	if wrapper, isWrapper := conn.(interface{ NetConn() net.Conn }); isWrapper {
		return findConn(wrapper.NetConn())
	}
	c, _ := conn.(*Conn)
	return c
}

// Close closes the connection.
func (c *Conn) Close() error {
	defer c.onClose()
	c.releaseQuota()
	c.sendDelayedAtClose()
	return c.Conn.Close()
}

func (c *Conn) Read(buffer []byte) (count int, err error) {
	if c.input == nil {
		if !c.readsAhead.Load() || len(buffer) >= directSize {
			return c.readSocket(buffer)
		}
		c.input = stagingBuffers.Get().(*[stagingSize]byte)
		count, err = c.readSocket(c.input[:]) // A socket returns either bytes or an error.
		c.unread = c.input[:count]
	}
	count = copy(buffer, c.unread)
	if c.unread = c.unread[count:]; len(c.unread) == 0 {
		stagingBuffers.Put(c.input)
		c.input, c.unread = nil, nil
	}
	return count, err
}

func (c *Conn) readSocket(buffer []byte) (int, error) {
	if c.stream != nil {
		return c.stream.read(c.socket, buffer)
	}
	return c.Conn.Read(buffer)
}

// setLowWatermark announces that at least size more bytes will arrive; 0 restores the default.
func (c *Conn) setLowWatermark(size int) {
	c.readsAhead.Store(size > 0)
	// Either call fails only on a closed connection, which the next read reports.
	_ = c.socket.Control(func(descriptor uintptr) {
		_ = syscall.SetsockoptInt(int(descriptor), syscall.SOL_SOCKET, syscall.SO_RCVLOWAT, max(1, size))
	})
}

func (c *Conn) Write(data []byte) (int, error) {
	sentBytes.Add(int64(len(data)))
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	if delayed := c.delayed.Load(); delayed != nil {
		return c.writeDelayed(delayed, data)
	}
	if c.staged == nil {
		return c.Conn.Write(data)
	}
	if len(data) < directSize {
		if len(c.staged)+len(data) > stagingSize { // With data, the call would exceed two packets of 64 KiB by a few bytes.
			_, err := c.Conn.Write(c.staged)
			if c.staged = c.staged[:0]; err != nil {
				return 0, err
			}
		}
		c.staged = append(c.staged, data...)
		return len(data), nil
	}
	staged := c.staged
	c.staged = staged[:0]
	return c.writeAfter(staged, data)
}

// writeAfter writes earlier and data with one system call, and returns the number of bytes of data that it has written.
func (c *Conn) writeAfter(earlier, data []byte) (int, error) {
	count, err := (&net.Buffers{earlier, data}).WriteTo(c.Conn)
	return max(0, int(count)-len(earlier)), err
}

// CoalesceWrites calls write, and joins the small writes to conn that it makes. All have been sent
// when it returns. Calls for one connection must not overlap.
func CoalesceWrites(conn net.Conn, write func() error) error {
	c := findConn(conn)
	if c == nil {
		return write()
	}
	staging := stagingBuffers.Get().(*[stagingSize]byte)
	defer stagingBuffers.Put(staging)
	c.writeMutex.Lock()
	c.staged = staging[:0]
	c.writeMutex.Unlock()

	err := write()

	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	if err == nil && len(c.staged) > 0 {
		if _, err = c.Conn.Write(c.staged); err != nil {
			c.Close() // The layers above believe that these bytes were sent.
		}
	}
	c.staged = nil
	return err
}

// WriteBody sends the whole body of a response, with its Content-Length.
func WriteBody(w http.ResponseWriter, r *http.Request, body []byte) error {
	w.Header()["Content-Length"] = []string{strconv.Itoa(len(body))}
	return CoalesceWrites(getRequestConn(r), func() error {
		_, err := w.Write(body)
		return errors.Join(err, http.NewResponseController(w).Flush())
	})
}
