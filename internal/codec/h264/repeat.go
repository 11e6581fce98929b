package h264

import (
	h264syntax "github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
)

// RepeatPicture returns an access unit, without a delimiter, that shows the picture shown again, and its description.
// It follows lastUnit, whose picture is last, in decode order. parameterSets holds their SPS and its PPS.
//
// No picture refers to the result, so all later ones decode as before. It is a P slice in which every macroblock is
// skipped, with a PPS of its own that selects CAVLC. A picture that is no reference is sent again instead.
// Consecutive results have the same picture order count, because none may be free. They also have the same samples.
func RepeatPicture(parameterSets, lastUnit []byte, last, shown Picture) ([]byte, Picture) {
	picture := Picture{
		HasFieldOrder: shown.HasFieldOrder, ReorderDepth: shown.ReorderDepth, frameNumber: last.frameNumber, lsb: shown.lsb,
		order: shown.order, hasOrder: shown.hasOrder, orderMask: shown.orderMask,
	}
	if last == shown && !last.isReference {
		return TrimDelimiter(lastUnit), picture
	}
	var parser PictureParser
	parser.Parse(parameterSets)
	sps, ppsID := parser.Parameters.latest.fields, parser.Parameters.findUnusedPPSID()
	frameNumberMask := 1<<getFrameNumberLength(sps) - 1
	if last.isReference {
		picture.frameNumber = (last.frameNumber + 1) & frameNumberMask
	}
	picture.order, picture.lsb = shown.order+1, (shown.lsb+1)&int(shown.orderMask)
	distance := 1
	if shown.isReference {
		distance = max(1, (picture.frameNumber-shown.frameNumber)&frameNumberMask)
	}
	return appendUnit(appendUnit(nil, buildPPS(ppsID, sps)), buildSkipSlice(sps, ppsID, picture, distance, nil)), picture
}

// buildSkipSlice follows ITU-T H.264, 7.3.3 and 7.3.4. It copies the reference frame whose frame_num is lower by distance.
// marking has the codes of an adaptive dec_ref_pic_marking, without their end, if picture is a reference.
func buildSkipSlice(sps *h264syntax.SPS, ppsID int, picture Picture, distance int, marking []int) []byte {
	const subtractPictureNumber, endOfModifications = 0, 3
	writer := newBitWriter(byte(h264syntax.NALUTypeNonIDR))
	if picture.isReference {
		writer = newBitWriter(headerReference)
	}
	macroblockCount := writer.writeSliceStart(sps, sliceTypeP, ppsID, picture.frameNumber)
	writer.writeOrderCount(sps, picture.lsb)
	if distance == 1 {
		writer.writeBits(0b00, 2) // The default number and order of references.
	} else {
		writer.writeBits(0b01, 2)
		writer.writeGolomb(subtractPictureNumber, distance-1, endOfModifications)
	}
	if picture.isReference {
		writer.writeMarking(marking)
	}
	writer.writeGolomb(0, macroblockCount) // slice_qp_delta, mb_skip_run
	return writer.finish()
}
