package ingest

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"time"

	"github.com/pocket-arena/sparecast/internal/media"

	"github.com/pocket-arena/sparecast/internal/platform/socket"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
	"github.com/pocket-arena/sparecast/internal/protocols/rtmp"
)

const (
	// refusalTimeout bounds the delivery of an RTMP refusal.
	refusalTimeout = 3 * timing.Poll
	// closeTimeout bounds the wait for a client that has ended its stream to close the connection.
	closeTimeout = timing.Session / 2
)

// ServeRTMP serves RTMP, or RTMPS if listener yields *tls.Conn. When ctx ends it closes the listener
// and its streams, without saving their tails (see ClosePublishers), and returns nil.
func (s *Service) ServeRTMP(ctx context.Context, listener net.Listener) error {
	return serveListener(ctx, s, listener, listener.Accept, s.serveRTMPConn, func(conn net.Conn) { conn.Close() })
}

func (s *Service) serveRTMPConn(ctx context.Context, transport net.Conn, endHandshake func()) {
	defer transport.Close()
	defer context.AfterFunc(ctx, func() { transport.Close() })()
	protocol := protocolRTMP
	if _, isTLS := transport.(*tls.Conn); isTLS {
		protocol = protocolRTMPS
	}
	// A deadline can fail to be set only on a closed connection, which the next read reports.
	_ = transport.SetDeadline(time.Now().Add(handshakeTimeout))
	conn, err := rtmp.Accept(transport)
	if err != nil {
		s.options.Logger.Debug("RTMP handshake failed", "address", transport.RemoteAddr(), "error", err)
		return
	}
	request, err := s.authenticateStream(ctx, protocol, conn.StreamName, conn.App, conn.URL)
	interrupt := func() { _ = transport.SetDeadline(time.Now()) }
	switch {
	case err != nil:
	case request.options.IsBandwidthTest:
		_ = transport.SetDeadline(time.Time{})
		err = s.runBandwidthTest(ctx, request, func(writer io.Writer) error {
			if err := conn.Start(); err != nil {
				return err
			}
			return conn.CopyMedia(writer)
		}, interrupt)
	default:
		var session *session
		if session, err = s.openStreamSession(ctx, request); err != nil {
			break
		}
		endHandshake()
		_ = transport.SetDeadline(time.Time{})
		err = session.run(func(writer media.SampleWriter) error {
			if err := conn.Start(); err != nil {
				return err
			}
			socket.BatchReads(transport, &s.readAhead)
			return conn.ReadFrames(writer)
		}, interrupt)
	}
	if err == nil { // The command that ends the stream need not be the client's last.
		_ = transport.SetDeadline(time.Now().Add(closeTimeout))
		discardInput(transport)
		return
	}
	_ = transport.SetDeadline(time.Now().Add(refusalTimeout))
	if conn.Refuse(err) == nil {
		discardInput(transport)
	}
}

// discardInput reads until an error. Closing a socket with unread data resets the connection, and
// the client would lose the refusal or fail in its last writes.
func discardInput(transport net.Conn) { _, _ = io.Copy(io.Discard, transport) }
