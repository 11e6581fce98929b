package h264

import (
	"bytes"
	"math/bits"

	h264syntax "github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"

	"github.com/pocket-arena/sparecast/internal/media"
)

// bitWriter builds a NAL unit without emulation prevention bytes.
type bitWriter struct {
	data     []byte
	bitCount int
}

func newBitWriter(header byte) *bitWriter { return &bitWriter{data: []byte{header}, bitCount: 8} }

// writeBits writes the low count bits of value.
func (w *bitWriter) writeBits(value, count int) {
	for index := range count {
		if w.bitCount%8 == 0 {
			w.data = append(w.data, 0)
		}
		w.data[w.bitCount/8] |= byte(value>>(count-1-index)&1) << (7 - w.bitCount%8)
		w.bitCount++
	}
}

// writeGolomb writes unsigned Exp-Golomb codes.
func (w *bitWriter) writeGolomb(values ...int) {
	for _, value := range values {
		w.writeBits(value+1, 2*bits.Len(uint(value+1))-1)
	}
}

// finish adds rbsp_trailing_bits.
func (w *bitWriter) finish() []byte {
	w.writeBits(1, 1)
	return w.data
}

// appendEscaped appends payload with emulation prevention bytes.
func appendEscaped(buffer, payload []byte) []byte {
	start := len(buffer)
	for _, value := range payload {
		if value <= 3 && bytes.HasSuffix(buffer[start:], ShortStartCode[:2]) {
			buffer = append(buffer, 3)
		}
		buffer = append(buffer, value)
	}
	return buffer
}

// shiftSliceHeaders replaces each frame's Data with a copy in which frame_num and pic_order_cnt_lsb of the
// slices that are not IDR are higher by the offsets, modulo their ranges.
func shiftSliceHeaders(frames []media.Sample, sps *h264syntax.SPS, frameNumberOffset, orderOffset int) {
	for frameIndex, frame := range frames {
		units := bytes.Split(frame.Data, ShortStartCode)
		for index, unit := range units {
			if len(unit) > 1 && h264syntax.NALUType(unit[0]&0x1f) == h264syntax.NALUTypeNonIDR {
				units[index] = shiftSliceHeader(bytes.TrimRight(unit, "\x00"), sps, frameNumberOffset, orderOffset)
			}
		}
		frames[frameIndex].Data = bytes.Join(units, ShortStartCode)
	}
}

func shiftSliceHeader(unit []byte, sps *h264syntax.SPS, frameNumberOffset, orderOffset int) []byte {
	reader := bitReader{data: unit[1:]}
	id, _, _ := readPictureID(&reader, sps, false)
	if reader.hasOverrun {
		return unit
	}
	// Emulation prevention after a later byte above 3 does not depend on the header.
	var head []byte
	source, endBit := bitReader{data: unit}, 0
	for isPastHeader := false; len(source.data) > 0 && !isPastHeader; {
		if source.loadByte(); source.hasOverrun {
			break
		}
		isPastHeader = endBit > 0 && source.current > 3
		if head = append(head, source.current); len(source.data) == len(reader.data) {
			endBit = 8*len(head) - reader.bitCount
		}
	}
	// shiftField changes the field that ends at endBit, and moves endBit to its start.
	shiftField := func(value, offset, length int) {
		for bitIndex := range min(length, endBit) {
			endBit--
			head[endBit/8] ^= byte((value^(value+offset))>>bitIndex&1) << (7 - endBit%8)
		}
	}
	if sps.PicOrderCntType == 0 {
		shiftField(id.lsb, orderOffset, getLSBLength(sps))
	}
	if id.isField {
		endBit -= 2
	} else if !sps.FrameMbsOnlyFlag {
		endBit--
	}
	shiftField(id.frameNumber, frameNumberOffset, getFrameNumberLength(sps))
	return append(appendEscaped(make([]byte, 0, len(unit)+2), head), source.data...)
}
