package peer

import (
	"context"
	"fmt"
	"net/http"
	"sync"

	"github.com/coder/websocket"
)

// Procedures maps names to implementations, and serves call streams. An implementation's error
// reaches the caller as text only. Its context ends if the caller cancels or the stream fails.
type Procedures map[string]func(ctx context.Context, request []byte) (response []byte, err error)

func (p Procedures) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	conn, err := websocket.Accept(w, r, nil)
	if err != nil {
		return // Accept has sent the error response.
	}
	s := &serverStream{stream: newStream(), procedures: p, cancels: map[uint64]context.CancelFunc{}}
	_ = s.run(context.Background(), conn, s.handleFrame) // The caller reports the failure.
	s.callsMutex.Lock()
	defer s.callsMutex.Unlock()
	for _, cancel := range s.cancels {
		cancel()
	}
}

type serverStream struct {
	*stream
	procedures Procedures

	callsMutex sync.Mutex
	cancels    map[uint64]context.CancelFunc // Of the running calls.
}

func (s *serverStream) handleFrame(f frame) {
	s.callsMutex.Lock()
	defer s.callsMutex.Unlock()
	switch perform := s.procedures[f.procedure]; {
	case f.kind == kindPing:
		s.sendFrame(f)
	case f.kind == kindCancel:
		if cancel := s.cancels[f.callID]; cancel != nil {
			cancel()
		}
	case perform == nil:
		s.sendResponse(f.callID, nil, fmt.Errorf("procedure %.64q is unknown", f.procedure))
	case len(s.cancels) >= MaxStreams:
		s.sendResponse(f.callID, nil, fmt.Errorf("stream has its limit of %d running calls", MaxStreams))
	default:
		ctx, cancel := context.WithCancel(context.Background())
		s.cancels[f.callID] = cancel
		go func() {
			defer cancel()
			response, err := perform(ctx, f.body)
			s.sendResponse(f.callID, response, err)
			s.callsMutex.Lock()
			defer s.callsMutex.Unlock()
			delete(s.cancels, f.callID)
		}()
	}
}

func (s *serverStream) sendResponse(callID uint64, response []byte, err error) {
	if err != nil {
		s.sendFrame(frame{kind: kindFailure, callID: callID, body: []byte(err.Error())})
	} else {
		s.sendFrame(frame{kind: kindResponse, callID: callID, body: response})
	}
}
