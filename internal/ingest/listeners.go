package ingest

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"runtime/debug"
	"sync"
	"time"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
	"github.com/pocket-arena/sparecast/internal/protocols/streamid"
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

// streamRequest is an authenticated request to publish a continuous stream.
type streamRequest struct {
	publisher publisher
	options   streamid.Options
	protocol  string
}

// authenticateStream finds the channel whose stream key is in fields (see streamid.Parse). It records a refusal.
func (s *Service) authenticateStream(ctx context.Context, protocol string, fields ...string) (streamRequest, error) {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	id, parseErr := streamid.Parse(fields...)
	target, err := s.findChannelByKey(ctx, id.Candidates)
	if err = cmp.Or(err, convertStreamIDError(parseErr)); err != nil {
		s.recordRefusal(target, protocol, err)
	}
	return streamRequest{publisher: publisher{channel: target}, options: id.Options, protocol: protocol}, err
}

// findChannelByKey lets the first candidate that the registry knows decide, also if its channel is disabled.
func (s *Service) findChannelByKey(ctx context.Context, candidates []string) (channel.Channel, error) {
	for _, streamKey := range candidates {
		if found, err := s.options.Registry.FindChannelByKey(ctx, streamKey); !errors.Is(err, channel.ErrInvalidKey) {
			return found, err
		}
	}
	return channel.Channel{}, channel.ErrInvalidKey
}

func convertStreamIDError(err error) error {
	if errors.Is(err, streamid.ErrPlayback) {
		return &statusError{http.StatusMethodNotAllowed, err}
	}
	return newInputError(err)
}

// openStreamSession is openSession for RTMP and SRT. It records a refusal.
func (s *Service) openStreamSession(ctx context.Context, request streamRequest) (*session, error) {
	opened, err := s.openSession(ctx, request.publisher, request.protocol, request.options.IsTakeover)
	if err != nil {
		s.recordRefusal(request.publisher.channel, request.protocol, err)
	}
	return opened, err
}
