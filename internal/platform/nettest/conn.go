package nettest

import (
	"bytes"
	"errors"
	"io"
	"net"
	"os"
	"slices"
	"syscall"
	"time"

	"github.com/pocket-arena/sparecast/internal/platform/notify"
)

const (
	sendBufferSize  = 256 << 10
	writeRetryDelay = 10 * time.Millisecond
	http2Preface    = "PRI * HTTP/2.0\r\n"
)

// packet carries data, or ends its direction of the connection.
type packet struct {
	data    []byte
	end     error // io.EOF or ECONNRESET.
	arrival time.Time
}

// conn is one end of a connection. It supports one reader at a time.
type conn struct {
	process  *Process
	address  addr
	peer     *conn
	readable chan struct{} // Signalled when a waiting read may have something to return.
	timer    *time.Timer   // Of the reader.

	received                    []packet // In flight or unread.
	readDeadline, writeDeadline time.Time
	isClosed, resetsOnClose     bool
	hasSentReset, isClient      bool
	// The writes of an HTTP/2 client never block; only its flow control limits them. net/http makes them
	// with a mutex held, and a second request that waited for that mutex would stop virtual time.
	isHTTP2Client bool

	unsent         []packet
	retransmission *time.Timer // Non-nil while unsent waits for it.
	timeoutCount   int         // Consecutive retransmission timeouts.
}

func (p *Process) newConn(address addr) *conn {
	c := &conn{process: p, address: address, readable: make(chan struct{}, 1), timer: time.NewTimer(0)}
	p.conns[c] = struct{}{}
	return c
}

func (c *conn) getNetwork() *Network { return c.process.host.network }

func (c *conn) Read(buffer []byte) (int, error) {
	for {
		c.getNetwork().mutex.Lock()
		count, wakeAt, err := c.receive(buffer)
		c.getNetwork().mutex.Unlock()
		switch {
		case errors.Is(err, io.EOF) || err == nil && (count > 0 || len(buffer) == 0):
			return count, err
		case err != nil:
			return 0, &net.OpError{Op: "read", Net: "tcp", Addr: c.peer.address, Err: err}
		case wakeAt.IsZero():
			<-c.readable
		default:
			c.timer.Reset(time.Until(wakeAt))
			select {
			case <-c.readable:
			case <-c.timer.C:
			}
		}
	}
}

// receive copies what has arrived. If that is nothing, wakeAt is the next instant at which that may change by itself.
func (c *conn) receive(buffer []byte) (count int, wakeAt time.Time, err error) {
	now := time.Now()
	switch {
	case c.isClosed:
		return 0, wakeAt, net.ErrClosed
	case hasPassed(c.readDeadline):
		return 0, wakeAt, os.ErrDeadlineExceeded
	}
	for wakeAt = c.readDeadline; len(c.received) > 0 && count < len(buffer) && !c.process.isPaused; {
		first := &c.received[0]
		switch {
		case first.arrival.After(now):
			if wakeAt.IsZero() || first.arrival.Before(wakeAt) {
				wakeAt = first.arrival
			}
			return count, wakeAt, nil
		case first.end != nil && count > 0:
			return count, wakeAt, nil
		case first.end != nil:
			return 0, wakeAt, first.end
		}
		copied := copy(buffer[count:], first.data)
		if count, first.data = count+copied, first.data[copied:]; len(first.data) == 0 {
			*first, c.received = packet{}, c.received[1:]
		}
	}
	return count, wakeAt, nil
}

func hasPassed(instant time.Time) bool { return !instant.IsZero() && !time.Now().Before(instant) }

func (c *conn) Write(data []byte) (int, error) {
	mutex := &c.getNetwork().mutex
	mutex.Lock()
	defer mutex.Unlock()
	c.isHTTP2Client = c.isHTTP2Client || bytes.HasPrefix(data, []byte(http2Preface))
	for !c.isHTTP2Client && c.countUnsentBytes() >= sendBufferSize && !c.isClosed && !hasPassed(c.writeDeadline) {
		mutex.Unlock()
		time.Sleep(writeRetryDelay)
		mutex.Lock()
	}
	var err error
	switch last := len(c.received) - 1; {
	case c.isClosed:
		err = net.ErrClosed
	case hasPassed(c.writeDeadline):
		err = os.ErrDeadlineExceeded
	case last >= 0 && errors.Is(c.received[last].end, syscall.ECONNRESET) && hasPassed(c.received[last].arrival):
		err = syscall.EPIPE
	}
	if err != nil {
		return 0, &net.OpError{Op: "write", Net: "tcp", Addr: c.peer.address, Err: err}
	}
	for chunk := range slices.Chunk(bytes.Clone(data), maxPacketSize) {
		c.send(packet{data: chunk})
	}
	return len(data), nil
}

func (c *conn) countUnsentBytes() (count int) {
	for _, p := range c.unsent {
		count += len(p.data)
	}
	return count
}

func (c *conn) send(p packet) {
	c.unsent = append(c.unsent, p)
	if c.retransmission != nil && c.timeoutCount == 0 {
		// Fast retransmit: the acknowledgement of a later packet reveals the loss.
		if arrival, ok := c.getNetwork().transmit(c.process.host, c.peer.process.host, 0); ok && c.retransmission.Stop() {
			c.retransmission.Reset(2 * time.Until(arrival))
			c.timeoutCount++
		}
	}
	c.flush()
}

// flush transmits the unsent packets up to the first that is lost or cannot be acknowledged.
func (c *conn) flush() {
	n, from, to := c.getNetwork(), c.process.host, c.peer.process.host
	for c.retransmission == nil && len(c.unsent) > 0 && !c.process.isPaused {
		p := c.unsent[0]
		arrival, isDelivered := n.transmit(from, to, len(p.data))
		isDelivered = isDelivered && (!c.isClient || !n.isEgressBlocked(from, to))
		if isDelivered {
			p.arrival, c.unsent = arrival, c.unsent[1:]
			c.peer.deliver(p)
		}
		if roundTrip, isConnected := n.getRoundTrip(from, to); isDelivered && isConnected {
			c.timeoutCount = 0
		} else if timeout := (minRetransmissionTimeout + roundTrip) << c.timeoutCount; timeout < maxRetransmissionTimeout {
			c.retransmission = time.AfterFunc(timeout, c.retransmit)
		} else {
			c.unsent = nil
			c.deliver(packet{end: syscall.ETIMEDOUT})
		}
	}
}

func (c *conn) retransmit() {
	c.getNetwork().update(func() {
		c.retransmission = nil
		c.timeoutCount++
		c.flush()
	})
}

func (c *conn) deliver(p packet) {
	switch {
	case !c.isClosed:
		if c.received = append(c.received, p); len(c.received) == 1 {
			notify.Send(c.readable)
		}
	case p.end == nil && !c.hasSentReset:
		c.hasSentReset = true
		time.AfterFunc(time.Until(p.arrival), func() {
			c.getNetwork().update(func() { c.send(packet{end: syscall.ECONNRESET}) })
		})
	}
}

func (c *conn) Close() error {
	c.getNetwork().update(func() {
		if c.isClosed {
			return
		}
		c.isClosed, c.received = true, nil
		notify.Send(c.readable)
		if !c.process.isPaused { // Otherwise the end of the pause has yet to flush it.
			delete(c.process.conns, c)
		}
		if c.resetsOnClose {
			c.unsent = nil
			c.send(packet{end: syscall.ECONNRESET})
		} else {
			c.send(packet{end: io.EOF})
		}
	})
	return nil
}

// SetLinger with 0 seconds makes Close discard the unsent data and reset the connection.
func (c *conn) SetLinger(seconds int) error {
	c.getNetwork().update(func() { c.resetsOnClose = seconds == 0 })
	return nil
}

func (c *conn) SetDeadline(deadline time.Time) error {
	return errors.Join(c.SetReadDeadline(deadline), c.SetWriteDeadline(deadline))
}

func (c *conn) SetReadDeadline(deadline time.Time) error {
	c.getNetwork().update(func() { c.readDeadline = deadline })
	notify.Send(c.readable)
	return nil
}

func (c *conn) SetWriteDeadline(deadline time.Time) error {
	c.getNetwork().update(func() { c.writeDeadline = deadline })
	return nil
}

func (c *conn) LocalAddr() net.Addr  { return c.address }
func (c *conn) RemoteAddr() net.Addr { return c.peer.address }
