// Package link models the network attachment of one borrowed machine over real sockets: its
// bandwidth and delay, and what its peers observe when it is suspended, dies silently or is reset.
package link

import (
	"context"
	"errors"
	"net"
	"os"
	"sync"
	"time"
)

// SilenceDuration is how long the sockets of a silent machine stay open. It is far longer than any
// lease, and bounds the descriptors that dead machines hold.
const SilenceDuration = time.Minute

// ErrDown is returned by every operation on a link that was reset or silenced.
var ErrDown = errors.New("link is down")

// Options configures a Link. The zero value is an unlimited link without delay.
type Options struct {
	Rate      float64 // Bits per second in each direction, shared by all connections.
	RoundTrip time.Duration
	Dial      DialFunc // Nil selects TCP.
}

// DialFunc opens a connection that has the method SetLinger of *net.TCPConn.
type DialFunc = func(ctx context.Context, network, address string) (net.Conn, error)

// Link dials the connections of one machine. It is safe for concurrent use.
type Link struct {
	roundTrip        time.Duration
	dial             DialFunc
	sender, receiver pacer
	down             chan struct{} // Closed by Silence and Reset.

	mutex   sync.Mutex
	isDown  bool
	resumed chan struct{}      // Non-nil while paused; closed by Resume.
	conns   map[*conn]struct{} // Those whose sockets are open.
}

// New returns a link that is up.
func New(options Options) *Link {
	l := &Link{roundTrip: options.RoundTrip, dial: options.Dial, down: make(chan struct{}), conns: map[*conn]struct{}{}}
	if l.dial == nil {
		l.dial = (&net.Dialer{KeepAlive: -1}).DialContext
	}
	l.sender.bytesPerSecond, l.receiver.bytesPerSecond = options.Rate/8, options.Rate/8
	return l
}

// DialContext opens a TCP connection through the link. It fits http.Transport.
func (l *Link) DialContext(ctx context.Context, network, address string) (net.Conn, error) {
	if err := l.waitUntilRunning(ctx.Done(), time.Time{}); err != nil {
		return nil, err
	}
	time.Sleep(l.roundTrip) // The TCP handshake.
	socket, err := l.dial(ctx, network, address)
	if err != nil {
		return nil, err
	}
	c := &conn{Conn: socket, socket: socket.(resettableConn), link: l, closed: make(chan struct{})}
	if l.roundTrip > 0 {
		c.Conn = newDelayedConn(socket, l.roundTrip/2)
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.isDown {
		c.reset()
		return nil, ErrDown
	}
	l.conns[c] = struct{}{}
	return c, nil
}

// waitUntilRunning blocks while the link is paused. It returns net.ErrClosed if done is closed first,
// and os.ErrDeadlineExceeded at deadline, unless that is zero.
func (l *Link) waitUntilRunning(done <-chan struct{}, deadline time.Time) error {
	l.mutex.Lock()
	isDown, resumed := l.isDown, l.resumed
	l.mutex.Unlock()
	if isDown {
		return ErrDown
	} else if resumed == nil {
		return nil
	}
	var timeout <-chan time.Time
	if !deadline.IsZero() {
		timeout = time.After(time.Until(deadline))
	}
	select {
	case <-resumed:
		return nil
	case <-timeout:
		return os.ErrDeadlineExceeded
	case <-l.down:
		return ErrDown
	case <-done:
		return net.ErrClosed
	}
}

// Pause holds all traffic until Resume. That includes the closing of connections.
func (l *Link) Pause() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.resumed == nil {
		l.resumed = make(chan struct{})
	}
}

// Resume releases the traffic that Pause held.
func (l *Link) Resume() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.resumed == nil || l.isDown {
		return
	}
	close(l.resumed)
	l.resumed = nil
	for c := range l.conns {
		if c.isClosePending {
			c.closeSocket()
		}
	}
}

// Silence ends all traffic for good without telling the peers. The sockets are reset after SilenceDuration.
func (l *Link) Silence() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.markDown()
	for c := range l.conns {
		c.interrupt()
	}
	time.AfterFunc(SilenceDuration, l.Reset)
}

// Reset ends all traffic for good, and sends a TCP reset on every connection.
func (l *Link) Reset() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.markDown()
	for c := range l.conns {
		c.reset()
	}
	clear(l.conns)
}

func (l *Link) markDown() {
	if !l.isDown {
		l.isDown = true
		close(l.down)
	}
}
