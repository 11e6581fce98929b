package mpegts

import (
	"bytes"
	"encoding/binary"
	"fmt"
)

const (
	pesFixedHeaderSize = 9
	pesLengthOffset    = 6 // PES_packet_length counts the bytes from this offset on.
	timestampSize      = 5
	ptsFlag, dtsFlag   = 0x80, 0x40
)

// pesReader reassembles the PES packets of one PID. A packet without a PTS continues the previous one.
type pesReader struct {
	emit func(Frame) error
	// maxKeptSize stops the copying of a payload once this many bytes are kept.
	maxKeptSize int

	header      []byte // The start of a header that continues in the next transport packet.
	frame       Frame
	isOpen      bool
	size        int // Payload bytes of the frame, kept or not.
	missingSize int // Bytes that the current packet has declared but not delivered; <= 0 if it declared no length.
}

func (r *pesReader) readPayload(payload []byte, isStart bool) error {
	if isStart || len(r.header) > 0 {
		if !isStart {
			payload = append(r.header, payload...)
		}
		if len(payload) < pesFixedHeaderSize || bytes.HasPrefix(payload, shortStartCode) && len(payload) < pesFixedHeaderSize+int(payload[8]) {
			r.header = bytes.Clone(payload)
			return nil
		}
		r.header = nil
		var err error
		if payload, err = r.readHeader(payload); err != nil {
			return err
		}
	}
	if !r.isOpen {
		return nil
	}
	r.missingSize -= len(payload)
	if r.size += len(payload); r.size > MaxFrameSize {
		return fmt.Errorf("frame has more than %d bytes", MaxFrameSize)
	}
	if len(r.frame.Data) < r.maxKeptSize {
		r.frame.Data = append(r.frame.Data, payload...)
	}
	return nil
}

// readHeader emits the previous frame if the header starts a new one, and returns the bytes after it.
func (r *pesReader) readHeader(payload []byte) ([]byte, error) {
	if !bytes.HasPrefix(payload, shortStartCode) {
		return nil, fmt.Errorf("invalid or scrambled PES header %.9x", payload)
	}
	flags, fields := payload[7], payload[pesFixedHeaderSize:pesFixedHeaderSize+int(payload[8])]
	if flags&ptsFlag != 0 && len(fields) >= timestampSize {
		if err := r.emitFrame(); err != nil {
			return nil, err
		}
		r.isOpen, r.frame.PTS = true, parseTimestamp(fields)
		r.frame.DTS = r.frame.PTS
		if flags&dtsFlag != 0 && len(fields) >= 2*timestampSize {
			r.frame.DTS = parseTimestamp(fields[timestampSize:])
		}
	}
	headerSize := pesFixedHeaderSize + len(fields)
	r.missingSize = int(binary.BigEndian.Uint16(payload[4:])) + pesLengthOffset - headerSize
	return payload[headerSize:], nil
}

func (r *pesReader) emitFrame() error {
	frame := r.frame
	r.isOpen, r.size, r.frame.Data = false, 0, r.frame.Data[:0]
	if len(frame.Data) == 0 {
		return nil
	}
	return r.emit(frame)
}

func (r *pesReader) flush() error {
	if len(r.header) > 0 {
		return fmt.Errorf("%w: the last PES header has only %d bytes", ErrTruncated, len(r.header))
	}
	if r.isOpen && r.missingSize > 0 {
		return fmt.Errorf("%w: the last PES packet lacks %d bytes", ErrTruncated, r.missingSize)
	}
	return r.emitFrame()
}

func parseTimestamp(field []byte) int64 {
	return int64(field[0]>>1&7)<<30 | int64(binary.BigEndian.Uint16(field[1:])>>1)<<15 | int64(binary.BigEndian.Uint16(field[3:])>>1)
}

func appendTimestamp(buffer []byte, prefix byte, ticks int64) []byte {
	return append(buffer, prefix<<4|byte(ticks>>29)&0x0e|1, byte(ticks>>22), byte(ticks>>14)|1, byte(ticks>>7), byte(ticks<<1)|1)
}

func getPESHeaderSize(frame *Frame) int {
	if frame.PTS == frame.DTS {
		return pesFixedHeaderSize + timestampSize
	}
	return pesFixedHeaderSize + 2*timestampSize
}

// appendPESHeader declares the length only if it fits in 16 bits, which audio always does.
func appendPESHeader(buffer []byte, streamID byte, frame *Frame, payloadSize int) []byte {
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
