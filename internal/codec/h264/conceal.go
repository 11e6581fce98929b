package h264

import (
	"bytes"
	"slices"

	h264syntax "github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"

	"github.com/pocket-arena/sparecast/internal/media"
)

const (
	// maxConcealedGOPTicks keeps a GOP that has lost its keyframe below the longest keyframe interval that ingest accepts.
	maxConcealedGOPTicks = 29 * media.TicksPerSecond / 2
	// usualMaxGOPTicks is x264's default at 25 fps. Scene cuts can make all earlier GOPs shorter.
	usualMaxGOPTicks = 10 * media.TicksPerSecond
)

// Concealer keeps a live stream valid after a loss, because Chromium stops at a damaged slice or a missing reference frame.
// It replaces a damaged frame by a copy of an earlier one, which for an IDR picture may be the previous IDR picture.
// Until the next IDR picture, it then renumbers the frames, and changes the slice headers that name a missing one.
// It needs no later frame. See journal/bugs/lost-packets-stop-browsers.md.
//
// The zero value is ready for use.
type Concealer struct {
	// NeedsEveryKeyframe, if set, is asked at a damaged IDR picture whether even two short GOPs must not be joined.
	NeedsEveryKeyframe func() bool

	parser PictureParser
	// isTracking is set while held has the decoder's reference frames, oldest first.
	isTracking bool
	held       []heldFrame
	// isConcealing is set from a loss to the next IDR picture, and followsLoss until the next P or I picture.
	isConcealing, followsLoss bool

	// inputNumber is frame_num without wrapping of the latest reference frame, and outputNumber the same after renumbering.
	inputNumber, outputNumber int
	orderOffset               int // Added to pic_order_cnt_lsb.
	lastLSB                   int // Of the output that is presented last.

	keyframeDTS, longestGOPTicks int64
	hasKeyframe                  bool
	lastIDR                      idrPicture
}

// idrPicture holds the units of an intact IDR picture, with their start codes.
type idrPicture struct {
	parameterSets, slices []byte
	lsb                   int
}

func (p *idrPicture) readUnits(accessUnit []byte, lsb int) {
	p.parameterSets, p.slices, p.lsb = p.parameterSets[:0], p.slices[:0], lsb
	for unit := range bytes.SplitSeq(accessUnit, ShortStartCode) {
		if unit = bytes.TrimRight(unit, "\x00"); len(unit) == 0 {
			continue
		}
		switch h264syntax.NALUType(unit[0] & 0x1f) {
		case h264syntax.NALUTypeSPS, h264syntax.NALUTypePPS:
			p.parameterSets = append(append(p.parameterSets, 0, 0, 0, 1), unit...)
		case h264syntax.NALUTypeIDR:
			p.slices = append(append(p.slices, 0, 0, 0, 1), unit...)
		default:
		}
	}
}

// replaceSlices returns accessUnit with the slices of p, or nil if those need other parameter sets or another lsb.
func (p *idrPicture) replaceSlices(accessUnit []byte, lsb int) []byte {
	var damaged idrPicture
	if damaged.readUnits(accessUnit, lsb); len(p.slices) == 0 || lsb != p.lsb || !bytes.Equal(damaged.parameterSets, p.parameterSets) {
		return nil
	}
	var data []byte
	for unitType, unit := range IterateHeaders(accessUnit) {
		if IsSlice(unitType) {
			break
		}
		data = append(append(data, 0, 0, 0, 1), unit...)
	}
	return append(data, p.slices...)
}

type heldFrame struct{ inputNumber, outputNumber, lsb int }

// RecordLoss says that whole frames may be missing before the next one. It has an effect only if frame_num confirms that.
func (c *Concealer) RecordLoss() { c.followsLoss = true }

// Conceal takes each access unit in decode order. A damaged one that it cannot replace is marked with MarkDamaged.
func (c *Concealer) Conceal(frame media.Sample, isDamaged bool) media.Sample {
	previousSPS := c.parser.sps
	picture := c.parser.Parse(frame.Data)
	sps, gopTicks := c.parser.sps, media.UnwrapTimestamp(frame.DTS-c.keyframeDTS, 0)
	startsGOP := picture.IsRandomAccess() && !picture.StartsRefresh()
	c.isTracking = c.isTracking && sps == previousSPS && !c.parser.previous.isField && !picture.ExtendsFrame()
	nextGOPTicks := max(gopTicks, c.longestGOPTicks)
	// Two joined GOPs that exceed a segment would need a Dependent one, for which viewers are not offered the source.
	exceedsSegment := media.ConvertToDuration(gopTicks+nextGOPTicks) > media.MaxSegmentDuration
	switch {
	case !picture.IsIDR || c.parser.previous.isField || picture.ExtendsFrame():
	case !isDamaged:
		c.lastIDR.readUnits(frame.Data, picture.lsb)
	case !c.isTracking || c.inputNumber == 0: // Successive IDR pictures must differ in idr_pic_id.
	case exceedsSegment || c.NeedsEveryKeyframe != nil && c.NeedsEveryKeyframe():
		if data := c.lastIDR.replaceSlices(frame.Data, picture.lsb); data != nil {
			frame.Data, isDamaged = data, false
		}
	}
	canReplace := c.isTracking && (!startsGOP || gopTicks+max(nextGOPTicks, usualMaxGOPTicks) <= maxConcealedGOPTicks)
	if isDamaged && !canReplace {
		frame.Data, isDamaged = MarkDamaged(frame.Data), false
	}
	if startsGOP && !isDamaged {
		if c.hasKeyframe && !c.isConcealing {
			c.longestGOPTicks = max(c.longestGOPTicks, gopTicks)
		}
		c.keyframeDTS, c.hasKeyframe = frame.DTS, true
	}
	switch {
	case picture.IsIDR && !isDamaged:
		c.isTracking = sps != nil && canConceal(sps) && !c.parser.previous.isField
		c.held, c.lastLSB = append(c.held[:0], heldFrame{lsb: picture.lsb}), picture.lsb
		c.isConcealing, c.followsLoss, c.inputNumber, c.outputNumber, c.orderOffset = false, false, 0, 0, 0
		return frame
	case c.isTracking:
		frame = c.trackFrame(frame, picture, isDamaged)
	}
	if offset := c.outputNumber - c.inputNumber; c.isConcealing && sps != nil && (offset != 0 || c.orderOffset != 0) {
		frames := []media.Sample{frame}
		shiftSliceHeaders(frames, sps, offset, c.orderOffset)
		frame = frames[0]
	}
	return frame
}

func canConceal(sps *h264syntax.SPS) bool {
	const maxFieldLength = 16
	return sps.PicOrderCntType != 1 && !sps.GapsInFrameNumValueAllowedFlag && !sps.SeparateColourPlaneFlag &&
		max(getFrameNumberLength(sps), getLSBLength(sps)) <= maxFieldLength
}

// trackFrame returns frame with references that the decoder holds, and still with the input's frame_num and order count.
func (c *Concealer) trackFrame(frame media.Sample, picture Picture, isDamaged bool) media.Sample {
	sps := c.parser.sps
	step := (picture.frameNumber-c.inputNumber-1)&(1<<getFrameNumberLength(sps)-1) + 1
	c.followsLoss = c.followsLoss || isDamaged
	if c.isConcealing = c.isConcealing || isDamaged || c.followsLoss && step > 1; step > 1 && !c.isConcealing {
		c.isTracking = false // The publisher has omitted frames, and decoders fill that gap in their own ways.
		return frame
	}
	c.inputNumber += step - 1
	lsb := c.advanceOrder(picture)
	if !picture.isReference && !c.isConcealing {
		return frame
	}
	use := referenceUse{number: c.inputNumber + 1, isReference: picture.isReference}
	for unitType, unit := range IterateHeaders(frame.Data) {
		if unitType == h264syntax.NALUTypeNonIDR {
			use.readSlice(unit, sps, &c.parser.Parameters)
		}
	}
	if c.isTracking = use.isEditable || isDamaged; !c.isTracking {
		return frame
	}
	var marking []int
	var buffer [maxReferenceCount]heldFrame
	kept, isMarkingValid := c.held, true
	if picture.isReference {
		kept, marking, isMarkingValid = c.markReferences(&use, picture.IsIDR, buffer[:0])
	}
	if isDamaged {
		frame.Data, frame.IsKeyframe = c.replaceFrame(frame.Data, picture, lsb, marking), false
	} else if c.isConcealing {
		frame.Data = c.editSlices(frame.Data, picture, marking, isMarkingValid)
	}
	if picture.isReference {
		c.inputNumber, c.outputNumber = c.inputNumber+1, c.outputNumber+1
		c.held = append(append(c.held[:0], kept...), heldFrame{c.inputNumber, c.outputNumber, lsb})
	}
	return frame
}

// measureOrder returns by how much lsb follows earlierLSB in presentation order.
func (c *Concealer) measureOrder(lsb, earlierLSB int) int {
	half := 1 << (getLSBLength(c.parser.sps) - 1)
	return (lsb-earlierLSB+half)&(2*half-1) - half
}

// advanceOrder returns the picture's pic_order_cnt_lsb in the output. After a loss, that can appear to go back.
func (c *Concealer) advanceOrder(picture Picture) (lsb int) {
	const maxRunOrder = 8 // Leaves room for three B-frames.
	distance := c.measureOrder(picture.lsb+c.orderOffset, c.lastLSB)
	if quarter := int(picture.orderMask+1) / 4; c.followsLoss && c.isConcealing && quarter > 0 {
		step, referenceLSB := distance, c.held[len(c.held)-1].lsb // A decoder takes the count nearest to that of the latest reference frame.
		switch isBack := distance <= 0 || c.measureOrder(picture.lsb+c.orderOffset, referenceLSB) <= 0; {
		case picture.IsIDR, picture.isBFrame && max(distance, -distance) > quarter:
			step = 2
		case !picture.isBFrame && isBack:
			step = max(1, min(maxRunOrder, quarter, 2*quarter-1-c.measureOrder(c.lastLSB, referenceLSB)))
		}
		c.orderOffset, distance = c.orderOffset+step-distance, step
	}
	c.followsLoss = c.followsLoss && picture.isBFrame
	if lsb = picture.lsb + c.orderOffset; distance > 0 {
		c.lastLSB = lsb
	}
	return lsb
}

// markReferences appends the frames that remain beside the next one to kept. It returns the codes that remove the others
// while concealing, and whether the input's marking has that effect too.
func (c *Concealer) markReferences(use *referenceUse, removesAll bool, kept []heldFrame) (_ []heldFrame, marking []int, isValid bool) {
	const removeShortTerm = 1
	sps, number := c.parser.sps, c.outputNumber+1
	maxCount, maxAge := int(min(max(1, sps.MaxNumRefFrames), maxReferenceCount)), 1<<getFrameNumberLength(sps)-1
	isValid = true
	for _, frame := range c.held {
		isNamed, isTooOld := slices.Contains(use.removed, frame.inputNumber), c.isConcealing && number-frame.outputNumber >= maxAge
		if !removesAll && !isNamed && !isTooOld {
			kept = append(kept, frame)
		} else if !isNamed || number-frame.outputNumber != use.number-frame.inputNumber {
			isValid = false
		}
	}
	isValid = isValid && len(c.held)-len(kept) == len(use.removed) && (len(kept) < maxCount || !use.isAdaptive)
	kept = kept[max(0, len(kept)-maxCount+1):]
	for _, frame := range c.held {
		if c.isConcealing && !slices.Contains(kept, frame) {
			marking = append(marking, removeShortTerm, number-frame.outputNumber-1)
		}
	}
	return kept, marking, isValid
}

// replaceFrame returns accessUnit with skipped macroblocks that copy the reference frame which is presented just before lsb.
func (c *Concealer) replaceFrame(accessUnit []byte, picture Picture, lsb int, marking []int) []byte {
	shown := c.held[len(c.held)-1]
	for _, frame := range c.held {
		if c.measureOrder(lsb, frame.lsb) > 0 && (c.measureOrder(lsb, shown.lsb) <= 0 || c.measureOrder(frame.lsb, shown.lsb) > 0) {
			shown = frame
		}
	}
	var data []byte
	for unitType, unit := range IterateHeaders(accessUnit) {
		if !IsSlice(unitType) {
			data = append(append(data, 0, 0, 0, 1), unit...)
		}
	}
	if picture.IsRecoveryPoint && !picture.StartsRefresh() {
		RemoveRecoveryPoint(data, &picture)
	}
	sps, ppsID := c.parser.sps, c.parser.Parameters.findUnusedPPSID()
	return appendUnit(appendUnit(data, buildPPS(ppsID, sps)), buildSkipSlice(sps, ppsID, picture, c.outputNumber+1-shown.outputNumber, marking))
}

// editSlices returns accessUnit, or a copy in which each slice uses only frames in held.
func (c *Concealer) editSlices(accessUnit []byte, picture Picture, marking []int, isMarkingValid bool) []byte {
	units, hasChanged := bytes.Split(accessUnit, ShortStartCode), false
	for index, unit := range units {
		if len(unit) <= 1 || h264syntax.NALUType(unit[0]&0x1f) != h264syntax.NALUTypeNonIDR {
			continue
		}
		use := referenceUse{number: c.inputNumber + 1, isReference: picture.isReference}
		if use.readSlice(unit, c.parser.sps, &c.parser.Parameters); !use.isEditable {
			continue
		}
		if distances, areValid := c.resolveLists(&use); !areValid || !isMarkingValid {
			units[index], hasChanged = replaceReferences(unit, &use, distances, marking, 1<<getFrameNumberLength(c.parser.sps)-1), true
		}
	}
	if !hasChanged {
		return accessUnit
	}
	return bytes.Join(units, ShortStartCode)
}

// resolveLists returns the distances in frame_num of the frames that each list must name, and whether it names those already.
// The latest earlier frame stands in for a missing one.
func (c *Concealer) resolveLists(use *referenceUse) (distances [][]int, areValid bool) {
	areValid = true
	for list, length := range use.listLengths {
		var entries []int
		for _, number := range [][]int{use.named[:use.firstListCount], use.named[use.firstListCount:]}[list] {
			frame := c.held[0]
			for _, later := range c.held {
				if later.inputNumber <= number {
					frame = later
				}
			}
			entries = append(entries, c.outputNumber+1-frame.outputNumber)
			areValid = areValid && entries[len(entries)-1] == use.number-number
		}
		// The default entries would run out. The first list of a B slice starts before the newest frame, which follows it.
		for age := len(use.listLengths) - 1 - list; length > len(c.held) && len(entries) < length; age++ {
			entries, areValid = append(entries, c.outputNumber+1-c.held[max(0, len(c.held)-1-age)].outputNumber), false
		}
		distances = append(distances, entries)
	}
	return distances, areValid
}
