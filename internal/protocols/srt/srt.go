// Package srt accepts SRT callers that publish MPEG-TS, with the stream key in the stream ID.
package srt

import (
	"errors"
	"fmt"
	"net"
	"net/http"
	"strings"
	"time"

	gosrt "github.com/datarhei/gosrt"
	"github.com/datarhei/gosrt/packet"
)

const (
	// receiveBufferSize is requested for the UDP socket that all callers share. The kernel caps it at
	// net.core.rmem_max.
	receiveBufferSize = 16 << 20
	// minLatency is how long a lost packet can be retransmitted, unless the caller asks for longer.
	// With SRT's default of 120 ms, a brief pause of the server or the network damages frames.
	minLatency = time.Second
	// maxLatency is the most that a handshake can ask for. gosrt discards the packets that it holds when
	// it times out, so its timeout is longer, and Conn detects a silent caller.
	maxLatency = 65535 * time.Millisecond
	// maxHeldPackets bounds the packets of one caller that wait for their latency to pass.
	// They are 45 s of a 6 Mbit/s stream, and 5 s at 50 Mbit/s.
	maxHeldPackets = 25600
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
	config.Logger, config.ReceiverLatency, config.ListenerControl = hook, minLatency, disableAddressReuse
	config.UDPReceiveBufferSize, config.PeerIdleTimeout = receiveBufferSize, 2*maxLatency
	config.FC, config.ReceiverBufferSize = maxHeldPackets, maxHeldPackets*config.MSS
	if port, isUnspecified := strings.CutPrefix(address, "0.0.0.0:"); isUnspecified {
		address = ":" + port // gosrt would listen on IPv4 only, unlike the TCP listeners.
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

// Accept returns the next caller, or net.ErrClosed. It rejects callers that
// set a passphrase, or whose handshake is older than stream IDs.
func (l *Listener) Accept() (*Request, error) {
	for {
		request, err := l.listener.Accept2()
		if errors.Is(err, gosrt.ErrListenerClosed) {
			return nil, net.ErrClosed
		} else if err != nil {
			return nil, fmt.Errorf("accept SRT caller: %w", err)
		}
		switch {
		case request.Version() < 5:
			request.Reject(packet.REJ_VERSION)
		case request.IsEncrypted():
			request.Reject(packet.REJ_UNSECURE)
		default:
			return &Request{StreamID: request.StreamId(), request: request, hook: l.hook}, nil
		}
	}
}

// Request is a caller that waits for Accept or Reject.
type Request struct {
	StreamID string
	// OnCleanEnd, if set before Accept, is called when the caller ends its stream, before Read reaches that end.
	OnCleanEnd func()

	request gosrt.ConnRequest
	hook    *shutdownHook
}

// Reject refuses the caller. SRT's access control codes are REJX_FALLBACK plus an HTTP status, but 410 has none.
func (r *Request) Reject(httpStatus int) {
	if httpStatus == http.StatusGone {
		httpStatus = http.StatusNotFound
	}
	r.request.Reject(packet.REJX_FALLBACK + packet.RejectionReason(httpStatus))
}

// Accept completes the handshake.
func (r *Request) Accept() (*Conn, error) {
	r.hook.accepting.RLock()
	defer r.hook.accepting.RUnlock()
	inner, err := r.request.Accept()
	if err != nil {
		return nil, fmt.Errorf("complete SRT handshake: %w", err)
	}
	return newConn(inner, r.hook, r.OnCleanEnd), nil
}
