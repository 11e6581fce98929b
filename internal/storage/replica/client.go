package replica

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pocket-arena/sparecast/internal/platform/buffer"
	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
	"github.com/pocket-arena/sparecast/internal/storage/object"
)

const (
	// Each peer has one stream for small objects, which must not wait behind large ones, and
	// bulkStreamCount for the others, which can then use several cores.
	bulkStreamCount = 3
	bulkObjectSize  = 64 << 10
	// A stream refuses calls past these limits, which bound the memory that a paused peer holds.
	maxStreamQueueBytes = 32 << 20
	maxStreamCalls      = 16384
	// redialDelay is how long calls fail with a stream's last error before it is connected again.
	redialDelay = 100 * time.Millisecond
)

var errStreamBusy = errors.New("stream has too many outstanding calls")

// responseHandler receives a reference to the response's payload, if any. It must not block.
type responseHandler func(payload *buffer.Buffer, err error)

// peerClient calls one process of one server. It connects on demand.
type peerClient struct {
	replica *Replica
	url     string
	ctx     context.Context
	cancel  context.CancelFunc

	mutex   sync.Mutex // Acquired before clientStream.mutex.
	streams [1 + bulkStreamCount]*clientStream
}

// startCall sends request, taking over the reference to its payload, and calls done exactly once.
func (p *peerClient) startCall(request frame, done responseHandler) {
	if err := p.selectStream(request).enqueueCall(request, done); err != nil {
		request.releasePayload()
		done(nil, err)
	}
}

func (p *peerClient) selectStream(request frame) *clientStream {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if request.kind != kindQuery && request.ref.Size < bulkObjectSize {
		return p.getStream(0)
	}
	// Gets and puts start at opposite ends, so that acknowledgements rarely wait behind objects.
	if request.kind == kindGet {
		return p.getStream(bulkStreamCount - int(request.ref.Nonce%(bulkStreamCount-1)))
	}
	best := p.getStream(1)
	for index := 2; index <= bulkStreamCount && best.sender.getQueuedBytes() > 0; index++ {
		if stream := p.getStream(index); stream.sender.getQueuedBytes() < best.sender.getQueuedBytes() {
			best = stream
		}
	}
	return best
}

func (p *peerClient) getStream(index int) *clientStream {
	if stream := p.streams[index]; stream == nil || stream.isReplaceable() {
		stream = &clientStream{sender: newSender(), calls: map[uint64]pendingCall{}}
		p.streams[index] = stream
		go func() { stream.failCalls(p.runStream(stream)) }()
	}
	return p.streams[index]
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
func (p *peerClient) dial(ctx context.Context) (conn net.Conn, err error) {
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(info httptrace.GotConnInfo) { conn = info.Conn }})
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, p.url, nil)
	if err != nil {
		return nil, err
	}
	request.Header.Set("Connection", "Upgrade")
	request.Header.Set("Upgrade", upgradeProtocol)
	response, err := p.replica.options.Client.Do(request)
	if err != nil {
		return nil, err
	}
	if response.StatusCode != http.StatusSwitchingProtocols || conn == nil {
		defer response.Body.Close()
		text, _ := io.ReadAll(io.LimitReader(response.Body, 200))
		return nil, fmt.Errorf("GET %s: status %d: %s", p.url, response.StatusCode, text)
	}
	return conn, nil
}

type pendingCall struct {
	expected object.Ref // The object that a get asked for.
	done     responseHandler
}

// clientStream is one connection and its outstanding calls.
type clientStream struct {
	sender *sender

	mutex      sync.Mutex
	calls      map[uint64]pendingCall
	lastCallID uint64
	progressAt time.Duration // The last response, the first call of a busy period, or the failure.
	failure    error
}

func (s *clientStream) enqueueCall(request frame, done responseHandler) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch {
	case s.failure != nil:
		return s.failure
	case len(s.calls) >= maxStreamCalls || s.sender.getQueuedBytes() >= maxStreamQueueBytes:
		return errStreamBusy
	case len(s.calls) == 0:
		s.progressAt = monotonic.Now()
	}
	call := pendingCall{done: done}
	if request.kind == kindGet {
		call.expected = request.ref
	}
	s.lastCallID++
	request.callID = s.lastCallID
	s.calls[request.callID] = call
	s.sender.sendFrame(request)
	return nil
}

func (s *clientStream) receiveResponses(responses *receiver) error {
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

// watchProgress fails a stream whose calls get no response, so that it is replaced instead of
// waiting for TCP's retransmission backoff.
func (s *clientStream) watchProgress(ctx context.Context) error {
	ticker := time.NewTicker(streamTimeout / 5)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-ticker.C:
		}
		s.mutex.Lock()
		isStalled := len(s.calls) > 0 && monotonic.Now() > s.progressAt+streamTimeout
		s.mutex.Unlock()
		if isStalled {
			return fmt.Errorf("no response for %v", streamTimeout)
		}
	}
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
