// Package srt accepts SRT callers that publish MPEG-TS. A plain caller has the stream key in its stream ID. That is never
// encrypted, so an encrypted caller has the channel's name there, and its passphrase is the credential.
package srt

import (
	"fmt"
	"net"
	"net/http"
	"strings"
	"sync"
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
	listener  gosrt.Listener
	hook      *shutdownHook
	requests  chan *Request // Closed after acceptErr is set.
	acceptErr error
	closed    chan struct{}
	closeOnce sync.Once
}

// Listen listens for plain and encrypted callers on a UDP address whose host is empty or an IP address.
func Listen(address string) (*Listener, error) { return listen(address, false) }

// ListenEncrypted is Listen, but refuses plain callers.
func ListenEncrypted(address string) (*Listener, error) { return listen(address, true) }

func listen(address string, requiresEncryption bool) (*Listener, error) {
	l := &Listener{requests: make(chan *Request), closed: make(chan struct{})}
	l.hook = &shutdownHook{Logger: &refusalHook{Logger: gosrt.NewLogger(nil), onRefusal: l.queueRequest}}
	config := gosrt.DefaultConfig()
	config.Logger, config.ReceiverLatency, config.ListenerControl = l.hook, minLatency, disableAddressReuse
	config.UDPReceiveBufferSize, config.PeerIdleTimeout = receiveBufferSize, 2*maxLatency
	config.FC, config.ReceiverBufferSize = maxHeldPackets, maxHeldPackets*config.MSS
	if port, isUnspecified := strings.CutPrefix(address, "0.0.0.0:"); isUnspecified {
		address = ":" + port // gosrt would listen on IPv4 only, unlike the TCP listeners.
	}
	var err error
	if l.listener, err = gosrt.Listen("srt", address, config); err != nil {
		return nil, fmt.Errorf("listen for SRT on %q: %w", address, err)
	}
	go func() {
		defer close(l.requests)
		l.acceptErr = l.receiveRequests(requiresEncryption)
	}()
	return l, nil
}

// Addr returns the local address.
func (l *Listener) Addr() net.Addr { return l.listener.Addr() }

// Close closes the socket and every connection on it.
func (l *Listener) Close() error {
	l.closeOnce.Do(func() { close(l.closed) })
	l.listener.Close()
	return nil
}

// Accept returns the next caller, or an error that wraps net.ErrClosed.
func (l *Listener) Accept() (*Request, error) {
	if request, isOpen := <-l.requests; isOpen {
		return request, nil
	}
	return nil, fmt.Errorf("accept SRT caller: %w: %w", net.ErrClosed, l.acceptErr)
}

// receiveRequests returns once the socket is closed or has failed.
func (l *Listener) receiveRequests(requiresEncryption bool) error {
	for {
		request, err := l.listener.Accept2()
		switch {
		case err != nil:
			return err
		case request.Version() < 5: // It has no stream ID.
			request.Reject(packet.REJ_VERSION)
		case requiresEncryption && !request.IsEncrypted():
			request.Reject(packet.REJ_UNSECURE)
			l.queueRequest(&Request{StreamID: request.StreamId(), Refusal: errUnencrypted})
		default:
			l.queueRequest(&Request{StreamID: request.StreamId(), IsEncrypted: request.IsEncrypted(), request: request, hook: l.hook})
		}
	}
}

func (l *Listener) queueRequest(request *Request) {
	select {
	case l.requests <- request:
	case <-l.closed:
	}
}

// Request is a caller that waits for Accept or Reject, or one that the listener has refused.
type Request struct {
	StreamID string
	// Refusal is set if the handshake is refused already. SRT carries only a code, so this is the reason to show elsewhere.
	Refusal error
	// IsEncrypted is set if Accept needs a successful TryPassphrase first.
	IsEncrypted bool
	// OnCleanEnd, if set before Accept, is called when the caller ends its stream, before Read reaches that end.
	OnCleanEnd func()

	request gosrt.ConnRequest
	hook    *shutdownHook
}

// TryPassphrase reports whether passphrase decrypts the caller's session key.
func (r *Request) TryPassphrase(passphrase string) bool {
	return r.request.SetPassphrase(passphrase) == nil
}

// Reject refuses the caller. SRT's access control codes are REJX_FALLBACK plus an HTTP status, but 410 has none.
func (r *Request) Reject(httpStatus int) {
	switch {
	case r.Refusal != nil:
	case httpStatus == http.StatusUnauthorized && r.IsEncrypted:
		r.request.Reject(packet.REJ_BADSECRET)
	case httpStatus == http.StatusGone:
		r.request.Reject(packet.REJX_NOTFOUND)
	default:
		r.request.Reject(packet.REJX_FALLBACK + packet.RejectionReason(httpStatus))
	}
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
