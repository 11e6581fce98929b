package h264

import (
	"slices"

	"github.com/pocket-arena/sparecast/internal/media"
)

// SplitAtLosses divides frames at each recovery point that directly follows a gap in frame_num, and so lost reference frames.
// It gives the first frame of such a run its parameter sets.
func SplitAtLosses(frames []media.Sample) (runs [][]media.Sample) {
	var parser PictureParser
	start, nextNumber := 0, -1
	for index, frame := range frames {
		picture := parser.Parse(frame.Data)
		if !parser.Parameters.IsComplete() || parser.sps == nil || picture.ExtendsFrame() {
			continue
		}
		isGap := nextNumber >= 0 && (picture.frameNumber-nextNumber)&(1<<getFrameNumberLength(parser.sps)-1) != 0 && !parser.sps.GapsInFrameNumValueAllowedFlag
		if isGap && picture.IsRecoveryPoint {
			frames[index].Data = append(parser.Parameters.AppendActive(nil), frame.Data...)
			runs, start = append(runs, frames[start:index]), index
		}
		if nextNumber = picture.frameNumber; picture.IsRecoveryPoint {
			nextNumber = -1 // Its leading pictures may have been dropped, which no later picture needs.
		} else if picture.isReference {
			nextNumber++
		}
	}
	return append(runs, frames[start:])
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
