package h264

import (
	"bytes"
	"slices"

	h264syntax "github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"

	"github.com/pocket-arena/sparecast/internal/media"
)

// IntactRun is a sequence of frames that lacks no reference frame after its start.
type IntactRun struct {
	Frames  []media.Sample
	Indexes []int // Of each frame in the input of SplitAtLosses.
}

// SplitAtLosses omits the damaged frames, and divides the others wherever a reference frame is missing before one that
// is not an IDR picture. The first frame after an omission or a loss gets its parameter sets.
func SplitAtLosses(frames []media.Sample) (runs []IntactRun) {
	var parser PictureParser
	previousNumber, hasOmitted, isBroken := -1, false, true // previousNumber is PrevRefFrameNum, or -1 if any frame_num may follow.
	for index, frame := range frames {
		picture := parser.Parse(frame.Data)
		if IsDamaged(frame.Data) {
			hasOmitted, isBroken = true, isBroken || picture.isReference
			continue
		}
		isKnown := parser.Parameters.IsComplete() && parser.sps != nil && !picture.ExtendsFrame()
		if isKnown && previousNumber >= 0 && !parser.sps.GapsInFrameNumValueAllowedFlag {
			isBroken = isBroken || (picture.frameNumber-previousNumber)&(1<<getFrameNumberLength(parser.sps)-1) > 1
		}
		startsRun := len(runs) == 0 || isBroken && !picture.IsIDR
		if startsRun {
			runs = append(runs, IntactRun{})
		}
		if isKnown && index > 0 && (startsRun || hasOmitted) {
			frame.Data = append(parser.Parameters.AppendActive(nil), frame.Data...)
		}
		run := &runs[len(runs)-1]
		run.Frames, run.Indexes, hasOmitted, isBroken = append(run.Frames, frame), append(run.Indexes, index), false, false
		switch {
		case !isKnown:
		case startsRun && picture.IsRecoveryPoint:
			previousNumber = -1 // Its leading pictures may have been dropped, which no later picture needs.
		case !picture.isReference:
			previousNumber = (picture.frameNumber - 1) & (1<<getFrameNumberLength(parser.sps) - 1)
		case parser.resetsReferences(frame.Data):
			previousNumber = 0
		default:
			previousNumber = picture.frameNumber
		}
	}
	return runs
}

// resetsReferences reports whether the access unit that was parsed last, a reference picture, has resetOperation.
func (p *PictureParser) resetsReferences(accessUnit []byte) bool {
	use := referenceUse{isReference: true}
	for unitType, unit := range IterateHeaders(accessUnit) {
		if unitType == h264syntax.NALUTypeNonIDR {
			use.readSlice(unit, p.sps, &p.Parameters)
		}
	}
	return use.isReset
}

// resumePoint describes a generated picture that continues a stream, and copies the frame whose frame_num is lower by distance.
type resumePoint struct {
	next     Picture
	distance int
}

// PrependCopies is PrependIDR for frames that follow earlier after a loss. In place of gray, their missing references show
// the reference frame that earlier presents last, unless the SPS has changed. earlier must start with parameter sets.
func PrependCopies(earlier, frames []media.Sample) (prefix []media.Sample, err error) {
	var parser, laterParser PictureParser
	var shown, last Picture // Of the reference frames and of all, in presentation order.
	nextNumber := -1
	for _, frame := range earlier {
		picture := parser.Parse(frame.Data)
		if !picture.Precedes(last) {
			last = picture
		}
		if !picture.isReference || parser.sps == nil {
			continue
		}
		if parser.resetsReferences(frame.Data) {
			picture, last = Picture{}, Picture{} // Its frame_num and order count become 0.
		}
		if nextNumber = picture.frameNumber + 1; !picture.Precedes(shown) {
			shown = picture
		}
	}
	laterParser.Parse(frames[0].Data)
	before, after := parser.Parameters.active, laterParser.Parameters.active
	if nextNumber < 0 || before == nil || after == nil || !bytes.Equal(before.unit, after.unit) {
		return PrependIDR(frames)
	}
	return buildPrefix(frames, &resumePoint{
		next:     Picture{isReference: true, frameNumber: nextNumber, lsb: last.lsb + 2},
		distance: max(1, (nextNumber-shown.frameNumber)&(1<<getFrameNumberLength(parser.sps)-1)),
	})
}

// NeedsEarlierFrames reports whether frames, which start at a recovery point, have a leading picture or name a reference
// frame that precedes them. A strict decoder that starts there fails. parameters must be complete.
func NeedsEarlierFrames(frames []media.Sample, parameters *ParameterSets) bool {
	frames = slices.Clone(frames[:min(len(frames), maxReferenceAge)])
	if end := slices.IndexFunc(frames, func(frame media.Sample) bool { return frame.IsKeyframe }); end > 0 {
		frames = frames[:end]
	}
	if slices.MinFunc(frames, media.ComparePTS).PTS < frames[0].PTS {
		return true
	}
	frames[0].Data = append(parameters.AppendActive(nil), frames[0].Data...)
	uses, maxCount := listReferenceUses(frames)
	return !canDecode(uses, nil, maxCount)
}
