package peer

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/coder/websocket"
)

// ErrStreamFailed is wrapped by the error of a call whose connection was refused, broken or silent.
var ErrStreamFailed = errors.New("stream failed")

// StreamClient calls Procedures over one stream per URL, which it opens on demand.
type StreamClient struct {
	client *http.Client
	// ReplacesStalledStreams fails a stream long before streamTimeout, if the server accepts a new connection while
	// the old one answers no ping. Set it before the first call.
	ReplacesStalledStreams bool

	mutex   sync.Mutex // Acquired before clientStream.callsMutex.
	streams map[string]*clientStream
}

// NewStreamClient returns a client that connects through client, which must use HTTP/1.1.
func NewStreamClient(client *http.Client) *StreamClient {
	return &StreamClient{client: client, streams: map[string]*clientStream{}}
}

// Call invokes a procedure of the server at url. After an error the outcome is unknown.
func (c *StreamClient) Call(ctx context.Context, url, procedure string, request []byte) ([]byte, error) {
	s, responses := c.getStream(url), make(chan frame, 1)
	s.callsMutex.Lock()
	s.lastCallID++
	callID := s.lastCallID
	s.calls[callID] = responses
	s.callsMutex.Unlock()
	s.sendFrame(frame{kind: kindRequest, callID: callID, procedure: procedure, body: request})

	select {
	case response := <-responses:
		if response.kind != kindResponse {
			return nil, fmt.Errorf("call %s at %s: %.200s", procedure, url, response.body)
		}
		return response.body, nil
	case <-s.ctx.Done():
		// The cause is not wrapped, so that a timeout of the stream is not mistaken for the caller's.
		return nil, fmt.Errorf("call %s at %s: %w: %s", procedure, url, ErrStreamFailed, context.Cause(s.ctx).Error())
	case <-ctx.Done():
		s.takeCall(callID)
		s.sendFrame(frame{kind: kindCancel, callID: callID})
		return nil, ctx.Err()
	}
}

// CloseStream fails the calls to url. The next one needs a new connection.
func (c *StreamClient) CloseStream(url string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if s := c.streams[url]; s != nil {
		s.fail(net.ErrClosed)
	}
}

func (c *StreamClient) getStream(url string) *clientStream {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if s := c.streams[url]; s != nil && s.ctx.Err() == nil {
		return s
	}
	s := &clientStream{stream: newStream(), calls: map[uint64]chan<- frame{}}
	s.ctx, s.fail = context.WithCancelCause(context.Background())
	c.streams[url] = s
	go func() { s.fail(s.watchProgress()) }()
	go func() {
		conn, _, err := websocket.Dial(s.ctx, url, &websocket.DialOptions{HTTPClient: c.client}) //nolint:bodyclose // Dial owns the body.
		if err == nil {
			if c.ReplacesStalledStreams {
				go func() { s.fail(c.watchStall(s, url)) }()
			}
			err = s.run(s.ctx, conn, s.handleFrame)
		}
		s.fail(err)
	}()
	return s
}

type clientStream struct {
	*stream
	ctx         context.Context // Ends when the stream has failed.
	fail        context.CancelCauseFunc
	silentTicks atomic.Int32
	frameCount  atomic.Uint64

	callsMutex sync.Mutex
	calls      map[uint64]chan<- frame
	lastCallID uint64
}

func (s *clientStream) takeCall(callID uint64) chan<- frame {
	s.callsMutex.Lock()
	defer s.callsMutex.Unlock()
	responses := s.calls[callID]
	delete(s.calls, callID)
	return responses
}

func (s *clientStream) handleFrame(f frame) {
	s.silentTicks.Store(0)
	s.frameCount.Add(1)
	if responses := s.takeCall(f.callID); responses != nil {
		responses <- f
	}
}

// watchProgress returns when the server is silent. It counts ticks, so that a pause of this process
// does not look like silence.
func (s *clientStream) watchProgress() error {
	ticker := time.NewTicker(pingInterval)
	defer ticker.Stop()
	for {
		select {
		case <-s.ctx.Done():
			return nil
		case <-ticker.C:
		}
		switch silence := time.Duration(s.silentTicks.Add(1)-1) * pingInterval; {
		case silence >= streamTimeout:
			return fmt.Errorf("no response for %v", streamTimeout)
		case silence > 0:
			s.sendFrame(frame{kind: kindPing})
		}
	}
}
