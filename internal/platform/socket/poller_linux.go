package socket

import (
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/pocket-arena/sparecast/internal/platform/notify"
)

// writeRetryDelay is how long a write waits for room in the socket, which a working peer never fills.
const writeRetryDelay = 10 * time.Millisecond

// Poller replaces the runtime's network poller for connections whose messages are small, frequent
// and not urgent. A message wakes no thread; its reader continues at the next Poll.
type Poller struct {
	epoll int

	mutex  sync.Mutex
	conns  map[int32]*polledConn // By descriptor.
	events []unix.EpollEvent
}

// NewPoller returns a poller without connections.
func NewPoller() (*Poller, error) {
	epoll, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("create an epoll instance: %w", err)
	}
	p := &Poller{epoll: epoll, conns: map[int32]*polledConn{}}
	runtime.AddCleanup(p, func(epoll int) { unix.Close(epoll) }, epoll) // Every connection points to its poller.
	return p, nil
}

// Poll wakes the readers whose connections have data or have ended. It does not wait.
func (p *Poller) Poll() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.events) <= len(p.conns) {
		p.events = make([]unix.EpollEvent, 2*len(p.conns)+1)
	}
	count, _ := unix.EpollWait(p.epoll, p.events, 0) // Events are level-triggered, so the next call makes up for a failure.
	for _, event := range p.events[:max(0, count)] {
		notify.Send(p.conns[event.Fd].readable)
	}
}

// AdoptConn takes over the connection of a request that has just been hijacked, if it came from
// Listen. Nothing else may use the connection meanwhile. Afterward only Close interrupts a read.
func (p *Poller) AdoptConn(r *http.Request) error {
	conn := findConn(getRequestConn(r))
	if conn == nil {
		return nil
	}
	// The only way to leave the runtime's poller is to close the registered descriptor.
	var descriptor int
	var duplicateErr error
	err := conn.socket.Control(func(original uintptr) { descriptor, duplicateErr = unix.FcntlInt(original, unix.F_DUPFD_CLOEXEC, 0) })
	if err = errors.Join(err, duplicateErr); err != nil {
		return fmt.Errorf("duplicate the socket: %w", err)
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if err := unix.EpollCtl(p.epoll, unix.EPOLL_CTL_ADD, descriptor, &unix.EpollEvent{Events: unix.EPOLLIN, Fd: int32(descriptor)}); err != nil {
		unix.Close(descriptor)
		return fmt.Errorf("register the socket: %w", err)
	}
	polled := &polledConn{Conn: conn.Conn, poller: p, descriptor: descriptor, readable: make(chan struct{}, 1), closed: make(chan struct{})}
	p.conns[int32(descriptor)], conn.Conn = polled, polled
	return polled.Conn.Close()
}

// polledConn is a non-blocking socket outside the runtime's poller.
type polledConn struct {
	net.Conn      // Closed; provides the addresses.
	poller        *Poller
	readable      chan struct{}
	closed        chan struct{}
	isDrained     bool // The previous read has emptied the socket.
	writeDeadline atomic.Pointer[time.Time]

	mutex      sync.Mutex // Acquired before Poller.mutex.
	descriptor int        // -1 after Close.
}

func (c *polledConn) transfer(call func(int, []byte) (int, error), data []byte) (int, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.descriptor < 0 {
		return 0, net.ErrClosed
	}
	count, err := call(c.descriptor, data)
	return max(0, count), err
}

func (c *polledConn) Read(buffer []byte) (int, error) {
	for len(buffer) > 0 {
		if c.isDrained {
			select {
			case <-c.readable:
			case <-c.closed:
			}
		}
		count, err := c.transfer(unix.Read, buffer)
		if c.isDrained = count < len(buffer); count == 0 && err == nil {
			return 0, io.EOF
		} else if !errors.Is(err, syscall.EAGAIN) {
			return count, err
		}
	}
	return 0, nil
}

func (c *polledConn) Write(data []byte) (total int, err error) {
	for {
		count, err := c.transfer(unix.Write, data[total:])
		if total += count; total == len(data) || err != nil && !errors.Is(err, syscall.EAGAIN) {
			return total, err
		}
		if deadline := c.writeDeadline.Load(); deadline != nil && !deadline.IsZero() && time.Now().After(*deadline) {
			return total, os.ErrDeadlineExceeded
		}
		time.Sleep(writeRetryDelay)
	}
}

// SetWriteDeadline is what bounds the closing alert of TLS.
func (c *polledConn) SetWriteDeadline(deadline time.Time) error {
	c.writeDeadline.Store(&deadline)
	return nil
}

func (c *polledConn) Close() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	descriptor := c.descriptor
	if descriptor < 0 {
		return net.ErrClosed
	}
	c.descriptor = -1
	close(c.closed)
	p := c.poller
	p.mutex.Lock()
	defer p.mutex.Unlock()
	delete(p.conns, int32(descriptor))
	return errors.Join(unix.EpollCtl(p.epoll, unix.EPOLL_CTL_DEL, descriptor, nil), unix.Close(descriptor))
}
