package mpegts

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"github.com/pocket-arena/sparecast/internal/codec/h264"
	"github.com/pocket-arena/sparecast/internal/media"
)

const (
	pesFixedHeaderSize = 9
	pesLengthOffset    = 6 // PES_packet_length counts the bytes from this offset on.
	timestampSize      = 5
	ptsFlag, dtsFlag   = 0x80, 0x40
)

// pesHeader holds the timestamps of a PES packet. They belong to the first frame that starts in it.
type pesHeader struct {
	pts, dts      int64
	hasTimestamps bool
}

// pesReader separates the PES packets of one PID into headers and payload.
type pesReader struct {
	header      pesHeader
	partial     []byte // The start of a header that continues in the next transport packet.
	isOpen      bool   // The current packet has a valid header.
	hasStarted  bool   // Some packet had one.
	hasLength   bool
	missingSize int // Bytes that the current packet has declared but not delivered.
}

// readPayload returns the elementary stream bytes of a transport packet, and whether they are the
// first after a new header. A damaged header discards its packet, and is an error only as the first.
func (r *pesReader) readPayload(payload []byte, isStart bool) (data []byte, followsHeader bool, err error) {
	if followsHeader = isStart || len(r.partial) > 0; followsHeader {
		if !isStart {
			payload = append(r.partial, payload...)
		}
		if len(payload) < pesFixedHeaderSize || bytes.HasPrefix(payload, h264.ShortStartCode) && len(payload) < pesFixedHeaderSize+int(payload[8]) {
			r.partial = bytes.Clone(payload)
			return nil, false, nil
		}
		r.partial, r.isOpen = nil, bytes.HasPrefix(payload, h264.ShortStartCode)
		if r.isOpen {
			payload, r.hasStarted = r.readHeader(payload), true
		} else if !r.hasStarted {
			return nil, false, fmt.Errorf("invalid or scrambled PES header %.9x", payload)
		}
	}
	if !r.isOpen {
		return nil, false, nil
	}
	r.missingSize -= len(payload)
	return payload, followsHeader, nil
}

// readHeader returns the bytes after the header.
func (r *pesReader) readHeader(payload []byte) []byte {
	flags, fields := payload[7], payload[pesFixedHeaderSize:pesFixedHeaderSize+int(payload[8])]
	if r.header.hasTimestamps = flags&ptsFlag != 0 && len(fields) >= timestampSize; r.header.hasTimestamps {
		r.header.pts = parseTimestamp(fields)
		r.header.dts = r.header.pts
		if flags&dtsFlag != 0 && len(fields) >= 2*timestampSize {
			r.header.dts = parseTimestamp(fields[timestampSize:])
		}
	}
	headerSize, length := pesFixedHeaderSize+len(fields), int(binary.BigEndian.Uint16(payload[4:]))
	r.hasLength, r.missingSize = length > 0, length+pesLengthOffset-headerSize
	return payload[headerSize:]
}

// isComplete reports whether the current packet has delivered the length that it declared.
func (r *pesReader) isComplete() bool { return r.hasLength && r.missingSize <= 0 }

// checkEnd fails if the stream has ended inside a packet.
func (r *pesReader) checkEnd() error {
	if len(r.partial) > 0 {
		return fmt.Errorf("%w: the last PES header has only %d bytes", ErrTruncated, len(r.partial))
	}
	if r.isOpen && r.missingSize > 0 {
		return fmt.Errorf("%w: the last PES packet lacks %d bytes", ErrTruncated, r.missingSize)
	}
	return nil
}

func parseTimestamp(field []byte) int64 {
	return int64(field[0]>>1&7)<<30 | int64(binary.BigEndian.Uint16(field[1:])>>1)<<15 | int64(binary.BigEndian.Uint16(field[3:])>>1)
}

func appendTimestamp(buffer []byte, prefix byte, ticks int64) []byte {
	return append(buffer, prefix<<4|byte(ticks>>29)&0x0e|1, byte(ticks>>22), byte(ticks>>14)|1, byte(ticks>>7), byte(ticks<<1)|1)
}

func getPESHeaderSize(frame *media.Sample) int {
	if frame.PTS == frame.DTS {
		return pesFixedHeaderSize + timestampSize
	}
	return pesFixedHeaderSize + 2*timestampSize
}

// appendPESHeader declares the length only if it fits in 16 bits, which audio always does.
func appendPESHeader(buffer []byte, streamID byte, frame *media.Sample, payloadSize int) []byte {
	const markerAndAlignmentFlags = 0x84
	length := getPESHeaderSize(frame) - pesLengthOffset + payloadSize
	if length > 0xffff {
		length = 0
	}
	buffer = append(buffer, 0, 0, 1, streamID, byte(length>>8), byte(length), markerAndAlignmentFlags)
	if frame.PTS == frame.DTS {
		return appendTimestamp(append(buffer, ptsFlag, timestampSize), 2, frame.PTS)
	}
	buffer = appendTimestamp(append(buffer, ptsFlag|dtsFlag, 2*timestampSize), 3, frame.PTS)
	return appendTimestamp(buffer, 1, frame.DTS)
}
