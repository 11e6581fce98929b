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

// writeMarking writes an adaptive dec_ref_pic_marking. codes lacks the operation that ends it.
func (w *bitWriter) writeMarking(codes []int) {
	w.writeBits(1, 1)
	w.writeGolomb(codes...)
	w.writeGolomb(0)
}

// copyBits writes the bits of data from start to end.
func (w *bitWriter) copyBits(data []byte, start, end int) {
	for ; start < end && (start%8 != 0 || end-start < 8); start++ {
		w.writeBits(int(data[start/8]>>(7-start%8)), 1)
	}
	for shift := w.bitCount % 8; end-start >= 8; start, w.bitCount = start+8, w.bitCount+8 {
		if value := data[start/8]; shift == 0 {
			w.data = append(w.data, value)
		} else {
			w.data[len(w.data)-1] |= value >> shift
			w.data = append(w.data, value<<(8-shift))
		}
	}
	if start < end {
		w.copyBits(data, start, end)
	}
}

// replaceReferences returns a slice whose lists start with the frames whose frame_num is lower by distances,
// and that has marking if it is a reference. frameNumberMask is the highest frame_num.
func replaceReferences(unit []byte, use *referenceUse, distances [][]int, marking []int, frameNumberMask int) []byte {
	const subtractPictureNumber, endOfModifications = 0, 3
	payload, writer := h264syntax.EmulationPreventionRemove(unit[1:]), newBitWriter(unit[0])
	if use.headerEnd > 8*len(payload) {
		return unit
	}
	writer.copyBits(payload, 0, use.listsStart)
	for _, list := range distances {
		writer.writeBits(min(1, len(list)), 1)
		previous := 0
		for _, distance := range list {
			writer.writeGolomb(subtractPictureNumber, (distance-previous-1)&frameNumberMask)
			previous = distance
		}
		if len(list) > 0 {
			writer.writeGolomb(endOfModifications)
		}
	}
	if writer.copyBits(payload, use.listsEnd, use.markingStart); use.isReference {
		writer.writeMarking(marking)
	}
	dataStart := use.markingEnd
	if use.isCABAC {
		writer.copyBits(payload, use.markingEnd, use.headerEnd)
		writer.writeBits(-1, -writer.bitCount&7)
		dataStart = (use.headerEnd + 7) &^ 7
	}
	writer.copyBits(payload, dataStart, 8*len(payload))
	return appendEscaped(make([]byte, 0, len(unit)+64), bytes.TrimRight(writer.data, "\x00"))
}
