package workerproto

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"

	"github.com/coder/websocket"

	"github.com/pocket-arena/sparecast/internal/protocols/wire"
)

// MaxHeartbeatSize is the size limit, in bytes, of a worker's message while it has no job.Stream.
const MaxHeartbeatSize = 48 << 10

// messageBuffers are shared by all sessions, of which few have a large message at a time.
var messageBuffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// Stream carries the messages of one session. Any goroutines may send while one receives.
// Neither call has a timeout, which would cost a timer per message: Close interrupts both.
type Stream struct {
	connection     *websocket.Conn
	version        byte
	maxReceiveSize atomic.Int64
}

// NewStream wraps an established connection. A message above maxReceiveSize bytes ends the stream.
func NewStream(connection *websocket.Conn, version byte, maxReceiveSize int64) *Stream {
	connection.SetReadLimit(-1) // The library would apply the limit from before the wait for a message.
	s := &Stream{connection: connection, version: version}
	s.SetMaxReceiveSize(maxReceiveSize)
	return s
}

// SetMaxReceiveSize applies to the messages that have not begun to arrive. It is safe for concurrent use.
func (s *Stream) SetMaxReceiveSize(size int64) { s.maxReceiveSize.Store(size) }

// Send writes one message.
func (s *Stream) Send(message wire.Message) error {
	buffer := messageBuffers.Get().(*bytes.Buffer)
	defer messageBuffers.Put(buffer)
	buffer.Reset()
	data := wire.Append(buffer.AvailableBuffer(), s.version, message)
	*buffer = *bytes.NewBuffer(data)
	return s.connection.Write(context.Background(), websocket.MessageBinary, data)
}

// Receive reads one message into message, which must be zero.
func (s *Stream) Receive(message wire.Message) error {
	_, reader, err := s.connection.Reader(context.Background())
	if err != nil {
		return err
	}
	buffer, maxSize := messageBuffers.Get().(*bytes.Buffer), s.maxReceiveSize.Load()
	defer messageBuffers.Put(buffer)
	buffer.Reset()
	if size, err := buffer.ReadFrom(io.LimitReader(reader, maxSize+1)); err != nil {
		return err
	} else if size > maxSize {
		return fmt.Errorf("message exceeds %d bytes", maxSize)
	}
	// The library reports the connection's end as the message's. An empty read ends only if the frame is complete.
	if _, err := reader.Read(nil); !errors.Is(err, io.EOF) {
		return io.ErrUnexpectedEOF
	}
	return wire.Decode(buffer.Bytes(), s.version, message)
}

// Close closes the connection without a closing handshake. It may be called more than once.
func (s *Stream) Close() { _ = s.connection.CloseNow() }

// GetVersion returns the protocol version of the session.
func (s *Stream) GetVersion() byte { return s.version }
