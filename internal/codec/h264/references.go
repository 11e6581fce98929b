package h264

import (
	"slices"

	h264syntax "github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"

	"github.com/pocket-arena/sparecast/internal/media"
)

// referenceUse says what a picture's first slice does with the short-term reference frames. They are
// numbered like frame_num, but without wrapping, and from 0 at the first frame of a sequence.
type referenceUse struct {
	number      int
	isReference bool
	isAdaptive  bool  // It removes the frames in removed, instead of the oldest one.
	isReset     bool  // It removes all frames, and frame_num restarts.
	named       []int // By ref_pic_list_modification.
	removed     []int
	sliceLayout
}

// sliceLayout holds what a change of a slice's references needs. Positions are in bits, after the NAL unit's header.
type sliceLayout struct {
	// isEditable is set for a frame's valid header that uses only short-term frames, and resets none.
	isEditable, isCABAC bool
	listLengths         []int // Of the lists that the slice has.
	firstListCount      int   // The entries of named that belong to the first list.

	listsStart, listsEnd, markingStart, markingEnd, headerEnd int
}

// inferReferences returns the numbers of the reference frames that a decoder may have held before frames, in
// increasing order. Decoding frames after these names no missing frame, and never holds more than the SPS allows.
func inferReferences(frames []media.Sample) []int {
	uses, maxCount := listReferenceUses(frames)
	held := []int{-1}
	for _, use := range uses {
		held = append(held, slices.DeleteFunc(slices.Concat(use.named, use.removed), func(number int) bool { return number >= 0 })...)
	}
	slices.Sort(held)
	held = slices.Compact(held)
	// The default reference lists may need further frames, which no syntax element names.
	for number := -2; number >= -maxCount && len(held) < maxCount; number-- {
		if index, exists := slices.BinarySearch(held, number); !exists {
			if extended := slices.Insert(slices.Clone(held), index, number); canDecode(uses, extended, maxCount) {
				held = extended
			}
		}
	}
	return held[max(0, len(held)-maxCount):]
}

// canDecode follows ITU-T H.264, 8.2.5, for short-term frames.
func canDecode(uses []referenceUse, held []int, maxCount int) bool {
	held = slices.Clone(held)
	for _, use := range uses {
		if slices.ContainsFunc(slices.Concat(use.named, use.removed), func(number int) bool { return number < 0 && !slices.Contains(held, number) }) {
			return false
		}
		if !use.isReference {
			continue
		}
		held = append(slices.DeleteFunc(held, func(number int) bool { return slices.Contains(use.removed, number) }), use.number)
		if len(held) > maxCount && use.isAdaptive {
			return false
		}
		held = held[max(0, len(held)-maxCount):]
	}
	return true
}

func listReferenceUses(frames []media.Sample) (uses []referenceUse, maxCount int) {
	var parser PictureParser
	number, previousFrameNumber := 0, 0
	for index, frame := range frames {
		picture := parser.Parse(frame.Data)
		for unitType, unit := range IterateHeaders(frame.Data) {
			if unitType != h264syntax.NALUTypeNonIDR || parser.sps == nil {
				continue
			}
			if index > 0 {
				number += (parser.previous.frameNumber - previousFrameNumber) & (1<<getFrameNumberLength(parser.sps) - 1)
			}
			previousFrameNumber, maxCount = parser.previous.frameNumber, int(min(parser.sps.MaxNumRefFrames, maxReferenceCount))
			use := referenceUse{number: number, isReference: picture.isReference}
			use.readSlice(unit, parser.sps, &parser.Parameters)
			uses = append(uses, use)
		}
	}
	return uses, max(1, maxCount)
}

// slicePPS holds the fields of a PPS (7.3.2.2) on which the layout of a slice header depends.
type slicePPS struct {
	hasBottomOrder, hasRedundantCount bool
	isCABAC, hasDeblockingControl     bool
	listLengths                       [2]int
	hasWeights                        [2]bool // For P and B slices.
}

func parseSlicePPS(unit []byte) (pps slicePPS, isSupported bool) {
	reader := bitReader{data: unit[1:]}
	reader.skipGolomb(2) // IDs.
	pps.isCABAC, pps.hasBottomOrder = reader.readBits(1) == 1, reader.readBits(1) == 1
	hasSliceGroups := reader.readGolomb() > 0
	pps.listLengths = [2]int{reader.readGolomb() + 1, reader.readGolomb() + 1}
	pps.hasWeights = [2]bool{reader.readBits(1) == 1, reader.readBits(2) == 1}
	reader.skipGolomb(3) // Quantizers.
	pps.hasDeblockingControl, pps.hasRedundantCount = reader.readBits(1) == 1, reader.readBits(2)&1 == 1
	return pps, !hasSliceGroups && !reader.hasOverrun
}

// readSlice reads a slice header (7.3.3).
func (u *referenceUse) readSlice(unit []byte, sps *h264syntax.SPS, parameters *ParameterSets) {
	const endOfList, longTermEntry, maxListLength = 3, 2, 32
	reader := bitReader{data: unit[1:]}
	ppsReader := reader
	ppsReader.skipGolomb(2)
	ppsIndex := parameters.findPPS(ppsReader.readGolomb())
	if ppsIndex < 0 {
		return
	}
	pps, isSupported := parseSlicePPS(parameters.pps[ppsIndex].unit)
	id, _, sliceType := readPictureID(&reader, sps, false)
	if !isSupported {
		return
	}
	hasDelta := sps.PicOrderCntType == 1 && !sps.DeltaPicOrderAlwaysZeroFlag
	for _, isPresent := range []bool{hasDelta, (hasDelta || sps.PicOrderCntType == 0) && pps.hasBottomOrder && !id.isField, pps.hasRedundantCount} {
		if isPresent {
			reader.skipGolomb(1)
		}
	}
	// findFrame returns the frame at a distance in picture numbers, of which a field picture has two per frame.
	findFrame := func(distance int) int {
		if id.isField {
			return u.number - distance&(2<<getFrameNumberLength(sps)-1)/2
		}
		return u.number - distance&(1<<getFrameNumberLength(sps)-1)
	}
	listCount := [5]int{1, 2, 0, 1, 0}[sliceType%5] // Table 7-6.
	if listCount == 2 {
		reader.readBits(1) // direct_spatial_mv_pred_flag
	}
	if listCount > 0 && reader.readBits(1) == 1 {
		for list := range listCount {
			pps.listLengths[list] = reader.readGolomb() + 1
		}
	}
	u.listLengths, u.listsStart, u.isCABAC = pps.listLengths[:listCount], reader.getPosition(), pps.isCABAC
	isEditable := !id.isField && sliceType%5 <= 2 && max(pps.listLengths[0], pps.listLengths[1]) <= maxListLength
	for range listCount {
		u.firstListCount = len(u.named)
		for isModified, distance := reader.readBits(1) == 1, 0; isModified && !reader.hasOverrun && len(u.named) < 2*maxListLength; {
			switch operation := reader.readGolomb(); {
			case operation >= endOfList:
				isModified = false
			case operation == longTermEntry:
				reader.skipGolomb(1)
				isEditable = false
			default:
				distance += (1 - 2*operation) * (reader.readGolomb() + 1)
				u.named = append(u.named, findFrame(distance))
			}
		}
	}
	if u.listsEnd = reader.getPosition(); listCount < 2 {
		u.firstListCount = len(u.named)
	}
	if listCount > 0 && pps.hasWeights[listCount-1] {
		skipWeights(&reader, min(pps.listLengths[0]+(listCount-1)*pps.listLengths[1], 2*maxListLength), sps.ChromaFormatIdc > 0)
	}
	u.markingStart = reader.getPosition()
	u.isAdaptive = u.isReference && reader.readBits(1) == 1
	for isMarking := u.isAdaptive; isMarking && !reader.hasOverrun && len(u.removed) < maxListLength; {
		operation := reader.readGolomb()
		switch isEditable = isEditable && operation <= 1; operation { // Table 7-9.
		case 1, 3:
			u.removed = append(u.removed, findFrame(reader.readGolomb()+1))
			reader.skipGolomb(operation / 3)
		case 2, 4, 6:
			reader.skipGolomb(1)
		case resetOperation:
			u.isReset = true
		default:
			isMarking = false
		}
	}
	if u.markingEnd = reader.getPosition(); pps.isCABAC && listCount > 0 {
		reader.skipGolomb(1) // cabac_init_idc
	}
	if reader.skipGolomb(1); pps.hasDeblockingControl && reader.readGolomb() != 1 { // slice_qp_delta precedes it.
		reader.skipGolomb(2)
	}
	u.headerEnd, u.isEditable = reader.getPosition(), isEditable && !reader.hasOverrun
}

// skipWeights skips pred_weight_table (7.3.3.2).
func skipWeights(reader *bitReader, entryCount int, hasChroma bool) {
	if reader.skipGolomb(1); hasChroma {
		reader.skipGolomb(1)
	}
	for range entryCount {
		if reader.skipGolomb(2 * reader.readBits(1)); hasChroma {
			reader.skipGolomb(4 * reader.readBits(1))
		}
	}
}
