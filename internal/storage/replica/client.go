package replica

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"net/http"
	"net/http/httptrace"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pocket-arena/sparecast/internal/cluster"
	"github.com/pocket-arena/sparecast/internal/platform/buffer"
	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
	"github.com/pocket-arena/sparecast/internal/platform/notify"
	"github.com/pocket-arena/sparecast/internal/platform/priority"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
	"github.com/pocket-arena/sparecast/internal/storage/object"
	"github.com/pocket-arena/sparecast/internal/storage/store"
)

const (
	// maxStreamCalls bounds the memory that a paused peer holds. Half of it is reserved for the highest level.
	maxStreamCalls = 16384
	// redialDelay is how long calls fail with a stream's last error before it is connected again.
	redialDelay = timing.Poll
)

var (
	errStreamBusy = errors.New("stream has too many outstanding calls")
	errOverdue    = fmt.Errorf("request has waited for the stream for %v", store.QueueTimeout)
)

// responseHandler receives a reference to the response's payload, if any. It must not block.
type responseHandler func(payload *buffer.Buffer, err error)

// streamClass selects one of a peer's streams. A stream delivers in order, and no priority passes the bytes
// in its socket, which take seconds on a full link. So calls that must not wait for each other have different classes.
type streamClass int

const (
	classWrite  streamClass = iota // Queries and most puts. No acknowledgement waits behind an object.
	classLowest                    // Puts of the lowest rendition, which are small and have less time than sources.
	classRead                      // Gets for viewers and for repair.
	classInput                     // Gets for workers.
	streamClassCount
)

// peerClient calls one process of one server. It connects on demand.
type peerClient struct {
	replica *Replica
	url     string
	ctx     context.Context
	cancel  context.CancelFunc

	mutex   sync.Mutex // Acquired before clientStream.mutex.
	streams [streamClassCount]*clientStream
}

func newPeerClient(r *Replica, server cluster.Server) *peerClient {
	p := &peerClient{replica: r, url: server.PeerURL + streamPath + server.ID.String()}
	p.ctx, p.cancel = context.WithCancel(r.ctx)
	return p
}

// startCall sends request, taking over the reference to its payload, and calls done exactly once.
// cancel withdraws a put or a get from the queue in which it waits, here or at the peer.
func (p *peerClient) startCall(class streamClass, request frame, done responseHandler) (cancel func()) {
	stream := p.getStream(class)
	item, err := stream.enqueueCall(request, done)
	if err != nil {
		request.releasePayload()
		done(nil, err)
	}
	return func() {
		if stream.sender.withdrawFrame(item) {
			stream.failCall(item.Value.callID, context.Canceled)
		} else if item != nil && stream.isPending(item.Value.callID) {
			stream.sender.sendFrame(frame{kind: kindCancel, callID: item.Value.callID})
		}
	}
}

func (p *peerClient) getStream(class streamClass) *clientStream {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	current := &p.streams[class]
	if *current == nil || (*current).isReplaceable() {
		stream := &clientStream{calls: map[uint64]pendingCall{}, receivedAt: math.MinInt64, becameBusy: make(chan struct{}, 1)}
		stream.sender = newSender(func(callID uint64) { stream.failCall(callID, errOverdue) })
		*current = stream
		go func() { stream.failCalls(p.runStream(stream)) }()
	}
	return *current
}

// getReceiveTime returns clientStream.receivedAt of a class on which a call has been started.
func (p *peerClient) getReceiveTime(class streamClass) time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	stream := p.streams[class]
	stream.mutex.Lock()
	defer stream.mutex.Unlock()
	return stream.receivedAt
}

func (p *peerClient) runStream(stream *clientStream) error {
	group, ctx := errgroup.WithContext(p.ctx)
	group.Go(func() error { return stream.watchProgress(ctx) })
	group.Go(func() error {
		conn, err := p.dial(ctx)
		if err != nil {
			return err
		}
		context.AfterFunc(ctx, func() { conn.Close() })
		group.Go(func() error { return stream.sender.run(ctx, conn) })
		return stream.receiveResponses(newReceiver(conn, p.replica.pool))
	})
	return group.Wait()
}

// dial returns the connection itself instead of the response body, for deadlines and vectored
// writes. The server sends nothing before the first request, so the body has no buffered bytes.
func (p *peerClient) dial(ctx context.Context) (link, error) {
	var conn net.Conn
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(info httptrace.GotConnInfo) { conn = info.Conn }})
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, p.url, nil)
	if err != nil {
		return link{}, err
	}
	request.Header.Set("Connection", "Upgrade")
	request.Header.Set("Upgrade", upgradeProtocol)
	request.Header.Set(versionHeader, fmt.Sprint(frameVersion))
	response, err := p.replica.options.Client.Do(request)
	if err != nil {
		return link{}, err
	}
	if response.StatusCode != http.StatusSwitchingProtocols || conn == nil {
		defer response.Body.Close()
		text, _ := io.ReadAll(io.LimitReader(response.Body, 200))
		return link{}, fmt.Errorf("GET %s: status %d: %s", p.url, response.StatusCode, text)
	}
	return newLink(conn, fromClient), nil
}

type pendingCall struct {
	expected object.Ref // The object that a get asked for.
	done     responseHandler
}

// clientStream is one connection and its outstanding calls.
type clientStream struct {
	sender     *sender
	becameBusy chan struct{}

	mutex      sync.Mutex
	calls      map[uint64]pendingCall
	lastCallID uint64
	progressAt time.Duration // The last response, the first call of a busy period, or the failure.
	receivedAt time.Duration // The last progress of a slow response; see receiver.onProgress.
	failure    error
}

func (s *clientStream) enqueueCall(request frame, done responseHandler) (*priority.Item[frame], error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch {
	case s.failure != nil:
		return nil, s.failure
	case len(s.calls) >= maxStreamCalls, request.level > priority.Highest && len(s.calls) >= maxStreamCalls/2:
		return nil, errStreamBusy
	case len(s.calls) == 0:
		s.progressAt = monotonic.Now()
		notify.Send(s.becameBusy)
	}
	call := pendingCall{done: done}
	if request.kind == kindGet {
		call.expected = request.ref
	}
	s.lastCallID++
	request.callID = s.lastCallID
	s.calls[request.callID] = call
	return s.sender.sendFrame(request), nil
}

func (s *clientStream) isPending(callID uint64) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	_, found := s.calls[callID]
	return found
}

// failCall ends a call whose request was not sent.
func (s *clientStream) failCall(callID uint64, err error) {
	s.mutex.Lock()
	call, found := s.calls[callID]
	delete(s.calls, callID)
	if s.mutex.Unlock(); found {
		call.done(nil, err)
	}
}

func (s *clientStream) receiveResponses(responses *receiver) error {
	responses.onProgress = func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.receivedAt = monotonic.Now()
	}
	var response frame
	for {
		callErr, err := responses.receiveFrame(&response)
		if err != nil {
			return err
		}
		s.mutex.Lock()
		call, found := s.calls[response.callID]
		delete(s.calls, response.callID)
		s.progressAt = monotonic.Now()
		s.mutex.Unlock()
		switch {
		case !found:
			response.releasePayload()
			return fmt.Errorf("response has unknown call ID %d", response.callID)
		case callErr != nil:
		case response.kind == kindNotFound:
			callErr = ErrNotFound
		case response.kind == kindFailure && response.payload != nil:
			callErr = fmt.Errorf("%.300s", response.payload.Bytes())
		case response.kind != kindSuccess || response.ref != call.expected || response.payloadSize < call.expected.Size:
			callErr = fmt.Errorf("response of kind %d does not match call %d", response.kind, response.callID)
		}
		if callErr != nil {
			response.releasePayload()
			response.payload = nil
		}
		call.done(response.payload, callErr)
	}
}

// watchProgress fails a stream whose calls get no response and whose transfers do not advance, so that
// it is replaced instead of waiting for TCP's retransmission backoff.
func (s *clientStream) watchProgress(ctx context.Context) error {
	var isStalled bool
	repeatWhileBusy(ctx, s.becameBusy, streamTimeout/2, func() (isBusy, isDone bool) {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		isStalled = len(s.calls) > 0 && monotonic.Now() > max(s.progressAt, s.receivedAt, time.Duration(s.sender.deliveredAt.Load()))+streamTimeout
		return len(s.calls) > 0, isStalled
	})
	if isStalled {
		return fmt.Errorf("no response for %v", streamTimeout)
	}
	return ctx.Err()
}

func (s *clientStream) failCalls(err error) {
	s.mutex.Lock()
	calls := s.calls
	s.calls, s.failure, s.progressAt = nil, err, monotonic.Now()
	s.mutex.Unlock()
	s.sender.close()
	for _, call := range calls {
		call.done(nil, err)
	}
}

func (s *clientStream) isReplaceable() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.failure != nil && monotonic.Now() > s.progressAt+redialDelay
}
