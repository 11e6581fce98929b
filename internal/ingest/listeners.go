package ingest

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/pocket-arena/sparecast/internal/mpegts"
	"github.com/pocket-arena/sparecast/internal/rtmp"
	"github.com/pocket-arena/sparecast/internal/socket"
	"github.com/pocket-arena/sparecast/internal/srt"
)

const (
	// handshakeTimeout bounds the time from a connection to its authenticated publish request.
	handshakeTimeout = 10 * time.Second
	// refusalTimeout bounds the delivery of an RTMP refusal.
	refusalTimeout   = 300 * time.Millisecond
	acceptRetryDelay = 100 * time.Millisecond
)

// ServeRTMP serves RTMP, or RTMPS if listener yields *tls.Conn. When ctx ends it closes the listener
// and its streams, without saving their tails (see ClosePublishers), and returns nil.
func (s *Service) ServeRTMP(ctx context.Context, listener net.Listener) error {
	return serveListener(ctx, s, listener, listener.Accept, s.serveRTMPConn, func(conn net.Conn) { conn.Close() })
}

// ServeSRT is ServeRTMP for SRT.
func (s *Service) ServeSRT(ctx context.Context, listener *srt.Listener) error {
	return serveListener(ctx, s, listener, listener.Accept, s.serveSRTRequest, func(request *srt.Request) { request.Reject(http.StatusServiceUnavailable) })
}

// serveListener runs serve for each connection that gets a handshake slot, and reject for the others.
// serve may call endHandshake to free the slot before it returns.
func serveListener[Conn any](
	ctx context.Context, s *Service, listener io.Closer, accept func() (Conn, error),
	serve func(ctx context.Context, conn Conn, endHandshake func()), reject func(Conn),
) error {
	var group sync.WaitGroup
	defer group.Wait()
	defer context.AfterFunc(ctx, func() { listener.Close() })()
	for {
		conn, err := accept()
		switch {
		case err != nil && ctx.Err() != nil:
			return nil
		case errors.Is(err, net.ErrClosed):
			return err
		case err != nil: // Such as a lack of file descriptors.
			s.options.Logger.Warn("accept failed", "error", err)
			time.Sleep(acceptRetryDelay)
			continue
		}
		select {
		case s.handshakeSlots <- struct{}{}:
			endHandshake := sync.OnceFunc(func() { <-s.handshakeSlots })
			group.Go(func() {
				defer endHandshake()
				serve(ctx, conn, endHandshake)
			})
		default:
			reject(conn)
		}
	}
}

// openSessionByKey is openSession for the protocols that name no channel. It records a refusal.
func (s *Service) openSessionByKey(ctx context.Context, protocol, streamKey string) (*session, error) {
	lookupContext, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	var opened *session
	target, err := s.options.Registry.FindChannelByKey(lookupContext, streamKey)
	if err == nil {
		opened, err = s.openSession(ctx, target, protocol, streamKey)
	}
	if err != nil {
		s.recordRefusal(target, protocol, err)
	}
	return opened, err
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
	session, err := s.openSessionByKey(ctx, protocol, conn.StreamKey)
	if err == nil {
		endHandshake()
		_ = transport.SetDeadline(time.Time{})
		err = session.run(
			func(writer mpegts.FrameWriter) error {
				if err := conn.Start(); err != nil {
					return err
				}
				socket.BatchReads(transport)
				return conn.ReadFrames(writer)
			},
			func() { _ = transport.SetDeadline(time.Now()) },
		)
	}
	if err != nil {
		_ = transport.SetDeadline(time.Now().Add(refusalTimeout))
		if conn.Refuse(err) == nil {
			discardInput(transport)
		}
	}
}

// discardInput reads until an error. Closing a socket with unread data resets the connection, and
// the client would lose the refusal.
func discardInput(transport net.Conn) { _, _ = io.Copy(io.Discard, transport) }

func (s *Service) serveSRTRequest(ctx context.Context, request *srt.Request, endHandshake func()) {
	session, err := s.openSessionByKey(ctx, protocolSRT, request.StreamKey)
	if err != nil {
		request.Reject(getHTTPStatus(err))
		return
	}
	endHandshake()
	conn, err := request.Accept()
	if err != nil {
		s.closeSession(session)
		s.recordRefusal(session.channel, protocolSRT, err)
		return
	}
	// SRT cannot carry a reason after the handshake; the session has recorded it.
	_ = session.run(func(writer mpegts.FrameWriter) error { return readTransportStream(conn, writer) }, func() { conn.Close() })
}
