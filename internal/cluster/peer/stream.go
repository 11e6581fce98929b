package peer

import (
	"bytes"
	"context"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/coder/websocket"

	"github.com/pocket-arena/sparecast/internal/platform/notify"
	"github.com/pocket-arena/sparecast/internal/protocols/wire"
)

// A call stream is a WebSocket whose messages are lists of frames. It carries the calls that are made
// per segment and per playlist reload. One commit ends hundreds of them, and their responses share a
// write; with HTTP/2 each cost several, plus a scan of all open streams (journal/server-cpu.md).
const (
	streamVersion       = 1
	maxFramesPerMessage = 256
	// minWriteInterval lets the calls of a busy stream share messages. The first call on an idle stream does not wait.
	minWriteInterval = 4 * time.Millisecond
	// streamTimeout is how long a stream may be silent or unwritable.
	streamTimeout = 3 * pingInterval
)

type frameKind uint8

const (
	kindRequest frameKind = iota + 1
	kindCancel
	kindResponse
	kindFailure // The body is the error's text.
	kindPing    // The server returns it.
)

type frame struct {
	kind      frameKind
	callID    uint64
	procedure string
	body      []byte
}

type frameList []frame

func (l *frameList) CodeFields(c *wire.Codec) {
	wire.Slice(c, (*[]frame)(l), func(f *frame, c *wire.Codec) {
		wire.Int(c, &f.kind)
		wire.Int(c, &f.callID)
		wire.Bytes(c, &f.procedure)
		wire.Bytes(c, &f.body)
	})
}

// stream queues frames without blocking. The limit on outstanding calls and streamTimeout bound its queue.
type stream struct {
	ready chan struct{}

	mutex sync.Mutex
	queue []frame
}

func newStream() *stream { return &stream{ready: make(chan struct{}, 1)} }

func (s *stream) sendFrame(f frame) {
	s.mutex.Lock()
	s.queue = append(s.queue, f)
	s.mutex.Unlock()
	notify.Send(s.ready)
}

// run passes the received frames to handle until ctx ends or conn fails, and then closes conn.
func (s *stream) run(ctx context.Context, conn *websocket.Conn, handle func(frame)) error {
	ctx, cancel := context.WithCancelCause(ctx)
	context.AfterFunc(ctx, func() { _ = conn.CloseNow() })
	go func() { cancel(s.writeFrames(ctx, conn)) }()
	cancel(readFrames(conn, handle))
	return context.Cause(ctx)
}

func (s *stream) writeFrames(ctx context.Context, conn *websocket.Conn) error {
	var frames frameList
	var message []byte
	for writtenAt := (time.Time{}); ; writtenAt = time.Now() {
		select {
		case <-s.ready:
		case <-ctx.Done():
			return ctx.Err()
		}
		time.Sleep(minWriteInterval - time.Since(writtenAt))
		runtime.Gosched() // The goroutines that woke together with the first sender add their frames.
		s.mutex.Lock()
		frames, s.queue = s.queue, frames[:0]
		s.mutex.Unlock()
		for chunk := range slices.Chunk(frames, maxFramesPerMessage) {
			message = wire.Append(message[:0], streamVersion, &chunk)
			timeout := time.AfterFunc(streamTimeout, func() { _ = conn.CloseNow() })
			err := conn.Write(context.Background(), websocket.MessageBinary, message)
			if timeout.Stop(); err != nil {
				return err
			}
		}
		clear(frames)
	}
}

func readFrames(conn *websocket.Conn, handle func(frame)) error {
	conn.SetReadLimit(maxMessageSize)
	for message := new(bytes.Buffer); ; message.Reset() {
		var frames frameList
		_, reader, err := conn.Reader(context.Background())
		if err == nil {
			_, err = message.ReadFrom(reader)
		}
		if err == nil {
			err = wire.Decode(message.Bytes(), streamVersion, &frames)
		}
		if err != nil {
			return err
		}
		for _, f := range frames {
			handle(f)
		}
	}
}
