package rtmp

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"
)

// Message types (RTMP specification 1.0, sections 5.4 and 7.1).
const (
	typeSetChunkSize     = 1
	typeAbort            = 2
	typeAcknowledgement  = 3
	typeUserControl      = 4
	typeWindowAckSize    = 5
	typeSetPeerBandwidth = 6
	typeAudio            = 8
	typeVideo            = 9
	typeCommandAMF3      = 17
	typeDataAMF0         = 18
	typeCommandAMF0      = 20
	typeAggregate        = 22
)

const (
	defaultChunkSize    = 128
	extendedTimestamp   = 0xffffff
	maxChunkStreamCount = 32
)

type message struct {
	messageType byte
	streamID    uint32
	timestamp   uint32 // Milliseconds.
	body        []byte
}

// chunkStream holds the header fields that later chunks may omit, and the partly received message.
type chunkStream struct {
	message
	length         int
	timestampField uint32 // The latest absolute timestamp or delta.
	isExtended     bool
	isPartial      bool
}

// chunkReader reassembles messages (section 5.3) into buffers that it reuses.
type chunkReader struct {
	reader    *bufio.Reader
	chunkSize int
	streams   map[uint32]*chunkStream
	// maxBufferedSize bounds the sum, over the chunk streams, of each one's largest message.
	maxBufferedSize, bufferedSize int
	byteCount                     uint32 // Consumed so far, modulo 2^32.
}

// readMessage returns the next message, whose body is valid until the next call.
func (r *chunkReader) readMessage() (message, error) {
	for {
		stream, err := r.readChunkHeader()
		if err != nil {
			return message{}, err
		}
		start := len(stream.body)
		stream.body = stream.body[:min(stream.length, start+r.chunkSize)]
		if _, err := io.ReadFull(r.reader, stream.body[start:]); err != nil {
			return message{}, err
		}
		r.byteCount += uint32(len(stream.body) - start)
		if stream.isPartial = len(stream.body) < stream.length; stream.isPartial {
			continue
		}
		if stream.messageType != typeSetChunkSize && stream.messageType != typeAbort {
			return stream.message, nil
		}
		value, err := parseControlValue(stream.message)
		switch {
		case err != nil:
			return message{}, err
		case stream.messageType == typeSetChunkSize && value == 0:
			return message{}, fmt.Errorf("RTMP chunk size is %d", value)
		case stream.messageType == typeSetChunkSize:
			r.chunkSize = int(min(value, extendedTimestamp)) // No message is longer than 24 bits.
		case r.streams[value] != nil:
			r.streams[value].isPartial = false
		}
	}
}

func parseControlValue(m message) (uint32, error) {
	if len(m.body) < 4 {
		return 0, fmt.Errorf("RTMP control message of type %d has %d bytes, expected 4", m.messageType, len(m.body))
	}
	return binary.BigEndian.Uint32(m.body), nil
}

// readBytes returns count bytes, which are valid until the next read.
func (r *chunkReader) readBytes(count int) ([]byte, error) {
	data, err := r.reader.Peek(count)
	if err != nil {
		return nil, err
	}
	r.byteCount += uint32(count)
	_, err = r.reader.Discard(count)
	return data, err
}

func (r *chunkReader) readBasicHeader() (format byte, stream *chunkStream, err error) {
	data, err := r.readBytes(1)
	if err != nil {
		return 0, nil, err
	}
	format, id := data[0]>>6, uint32(data[0]&0x3f)
	if id < 2 {
		if data, err = r.readBytes(int(id) + 1); err != nil {
			return 0, nil, err
		}
		id = 64 + uint32(data[0])
		if len(data) == 2 {
			id += uint32(data[1]) << 8
		}
	}
	if stream = r.streams[id]; stream != nil {
		return format, stream, nil
	}
	// librtmp may open a chunk stream with format 1, which has every field but the message stream ID.
	if format > 1 {
		return 0, nil, fmt.Errorf("RTMP chunk stream %d starts with header format %d, expected 0", id, format)
	}
	if len(r.streams) == maxChunkStreamCount {
		return 0, nil, fmt.Errorf("RTMP connection has more than %d chunk streams", maxChunkStreamCount)
	}
	r.streams[id] = &chunkStream{}
	return format, r.streams[id], nil
}

// readChunkHeader returns the chunk's stream, whose body has the capacity for the whole message.
func (r *chunkReader) readChunkHeader() (*chunkStream, error) {
	format, stream, err := r.readBasicHeader()
	if err != nil {
		return nil, err
	}
	header, err := r.readBytes([...]int{11, 7, 3, 0}[format])
	if err != nil {
		return nil, err
	}
	if stream.isPartial {
		return stream, r.continueMessage(format, header, stream)
	}
	if format <= 2 {
		stream.timestampField = parseUint24(header)
		stream.isExtended = stream.timestampField == extendedTimestamp
	}
	if format <= 1 {
		stream.length, stream.messageType = int(parseUint24(header[3:])), header[6]
	}
	if format == 0 {
		stream.streamID, stream.timestamp = binary.LittleEndian.Uint32(header[7:]), 0
	}
	if stream.isExtended {
		field, err := r.readBytes(4)
		if err != nil {
			return nil, err
		}
		stream.timestampField = binary.BigEndian.Uint32(field)
	}
	stream.timestamp += stream.timestampField
	if stream.length > cap(stream.body) {
		if r.bufferedSize += stream.length - cap(stream.body); r.bufferedSize > r.maxBufferedSize {
			return nil, fmt.Errorf("RTMP message of %d bytes exceeds the buffer limit of %d bytes", stream.length, r.maxBufferedSize)
		}
		stream.body = make([]byte, stream.length)
	}
	stream.body = stream.body[:0]
	return stream, nil
}

// continueMessage finishes the header of a message's later chunk, which changes no field.
func (r *chunkReader) continueMessage(format byte, header []byte, stream *chunkStream) error {
	if format <= 1 && (int(parseUint24(header[3:])) != stream.length || header[6] != stream.messageType) {
		return fmt.Errorf("RTMP chunk with header format %d interrupts a message after %d of %d bytes", format, len(stream.body), stream.length)
	}
	isExtended := format <= 2 && parseUint24(header) == extendedTimestamp
	if format == 3 && stream.isExtended {
		// FFmpeg repeats the field, as section 5.3.1.3 says. librtmp, and so OBS, omits it.
		field, err := r.reader.Peek(4)
		if err != nil {
			return err
		}
		isExtended = binary.BigEndian.Uint32(field) == stream.timestampField
	}
	if !isExtended {
		return nil
	}
	_, err := r.readBytes(4)
	return err
}

func parseUint24(data []byte) uint32 {
	return uint32(data[0])<<16 | uint32(data[1])<<8 | uint32(data[2])
}

// encodeChunks returns a message with timestamp 0 in chunks of defaultChunkSize.
func encodeChunks(chunkStreamID byte, m message) []byte {
	length := len(m.body)
	buffer := []byte{chunkStreamID, 0, 0, 0, byte(length >> 16), byte(length >> 8), byte(length), m.messageType}
	buffer = binary.LittleEndian.AppendUint32(buffer, m.streamID)
	body := m.body
	for ; len(body) > defaultChunkSize; body = body[defaultChunkSize:] {
		buffer = append(append(buffer, body[:defaultChunkSize]...), 0xc0|chunkStreamID)
	}
	return append(buffer, body...)
}
