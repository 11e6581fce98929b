package ingest

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"runtime/debug"
	"sync"
	"time"

	"github.com/pocket-arena/sparecast/internal/platform/timing"
)

const (
	// handshakeTimeout bounds the time from a connection to its authenticated publish request.
	handshakeTimeout = timing.Session
	acceptRetryDelay = timing.Poll
)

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
				defer s.recoverPanic(new(error))
				serve(ctx, conn, endHandshake)
			})
		default:
			reject(conn)
		}
	}
}

// recoverPanic, when deferred, confines a panic on a publisher's input to that publisher, as net/http does for a request.
func (s *Service) recoverPanic(err *error) {
	if value := recover(); value != nil {
		s.options.Logger.Error("panic while reading from a publisher", "value", value, "stack", string(debug.Stack()))
		*err = newStatusError(http.StatusInternalServerError, "internal error while reading the stream: %v", value)
	}
}

// openSessionByKey is openSession for the protocols that name no channel. It records a refusal.
func (s *Service) openSessionByKey(ctx context.Context, protocol, streamKey string) (*session, error) {
	lookupContext, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	var opened *session
	arrivalRevision := s.options.GetArrivalRevision()
	target, err := s.options.Registry.FindChannelByKey(lookupContext, streamKey)
	if err == nil {
		opened, err = s.openSession(ctx, publisher{channel: target, streamKey: streamKey, arrivalRevision: arrivalRevision}, protocol)
	}
	if err != nil {
		s.recordRefusal(target, protocol, err)
	}
	return opened, err
}
