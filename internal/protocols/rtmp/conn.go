// Package rtmp is the server side of an RTMP publishing connection. It sets no deadlines: the caller
// interrupts it by closing or timing out the transport. Its errors never contain the stream key.
package rtmp

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/pocket-arena/sparecast/internal/media"

	"github.com/bluenviron/gortmplib/pkg/amf0"
	"github.com/bluenviron/gortmplib/pkg/handshake"

	"github.com/pocket-arena/sparecast/internal/protocols/mpegts"
)

const (
	// maxCommandSize bounds an AMF message, and everything that is buffered before authentication.
	maxCommandSize = 64 << 10
	// maxAMFDepth bounds the stack of the AMF0 decoder, which recurses into each object and array.
	maxAMFDepth = 256
	// maxSetupMessageCount bounds the messages before the publish command.
	maxSetupMessageCount = 64
	readBufferSize       = 128 << 10
	windowSize           = 2_500_000

	controlChunkStreamID, commandChunkStreamID = 2, 3
	publishStreamID                            = 1
)

// Conn is a connection whose client has asked to publish.
type Conn struct {
	// StreamName is that of the publish command. App and URL are the app and tcUrl of the connect command.
	// Any of them may hold the stream key.
	StreamName, App, URL string

	writer io.Writer
	chunks chunkReader
	// ackWindow is the number of bytes after which the client expects an acknowledgement; 0 for never.
	ackWindow, ackedCount uint32
}

type command struct {
	name          string
	transactionID float64
	arguments     amf0.Data // The command object comes first.
}

// Accept performs the handshake and answers commands until the client asks to publish. Call Start
// or Refuse next.
func Accept(transport io.ReadWriter) (*Conn, error) {
	encryptionKey, _, err := handshake.DoServer(transport, false)
	if err != nil {
		return nil, fmt.Errorf("RTMP handshake: %w", err)
	}
	if encryptionKey != nil {
		return nil, errors.New("RTMPE is not supported; use RTMPS")
	}
	c := newConn(transport)
	if err := c.awaitPublish(); err != nil {
		return nil, err
	}
	return c, nil
}

func newConn(transport io.ReadWriter) *Conn {
	return &Conn{writer: transport, chunks: chunkReader{
		reader: bufio.NewReader(transport), chunkSize: defaultChunkSize,
		streams: map[uint32]*chunkStream{}, maxBufferedSize: maxCommandSize,
	}}
}

func (c *Conn) awaitPublish() error {
	for range maxSetupMessageCount {
		m, err := c.readMessage()
		if err != nil {
			return err
		}
		request, err := parseCommand(m)
		if err != nil {
			return err
		}
		switch request.name {
		case "connect":
			err = c.acceptConnect(request)
		case "releaseStream":
			err = c.writeResult(request)
		case "FCPublish": // Some hardware encoders wait for onFCPublish. The stream name is omitted, because they log it.
			err = errors.Join(c.writeCommand(0, "onFCPublish", float64(0), nil, newStatus("status", "NetStream.Publish.Start", "ready")), c.writeResult(request))
		case "createStream":
			err = c.writeCommand(0, "_result", request.transactionID, nil, float64(publishStreamID))
		case "play":
			const description = "playback over RTMP is not supported; use HLS"
			return errors.Join(errors.New(description), c.writeStatus("error", "NetStream.Play.Failed", description))
		case "publish":
			if len(request.arguments) < 2 {
				return errors.New("RTMP publish command has no stream name")
			}
			c.StreamName, _ = request.arguments[1].(string)
			return nil
		}
		if err != nil {
			return err
		}
	}
	return fmt.Errorf("no RTMP publish command in the first %d messages", maxSetupMessageCount)
}

func (c *Conn) acceptConnect(request command) error {
	const dynamicLimit = 2
	if len(request.arguments) > 0 {
		properties := getProperties(request.arguments[0])
		c.App, _ = properties.GetString("app")
		c.URL, _ = properties.GetString("tcUrl")
	}
	window := binary.BigEndian.AppendUint32(nil, windowSize)
	return errors.Join(
		c.writeControl(typeWindowAckSize, window),
		c.writeControl(typeSetPeerBandwidth, append(window, dynamicLimit)),
		c.writeCommand(0, "_result", request.transactionID,
			amf0.Object{{Key: "fmsVer", Value: "FMS/3,0,1,123"}, {Key: "capabilities", Value: float64(31)}},
			append(newStatus("status", "NetConnection.Connect.Success", "connected"), amf0.ObjectEntry{Key: "objectEncoding", Value: float64(0)})),
	)
}

// Start tells the client to send media.
func (c *Conn) Start() error {
	c.chunks.maxBufferedSize = 2 * mpegts.MaxFrameSize
	// Reads of this size bypass the small buffer underneath once that has drained.
	c.chunks.reader = bufio.NewReaderSize(c.chunks.reader, readBufferSize)
	const streamBegin = 0
	return errors.Join(
		c.writeControl(typeUserControl, binary.BigEndian.AppendUint32([]byte{0, streamBegin}, publishStreamID)),
		c.writeStatus("status", "NetStream.Publish.Start", "publishing"),
	)
}

// Refuse tells the client why it is about to be disconnected. FFmpeg prints the reason.
func (c *Conn) Refuse(reason error) error {
	return c.writeStatus("error", "NetStream.Publish.Rejected", reason.Error())
}

// ReadFrames passes the media to writer. It returns nil only if the client ended the stream with a
// command; a closed connection is an error.
func (c *Conn) ReadFrames(writer media.SampleWriter) error {
	tags := tagReader{writer: writer}
	err := c.readMedia(func(m message) error {
		if m.messageType == typeAggregate {
			return tags.readAggregate(m)
		}
		return tags.readTag(m)
	})
	if err != nil {
		return err
	}
	return tags.writeEarlyAudio()
}

// CopyMedia is ReadFrames for a caller that needs no frames. It writes the body of each media message unparsed.
func (c *Conn) CopyMedia(writer io.Writer) error {
	return c.readMedia(func(m message) error {
		_, err := writer.Write(m.body)
		return err
	})
}

func (c *Conn) readMedia(handle func(message) error) error {
	for {
		m, err := c.readMessage()
		if err != nil {
			return err
		}
		switch m.messageType {
		case typeVideo, typeAudio, typeDataAMF0, typeAggregate:
			err = handle(m)
		default:
			var request command
			request, err = parseCommand(m)
			if request.name == "FCUnpublish" || request.name == "deleteStream" || request.name == "closeStream" {
				return nil
			}
		}
		if err != nil {
			return err
		}
	}
}

// readMessage returns the next message after acknowledging it or answering a ping. It ignores write
// errors, because a client that has sent everything may close before its last bytes are read.
func (c *Conn) readMessage() (message, error) {
	const pingRequest, pingResponse = 6, 7
	m, err := c.chunks.readMessage()
	if err != nil {
		return message{}, fmt.Errorf("read RTMP message: %w", err)
	}
	if m.messageType == typeWindowAckSize {
		c.ackWindow, err = parseControlValue(m)
	} else if m.messageType == typeUserControl && len(m.body) == 6 && m.body[1] == pingRequest {
		_ = c.writeControl(typeUserControl, append([]byte{0, pingResponse}, m.body[2:]...))
	}
	if c.ackWindow > 0 && c.chunks.byteCount-c.ackedCount >= c.ackWindow {
		c.ackedCount = c.chunks.byteCount
		_ = c.writeControl(typeAcknowledgement, binary.BigEndian.AppendUint32(nil, c.ackedCount))
	}
	return m, err
}

// parseCommand returns the zero command for a message of another type.
func parseCommand(m message) (command, error) {
	body := m.body
	if m.messageType == typeCommandAMF3 && len(body) > 0 {
		body = body[1:] // A format selector, then AMF0 values.
	} else if m.messageType != typeCommandAMF0 {
		return command{}, nil
	}
	values := parseValues(body)
	if len(values) < 2 {
		return command{}, fmt.Errorf("RTMP command of %d bytes is not valid AMF0", len(body))
	}
	name, _ := values[0].(string)
	transactionID, _ := values[1].(float64)
	return command{name, transactionID, values[2:]}, nil
}

// parseValues returns nil for an oversized or invalid AMF0 body, and for one that may be nested too deeply.
func parseValues(body []byte) amf0.Data {
	const objectMarker, ecmaArrayMarker, strictArrayMarker = 3, 8, 10
	markerCount := bytes.Count(body, []byte{objectMarker}) + bytes.Count(body, []byte{ecmaArrayMarker}) + bytes.Count(body, []byte{strictArrayMarker})
	if len(body) > maxCommandSize || markerCount > maxAMFDepth {
		return nil
	}
	values, err := amf0.Unmarshal(body)
	if err != nil {
		return nil
	}
	return values
}

// getProperties returns the entries of an object or ECMA array, and none for another value.
func getProperties(value any) amf0.Object {
	if array, isArray := value.(amf0.ECMAArray); isArray {
		return amf0.Object(array)
	}
	properties, _ := value.(amf0.Object)
	return properties
}

// writeResult answers a command without a value, unless its transaction ID is 0, which asks for no answer.
func (c *Conn) writeResult(request command) error {
	if request.transactionID == 0 {
		return nil
	}
	return c.writeCommand(0, "_result", request.transactionID, nil, nil)
}

func newStatus(level, code, description string) amf0.Object {
	return amf0.Object{{Key: "level", Value: level}, {Key: "code", Value: code}, {Key: "description", Value: description}}
}

func (c *Conn) writeStatus(level, code, description string) error {
	return c.writeCommand(publishStreamID, "onStatus", float64(0), nil, newStatus(level, code, description))
}

func (c *Conn) writeCommand(streamID uint32, values ...any) error {
	body, err := amf0.Data(values).Marshal()
	if err != nil {
		return fmt.Errorf("encode RTMP command %v: %w", values[0], err)
	}
	_, err = c.writer.Write(encodeChunks(commandChunkStreamID, message{messageType: typeCommandAMF0, streamID: streamID, body: body}))
	return err
}

func (c *Conn) writeControl(messageType byte, body []byte) error {
	_, err := c.writer.Write(encodeChunks(controlChunkStreamID, message{messageType: messageType, body: body}))
	return err
}
