package workerproto

import (
	"bytes"
	"context"
	"errors"
	"io"

	"github.com/coder/websocket"

	"github.com/pocket-arena/sparecast/internal/protocols/wire"
)

// Size limits of control messages, in bytes.
const (
	MaxHeartbeatSize = 48 << 10
	MaxUpdateSize    = 1 << 20
)

// Stream carries the messages of one session. One goroutine may send while another receives.
// Neither call has a timeout, which would cost a timer per message: Close interrupts both.
type Stream struct {
	connection    *websocket.Conn
	version       byte
	sendBuffer    []byte
	receiveBuffer bytes.Buffer
}

// NewStream wraps an established connection. A message above maxReceiveSize bytes ends the stream.
func NewStream(connection *websocket.Conn, version byte, maxReceiveSize int64) *Stream {
	connection.SetReadLimit(maxReceiveSize)
	return &Stream{connection: connection, version: version}
}

// Send writes one message.
func (s *Stream) Send(message wire.Message) error {
	s.sendBuffer = wire.Append(s.sendBuffer[:0], s.version, message)
	return s.connection.Write(context.Background(), websocket.MessageBinary, s.sendBuffer)
}

// Receive reads one message into message, which must be zero.
func (s *Stream) Receive(message wire.Message) error {
	_, reader, err := s.connection.Reader(context.Background())
	if err != nil {
		return err
	}
	s.receiveBuffer.Reset()
	if _, err := s.receiveBuffer.ReadFrom(reader); err != nil {
		return err
	}
	// The library reports the connection's end as the message's. An empty read ends only if the frame is complete.
	if _, err := reader.Read(nil); !errors.Is(err, io.EOF) {
		return io.ErrUnexpectedEOF
	}
	return wire.Decode(s.receiveBuffer.Bytes(), s.version, message)
}

// Close closes the connection without a closing handshake. It may be called more than once.
func (s *Stream) Close() { _ = s.connection.CloseNow() }

// GetVersion returns the protocol version of the session.
func (s *Stream) GetVersion() byte { return s.version }
