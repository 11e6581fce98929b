package admission

import (
	"context"
	"errors"
	"net"
	"runtime"
	"sync"
	"time"

	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
	"github.com/pocket-arena/sparecast/internal/platform/notify"
	"github.com/pocket-arena/sparecast/internal/platform/socket"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
)

const (
	// handshakeTokens is the cost of a new connection with TLS.
	handshakeTokens = 25
	// guaranteedHandshakeShare of the cores is never denied to handshakes. After an outage every client needs
	// one, beside refused publishers that connect again and again.
	guaranteedHandshakeShare = 0.4
	// handshakesPerYield, per core, start before the runnable goroutines get their turn; see gate.
	handshakesPerYield = 3
	// maxHandshakeWait is long because a refused client connects again at once, and a waiting one does not.
	maxHandshakeWait = timing.Session
)

// handshakeListener delays new connections while the machine is saturated. A client whose request is late opens
// another, so without this limit a short overload would sustain itself. The newest goes first: in a queue that is longer
// than the clients' timeouts, every handshake would be for one that is about to give up. A waiting connection has no
// goroutine and nothing is read from it, so it costs far less than one that is refused in its handshake.
type handshakeListener struct {
	net.Listener
	pacer           *Pacer
	maxWaitingCount int
	hasArrival      chan struct{}
	failures        chan error // Of the inner listener.
	ctx             context.Context
	cancel          context.CancelFunc
	acceptCount     int // Only Accept uses it.

	mutex   sync.Mutex
	waiting []waitingConn // Newest last.
}

type waitingConn struct {
	net.Conn
	acceptedAt time.Duration
}

// PaceHandshakes wraps a listener whose connections begin with a TLS handshake. Beyond maxWaitingCount, it closes the
// oldest waiting one. Accept must not be called concurrently.
func (p *Pacer) PaceHandshakes(inner net.Listener, maxWaitingCount int) net.Listener {
	l := &handshakeListener{Listener: inner, pacer: p, maxWaitingCount: max(1, maxWaitingCount), hasArrival: make(chan struct{}, 1), failures: make(chan error)}
	l.ctx, l.cancel = context.WithCancel(context.Background())
	go l.collectConnections()
	return l
}

func (l *handshakeListener) collectConnections() {
	defer l.closeOldest(0)
	for l.ctx.Err() == nil {
		conn, err := l.Listener.Accept()
		if err != nil {
			select {
			case l.failures <- err:
			case <-l.ctx.Done():
			}
			if errors.Is(err, net.ErrClosed) {
				return
			}
			continue
		}
		l.mutex.Lock()
		l.waiting = append(l.waiting, waitingConn{conn, monotonic.Now()})
		l.mutex.Unlock()
		l.closeOldest(l.maxWaitingCount)
		notify.Send(l.hasArrival)
	}
}

// closeOldest leaves at most maxCount connections, none of which has waited for maxHandshakeWait.
func (l *handshakeListener) closeOldest(maxCount int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for len(l.waiting) > maxCount || len(l.waiting) > 0 && monotonic.Now()-l.waiting[0].acceptedAt > maxHandshakeWait {
		_ = l.waiting[0].Close()
		l.waiting[0], l.waiting = waitingConn{}, l.waiting[1:]
	}
}

// takeNewest returns nil if no connection waits.
func (l *handshakeListener) takeNewest() (conn net.Conn) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if last := len(l.waiting) - 1; last >= 0 {
		conn, l.waiting[last], l.waiting = l.waiting[last].Conn, waitingConn{}, l.waiting[:last]
	}
	return conn
}

func (l *handshakeListener) Accept() (net.Conn, error) {
	for {
		conn := l.takeNewest()
		switch {
		case conn == nil:
			select {
			case <-l.hasArrival:
			case err := <-l.failures:
				return nil, err
			case <-l.ctx.Done():
				return nil, net.ErrClosed
			}
		case l.pacer.gate.isActive() && socket.IsClosedByPeer(conn): // It may have waited in the kernel for a stalled server.
			_ = conn.Close()
		default:
			l.waitForTurn()
			return conn, nil
		}
	}
}

func (l *handshakeListener) waitForTurn() {
	p := l.pacer
	if limiter := p.handshakes.limiter.Load(); limiter != nil {
		_ = limiter.WaitN(l.ctx, handshakeTokens) // It fails only once the listener is closed.
	}
	p.handshakes.tokenCount.Add(handshakeTokens)
	if l.acceptCount++; p.gate.isActive() && l.acceptCount%(handshakesPerYield*p.gate.coreCount) == 0 {
		runtime.Gosched()
	}
}

func (l *handshakeListener) Close() error {
	l.cancel()
	return l.Listener.Close()
}
