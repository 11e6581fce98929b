package rtmp

import (
	"bytes"
	"cmp"
	"fmt"
	"iter"
	"slices"

	h264syntax "github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"

	"github.com/pocket-arena/sparecast/internal/codec/h264"
)

const (
	defaultLengthSize = 4
	// recordListOffset is where the parameter sets of an AVCDecoderConfigurationRecord (ISO/IEC 14496-15, 5.3.3.1) begin.
	recordListOffset = 5
	recordLengthSize = 2
	// maxSequenceHeaderSize is far above what 32 SPS and 256 PPS need.
	maxSequenceHeaderSize = 256 << 10
)

// unitFraming finds the NAL units of video messages. FLV prescribes length prefixes, but some publishers send
// Annex B, in every message or only in some. It never returns an empty unit.
type unitFraming struct {
	lengthSize int // 0 until a sequence header states it.
	// hasShortStartCodes is set in Annex B whose messages begin with 00 00 01, which is also a length of 256 to 511.
	hasShortStartCodes bool
}

func getUnitType(unit []byte) h264syntax.NALUType { return h264syntax.NALUType(unit[0] & 0x1f) }

func hasStartCode(data []byte) bool {
	rest := bytes.TrimLeft(data, "\x00")
	return len(data)-len(rest) >= 2 && len(rest) > 0 && rest[0] == 1
}

// hasLongStartCode reports whether data starts with 00 00 00 01 that cannot be a length: the unit has a type that needs more than one byte.
func hasLongStartCode(data []byte) bool {
	unit, hasPrefix := bytes.CutPrefix(data, startCode)
	return hasPrefix && len(unit) > 0 && getUnitType(unit) < h264syntax.NALUTypeAccessUnitDelimiter
}

// splitFrame prefers length prefixes if they fit the payload exactly.
func (f *unitFraming) splitFrame(payload []byte) (iter.Seq[[]byte], error) {
	lengthSize, isShortStartCode := cmp.Or(f.lengthSize, defaultLengthSize), bytes.HasPrefix(payload, h264.ShortStartCode)
	err := visitPrefixedUnits(payload, lengthSize, func([]byte) bool { return true })
	if err != nil && hasStartCode(payload) || hasLongStartCode(payload) || isShortStartCode && f.hasShortStartCodes {
		f.hasShortStartCodes = f.hasShortStartCodes || isShortStartCode
		return func(yield func([]byte) bool) { visitAnnexBUnits(payload, yield) }, nil
	}
	f.hasShortStartCodes = false
	return func(yield func([]byte) bool) {
		_ = visitPrefixedUnits(payload, lengthSize, func(unit []byte) bool { // The lengths were checked above.
			if h264.IsSlice(getUnitType(unit)) {
				return yield(unit) // Picture data is not scanned.
			}
			return visitAnnexBUnits(unit, yield) // One length may cover several units in Annex B.
		})
	}, err
}

// visitPrefixedUnits stops if visit returns false. Like FFmpeg, it ignores a tail that is too short for a unit.
func visitPrefixedUnits(data []byte, lengthSize int, visit func([]byte) bool) (err error) {
	for len(data) >= lengthSize {
		var unit []byte
		if unit, data, err = cutPrefixedUnit(data, lengthSize); err != nil || len(unit) > 0 && !visit(unit) {
			return err
		}
	}
	return nil
}

func cutPrefixedUnit(data []byte, lengthSize int) (unit, rest []byte, err error) {
	if len(data) < lengthSize {
		return nil, nil, fmt.Errorf("RTMP message ends inside the %d-byte length of an H.264 NAL unit", lengthSize)
	}
	var length uint64
	for _, digit := range data[:lengthSize] {
		length = length<<8 | uint64(digit)
	}
	if data = data[lengthSize:]; length > uint64(len(data)) {
		return nil, nil, fmt.Errorf("H.264 NAL unit declares %d bytes, but its RTMP message has %d left", length, len(data))
	}
	return data[:length], data[length:], nil
}

// visitAnnexBUnits returns false if visit has. The first unit needs no start code.
func visitAnnexBUnits(data []byte, visit func([]byte) bool) bool {
	for unit := range bytes.SplitSeq(data, h264.ShortStartCode) {
		if unit = bytes.TrimRight(unit, "\x00"); len(unit) > 0 && !visit(unit) {
			return false
		}
	}
	return true
}

// isConfigurationRecord reports whether a payload begins like an AVCDecoderConfigurationRecord with an SPS.
func isConfigurationRecord(payload []byte) bool {
	const firstUnitOffset = recordListOffset + 1 + recordLengthSize
	return len(payload) > firstUnitOffset && payload[0] == 1 && getUnitType(payload[firstUnitOffset:]) == h264syntax.NALUTypeSPS
}

// readSequenceHeader returns the parameter sets of an AVCDecoderConfigurationRecord, or of a header in Annex B.
func (f *unitFraming) readSequenceHeader(header []byte) (units [][]byte, err error) {
	appendUnit := func(unit []byte) bool {
		if !h264.IsSlice(getUnitType(unit)) { // The header's timestamp is not that of a picture.
			units = append(units, unit)
		}
		return true
	}
	switch {
	case len(header) > maxSequenceHeaderSize:
		return nil, fmt.Errorf("AVC sequence header has %d bytes; the limit is %d", len(header), maxSequenceHeaderSize)
	case hasStartCode(header):
		visitAnnexBUnits(header, appendUnit)
		return units, nil
	case len(header) < recordListOffset:
		return nil, fmt.Errorf("AVC sequence header has only %d bytes", len(header))
	}
	f.lengthSize = int(header[recordListOffset-1]&3) + 1
	rest := header[recordListOffset:]
	for _, countMask := range []byte{0x1f, 0xff} { // The SPS list, then the PPS list. The frames may bring what is absent.
		if len(rest) == 0 {
			break
		}
		count := rest[0] & countMask
		rest = rest[1:]
		for range count {
			var unit []byte
			if unit, rest, err = cutPrefixedUnit(rest, recordLengthSize); err != nil {
				return nil, err
			}
			visitAnnexBUnits(escapeSPS(unit), appendUnit)
		}
	}
	return units, nil
}

// escapeSPS adds the emulation prevention that some cameras omit from the SPS of a sequence header. It returns any other unit unchanged.
func escapeSPS(unit []byte) []byte {
	first, next, _ := bytes.Cut(bytes.TrimRight(unit, "\x00"), h264.ShortStartCode)
	isFollowedByPPS := len(next) > 0 && getUnitType(next) == h264syntax.NALUTypePPS
	isUnescaped := slices.ContainsFunc([]byte{0, 1, 2}, func(last byte) bool {
		return bytes.Contains(bytes.TrimRight(unit, "\x00"), []byte{0, 0, last})
	})
	if len(first) == 0 || getUnitType(first) != h264syntax.NALUTypeSPS || isFollowedByPPS || !isUnescaped {
		return unit
	}
	var escaped []byte
	for _, value := range bytes.TrimRight(unit, "\x00") {
		if value <= 3 && bytes.HasSuffix(escaped, []byte{0, 0}) {
			escaped = append(escaped, 3)
		}
		escaped = append(escaped, value)
	}
	return escaped
}
