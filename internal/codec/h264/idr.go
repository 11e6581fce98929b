package h264

import (
	"errors"
	"fmt"
	"slices"

	h264syntax "github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"

	"github.com/pocket-arena/sparecast/internal/media"
)

// NAL unit headers and syntax elements of ITU-T H.264, 7.3.
const (
	headerPPS, headerIDR, headerReference = 0x68, 0x65, 0x41
	sliceTypeP, sliceTypeI                = 5, 7
	// macroblockTypeDC is I_16x16_2_0_0: DC prediction without coefficients, which is gray without neighbors.
	macroblockTypeDC  = 3
	maxPPSID          = 255
	maxReferenceCount = 16
	maxReferenceAge   = 64
	// resetOperation is the memory_management_control_operation that has the effects of an IDR picture.
	resetOperation = 5
)

// PrependIDR makes frames that start at a recovery point a stream that starts with an IDR picture, as browsers
// require. It returns a gray IDR picture and copies of it, which leave the decoder with the reference frames that it would hold. They
// have the PTS just before all frames. It replaces each frame's Data up to the next IDR picture with a copy whose
// frame_num and order count continue theirs. A picture that was correct after a start at the recovery point still is.
func PrependIDR(frames []media.Sample) (prefix []media.Sample, err error) {
	return buildPrefix(frames, nil)
}

// buildPrefix is PrependIDR. With a point, a copy of an earlier picture takes the place of the IDR picture.
func buildPrefix(frames []media.Sample, point *resumePoint) (prefix []media.Sample, err error) {
	var parser PictureParser
	first := parser.Parse(frames[0].Data)
	if _, err := parser.Parameters.GetFormat(); err != nil {
		return nil, err
	}
	sps, firstID, parameterSets := parser.sps, parser.previous, parser.Parameters.AppendActive(nil)
	if sps.SeparateColourPlaneFlag {
		return nil, errors.New("H.264 with separate colour planes is not supported")
	}
	ppsID := parser.Parameters.findUnusedPPSID()
	if end := slices.IndexFunc(frames, func(frame media.Sample) bool { return frame.IsKeyframe }); end >= 0 {
		frames = frames[:end]
	}
	leadingDistance := int64(0)
	for _, frame := range frames[1:] {
		if picture := parser.Parse(frame.Data); picture.Precedes(first) {
			leadingDistance = max(leadingDistance, first.order-picture.order)
		}
	}

	held := inferReferences(frames)
	count := -held[0]
	if count > maxReferenceAge {
		return nil, fmt.Errorf("H.264 picture refers to a frame %d reference frames back; the limit is %d", count, maxReferenceAge)
	}
	if point != nil {
		count++ // Decoders disagree about the order count of the first picture, so it must be no reference of frames.
	}
	startPTS := slices.MinFunc(frames, media.ComparePTS).PTS - int64(count)
	for index := range count {
		data := []byte("\x00\x00\x00\x01\x09\xf0")
		if index == 0 {
			// Players that keep one PPS for the decoder's configuration take the last, and others the first.
			data = append(appendUnit(append(data, parameterSets...), buildPPS(ppsID, sps)), parameterSets[4+len(parser.Parameters.active.unit):]...)
		}
		var slice []byte
		if index == 0 && point != nil {
			slice = buildSkipSlice(sps, ppsID, point.next, point.distance, []int{resetOperation})
		} else {
			slice = buildGraySlice(index, ppsID, sps, slices.Contains(held, index-1-count))
		}
		prefix = append(prefix, media.Sample{PTS: startPTS + int64(index), IsKeyframe: index == 0 && point == nil, Data: appendUnit(data, slice)})
	}
	shiftSliceHeaders(frames, sps, count-firstID.frameNumber, 2*count+int(leadingDistance)-firstID.lsb)
	return prefix, nil
}

// findUnusedPPSID returns an ID for the PPS of generated slices, which have their own because the stream's may require CABAC.
func (p *ParameterSets) findUnusedPPSID() int {
	id := maxPPSID
	for id > 0 && p.findPPS(id) >= 0 {
		id--
	}
	return id
}

// writeSliceStart writes the header of a frame's only slice up to field_pic_flag, and returns the frame's macroblock count.
func (w *bitWriter) writeSliceStart(sps *h264syntax.SPS, sliceType, ppsID, frameNumber int) int {
	w.writeGolomb(0, sliceType, ppsID)
	w.writeBits(frameNumber, getFrameNumberLength(sps))
	macroblockCount := int(sps.PicWidthInMbsMinus1+1) * int(sps.PicHeightInMapUnitsMinus1+1)
	if !sps.FrameMbsOnlyFlag {
		w.writeBits(0, 1)
		macroblockCount *= 2
	}
	return macroblockCount
}

func (w *bitWriter) writeOrderCount(sps *h264syntax.SPS, lsb int) {
	if sps.PicOrderCntType == 0 {
		w.writeBits(lsb, getLSBLength(sps))
	} else if sps.PicOrderCntType == 1 && !sps.DeltaPicOrderAlwaysZeroFlag {
		w.writeGolomb(0) // delta_pic_order_cnt
	}
}

func appendUnit(data, payload []byte) []byte {
	return appendEscaped(append(data, 0, 0, 0, 1), payload)
}

// buildPPS returns a PPS for CAVLC in which every other field is 0 (7.3.2.2).
func buildPPS(id int, sps *h264syntax.SPS) []byte {
	writer := newBitWriter(headerPPS)
	writer.writeGolomb(id, int(sps.ID))
	writer.writeBits(0, 2)      // CABAC, bottom field order.
	writer.writeGolomb(0, 0, 0) // Slice groups, lengths of the reference lists.
	writer.writeBits(0, 3)      // Weighted prediction.
	writer.writeGolomb(0, 0, 0) // Quantizers.
	writer.writeBits(0, 3)      // Deblocking control, constrained intra prediction, redundant pictures.
	return writer.finish()
}

// buildGraySlice returns the IDR picture for frameNumber 0, and otherwise a P picture of skipped macroblocks (7.3.3, 7.3.4).
func buildGraySlice(frameNumber, ppsID int, sps *h264syntax.SPS, keepsPrevious bool) []byte {
	writer, sliceType := newBitWriter(headerReference), sliceTypeP
	if frameNumber == 0 {
		writer, sliceType = newBitWriter(headerIDR), sliceTypeI
	}
	macroblockCount := writer.writeSliceStart(sps, sliceType, ppsID, frameNumber)
	if frameNumber == 0 {
		writer.writeGolomb(0) // idr_pic_id
	}
	writer.writeOrderCount(sps, 2*frameNumber)
	if frameNumber > 0 {
		writer.writeBits(0, 2) // Default reference list.
		if keepsPrevious {
			writer.writeBits(0, 1) // Sliding-window marking.
		} else {
			writer.writeBits(1, 1)
			writer.writeGolomb(1, 0, 0) // Removes the previous frame.
		}
		writer.writeGolomb(0, macroblockCount) // slice_qp_delta, mb_skip_run
		return writer.finish()
	}
	writer.writeBits(0, 2) // dec_ref_pic_marking
	writer.writeGolomb(0)  // slice_qp_delta
	for index := range macroblockCount {
		if sps.MbAdaptiveFrameFieldFlag && index%2 == 0 {
			writer.writeBits(0, 1) // mb_field_decoding_flag
		}
		// Each 0 is the bit 1: the chroma prediction mode, mb_qp_delta, and an empty DC block for each full plane.
		writer.writeGolomb(macroblockTypeDC)
		writer.writeGolomb(make([]int, [4]int{2, 3, 3, 4}[sps.ChromaFormatIdc&3])...)
	}
	return writer.finish()
}
