// Package srt accepts SRT callers that publish MPEG-TS, with the stream key in the stream ID.
package srt

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	gosrt "github.com/datarhei/gosrt"
)

const (
	// receiveBufferSize is requested for the UDP socket that all callers share. The kernel caps it at
	// net.core.rmem_max.
	receiveBufferSize = 16 << 20
)

// Listener accepts SRT callers on one UDP socket.
type Listener struct {
	listener gosrt.Listener
	hook     *shutdownHook
}

// Listen listens on a UDP address whose host is empty or an IP address.
func Listen(address string) (*Listener, error) {
	hook := &shutdownHook{Logger: gosrt.NewLogger(nil)}
	config := gosrt.DefaultConfig()
	config.Logger = hook
	config.ListenerControl = func(_, _ string, raw syscall.RawConn) error {
		var err error
		controlErr := raw.Control(func(descriptor uintptr) {
			err = syscall.SetsockoptInt(int(descriptor), syscall.SOL_SOCKET, syscall.SO_RCVBUF, receiveBufferSize)
		})
		return errors.Join(controlErr, err)
	}
	listener, err := gosrt.Listen("srt", address, config)
	if err != nil {
		return nil, fmt.Errorf("listen for SRT on %q: %w", address, err)
	}
	return &Listener{listener: listener, hook: hook}, nil
}

// Addr returns the local address.
func (l *Listener) Addr() net.Addr { return l.listener.Addr() }

// Close closes the socket and every connection on it.
func (l *Listener) Close() error {
	l.listener.Close()
	return nil
}

// Accept returns the next caller that wants to publish, or net.ErrClosed. It rejects callers that
// ask to play or that set a passphrase.
func (l *Listener) Accept() (*Request, error) {
	for {
		request, err := l.listener.Accept2()
		if errors.Is(err, gosrt.ErrListenerClosed) {
			return nil, net.ErrClosed
		} else if err != nil {
			return nil, fmt.Errorf("accept SRT caller: %w", err)
		}
		switch streamKey, isPublisher := parseStreamID(request.StreamId()); {
		case request.IsEncrypted():
			request.Reject(gosrt.REJ_UNSECURE)
		case !isPublisher:
			request.Reject(gosrt.REJX_BAD_MODE)
		default:
			return &Request{StreamKey: streamKey, request: request, hook: l.hook}, nil
		}
	}
}

// parseStreamID accepts KEY, live/KEY, and the access control syntax #!::r=KEY,m=publish.
func parseStreamID(streamID string) (streamKey string, isPublisher bool) {
	streamKey, isPublisher = streamID, true
	if fields, isStructured := strings.CutPrefix(streamID, "#!::"); isStructured {
		streamKey = ""
		for field := range strings.SplitSeq(fields, ",") {
			switch name, value, _ := strings.Cut(field, "="); name {
			case "r":
				streamKey = value
			case "m":
				isPublisher = value == "publish"
			}
		}
	}
	return strings.TrimPrefix(streamKey, "live/"), isPublisher
}

// Request is a caller that waits for Accept or Reject.
type Request struct {
	StreamKey string

	request gosrt.ConnRequest
	hook    *shutdownHook
}

// Reject refuses the caller. SRT's access control codes are 1000 plus an HTTP status.
func (r *Request) Reject(httpStatus int) { r.request.Reject(gosrt.RejectionReason(1000 + httpStatus)) }

// Accept completes the handshake.
func (r *Request) Accept() (*Conn, error) {
	inner, err := r.request.Accept()
	if err != nil {
		return nil, fmt.Errorf("complete SRT handshake: %w", err)
	}
	conn := &Conn{conn: inner, hook: r.hook}
	r.hook.conns.Store(inner.SocketId(), conn)
	return conn, nil
}

// Conn is the byte stream of one caller.
type Conn struct {
	conn        gosrt.Conn
	hook        *shutdownHook
	hasShutDown atomic.Bool
	packetCount atomic.Uint64 // Taken from gosrt so far.
	unread      bytes.Buffer
}

// Read returns io.EOF only after the caller's shutdown message.
func (c *Conn) Read(buffer []byte) (int, error) {
	for c.unread.Len() == 0 {
		packet, err := c.conn.ReadPacket()
		if errors.Is(err, io.EOF) && !c.hasShutDown.Load() {
			return 0, errors.New("SRT connection timed out or was closed")
		} else if err != nil {
			return 0, err
		}
		c.unread.Write(packet.Data())
		packet.Decommission()
		c.packetCount.Add(1)
	}
	return c.unread.Read(buffer)
}

// waitUntilDrained returns once Read has taken every packet that arrived, or shortly before gosrt's
// peer idle timeout of 5 s would close the connection anyway.
func (c *Conn) waitUntilDrained() {
	const pollInterval, timeout = 20 * time.Millisecond, 4500 * time.Millisecond
	var statistics gosrt.Statistics
	c.conn.Stats(&statistics)
	for deadline := time.Now().Add(timeout); c.packetCount.Load() < statistics.Accumulated.PktRecvUnique && time.Now().Before(deadline); {
		time.Sleep(pollInterval)
	}
}

// Close tells the caller to stop and unblocks Read. It may be called more than once.
func (c *Conn) Close() error {
	c.hook.conns.CompareAndDelete(c.conn.SocketId(), c)
	return c.conn.Close()
}

// shutdownHook delays gosrt's reaction to a shutdown message.
//
// gosrt holds each packet for the negotiated latency and discards what it holds on shutdown, which
// loses the last frames of every broadcast. It offers no linger option, but it logs the message
// synchronously, on that connection's own goroutine, before it acts on it.
type shutdownHook struct {
	gosrt.Logger
	conns sync.Map // From socket ID to *Conn.
}

func (h *shutdownHook) Print(topic string, socketID uint32, _ int, _ func() string) {
	if topic != "control:recv:shutdown:dump" {
		return
	}
	value, _ := h.conns.Load(socketID)
	if conn, isOpen := value.(*Conn); isOpen && !conn.hasShutDown.Swap(true) {
		conn.waitUntilDrained()
	}
}
