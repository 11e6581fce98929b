package nettest

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
	"github.com/pocket-arena/sparecast/internal/platform/notify"
)

// listenBacklog exceeds the connections that can be opened at one instant.
const listenBacklog = 1 << 12

// Process owns sockets on a host.
type Process struct {
	host      *Host
	isPaused  bool
	hasEnded  bool
	conns     map[*conn]struct{}
	listeners []*listener
}

// StartProcess powers the host on, and returns a process without sockets.
func (h *Host) StartProcess() *Process {
	p := &Process{host: h, conns: map[*conn]struct{}{}}
	h.network.update(func() { h.isPoweredOff, h.network.processes = false, append(h.network.processes, p) })
	return p
}

// SetPaused holds or releases everything that the process reads and writes. Its host still accepts connections.
func (p *Process) SetPaused(isPaused bool) {
	p.host.network.update(func() {
		p.isPaused = isPaused
		for c := range p.conns {
			notify.Send(c.readable)
			c.flush()
		}
	})
}

// Kill resets the connections of the process, and makes all its further operations fail.
func (p *Process) Kill() { p.end(false) }

// PowerOff is Kill without a packet to the peers. The host is silent until StartProcess.
func (p *Process) PowerOff() { p.end(true) }

func (p *Process) end(isSilent bool) {
	p.host.network.update(func() {
		p.hasEnded, p.isPaused = true, false
		p.host.isPoweredOff = p.host.isPoweredOff || isSilent
		for _, l := range p.listeners {
			l.closeLocked()
		}
		for c := range p.conns {
			c.isClosed, c.unsent = true, nil
			notify.Send(c.readable)
			if !isSilent {
				c.send(packet{end: syscall.ECONNRESET})
			}
		}
		clear(p.conns)
	})
}

// IsRunning reports whether the process is neither paused nor ended.
func (p *Process) IsRunning() bool {
	p.host.network.mutex.Lock()
	defer p.host.network.mutex.Unlock()
	return !p.isPaused && !p.hasEnded
}

// CanReach reports whether both processes run, and some of the packets from p to other arrive.
func (p *Process) CanReach(other *Process) bool {
	p.host.network.mutex.Lock()
	defer p.host.network.mutex.Unlock()
	_, deliveryShare := p.host.network.getPath(p.host, other.host)
	return deliveryShare > 0 && !p.isPaused && !p.hasEnded && !other.isPaused && !other.hasEnded
}

// SampleDelay returns how long a message of size bytes takes to other, with its retransmissions, for
// a model that needs no connection. It fails if the message would take longer than timeout.
func (p *Process) SampleDelay(other *Process, size int, timeout time.Duration) (delay time.Duration, ok bool) {
	if !p.CanReach(other) {
		return 0, false
	}
	n := p.host.network
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for backoff := minRetransmissionTimeout; delay < timeout; delay, backoff = delay+backoff, 2*backoff {
		if arrival, ok := n.transmit(p.host, other.host, size); ok {
			return delay + time.Until(arrival), true
		}
	}
	return 0, false
}

// DialContext fits http.Transport. address is HOST:PORT.
func (p *Process) DialContext(ctx context.Context, _, address string) (net.Conn, error) {
	n := p.host.network
	for timeout := synTimeout; ; timeout *= 2 {
		n.mutex.Lock()
		c, delay, err := p.sendSYN(address)
		n.mutex.Unlock()
		if c == nil && err == nil {
			delay = timeout
		}
		if !monotonic.Sleep(ctx, delay) {
			err = ctx.Err()
		}
		switch {
		case err != nil:
			if c != nil {
				c.Close()
			}
			return nil, &net.OpError{Op: "dial", Net: "tcp", Addr: addr(address), Err: err}
		case c != nil:
			return c, nil
		}
	}
}

// sendSYN returns the outcome of one handshake and its duration, or nothing if a packet was lost.
func (p *Process) sendSYN(address string) (*conn, time.Duration, error) {
	n := p.host.network
	name, _, _ := net.SplitHostPort(address)
	target := n.hosts[name]
	switch {
	case target == nil:
		return nil, 0, fmt.Errorf("address %q names no host of the simulated network", address)
	case p.hasEnded:
		return nil, minRetransmissionTimeout, net.ErrClosed
	case p.isPaused:
		return nil, 0, nil
	}
	requestArrival, isDelivered := n.transmit(p.host, target, 0)
	responseArrival, isAnswered := n.transmit(target, p.host, 0)
	if !isDelivered || !isAnswered || n.isDialBlocked(p.host, target) {
		return nil, 0, nil
	}
	roundTrip, l := time.Until(requestArrival)+time.Until(responseArrival), n.listeners[address]
	if l == nil || len(l.backlog) == listenBacklog {
		return nil, roundTrip, syscall.ECONNREFUSED
	}
	client, server := p.newConn(addr(p.host.name+":0")), l.process.newConn(l.address)
	client.peer, server.peer, client.isClient = server, client, true
	l.backlog <- server
	return client, roundTrip, nil
}

// NewServer is httptest.NewUnstartedServer on port 80 of the process's host.
func (p *Process) NewServer(t testing.TB, handler http.Handler) *httptest.Server {
	listener, err := p.Listen(p.host.name + ":80")
	require.NoError(t, err)
	return &httptest.Server{Listener: listener, Config: &http.Server{Handler: handler}}
}

// NewClient returns an HTTP/1.1 client whose connections belong to the process.
func (p *Process) NewClient() *http.Client {
	return &http.Client{Transport: &http.Transport{DialContext: p.DialContext}}
}

// Listen accepts the connections to HOST:PORT.
func (p *Process) Listen(address string) (net.Listener, error) {
	n := p.host.network
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.listeners[address] != nil || p.hasEnded {
		return nil, fmt.Errorf("listen on %s: %w", address, syscall.EADDRINUSE)
	}
	l := &listener{process: p, address: addr(address), backlog: make(chan *conn, listenBacklog), closed: make(chan struct{})}
	n.listeners[address], p.listeners = l, append(p.listeners, l)
	return l, nil
}

type listener struct {
	process *Process
	address addr
	backlog chan *conn
	closed  chan struct{}
}

func (l *listener) Accept() (net.Conn, error) {
	select {
	case c := <-l.backlog:
		return c, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l *listener) Close() error {
	l.process.host.network.update(l.closeLocked)
	return nil
}

func (l *listener) closeLocked() {
	if listeners := l.process.host.network.listeners; listeners[string(l.address)] == l {
		delete(listeners, string(l.address))
		close(l.closed)
	}
}

func (l *listener) Addr() net.Addr { return l.address }

type addr string

func (a addr) Network() string { return "tcp" }
func (a addr) String() string  { return string(a) }
