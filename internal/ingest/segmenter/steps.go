package segmenter

import (
	"slices"

	"github.com/pocket-arena/sparecast/internal/codec/h264"
	"github.com/pocket-arena/sparecast/internal/media"
)

// limitDTSSteps applies h264.LimitDTSSteps to a segment's frames, which next follows unless it is empty.
//
// Only the last picture before a gap lasts long enough for a long step. If an earlier B-frame is decoded after it, the
// frames that are left may be too few to bridge the gap. That picture is then repeated after the B-frame.
func limitDTSSteps(video, next []media.Sample, pictures []h264.Picture, parameters *activeParameters) ([]media.Sample, []h264.Picture) {
	limited := slices.Concat(video, next)
	if h264.LimitDTSSteps(limited) || len(next) == 0 {
		return limited[:len(video)], pictures
	}
	// The gap is the longest one before the last frames. shownIndex is the picture that it follows.
	presented := slices.SortedFunc(slices.Values(video), media.ComparePTS)
	var gapStart, gapTicks int64
	for rank := max(1, len(presented)-maxRunLength); rank < len(presented); rank++ {
		if step := presented[rank].PTS - presented[rank-1].PTS; step > gapTicks {
			gapStart, gapTicks = presented[rank-1].PTS, step
		}
	}
	shownIndex, lastIndex := 0, 0
	for index, frame := range video {
		if frame.PTS == gapStart {
			shownIndex = index
		} else if frame.PTS < gapStart {
			lastIndex = index
		}
	}
	frameTicks := h264.EstimateFrameTicks(video)
	if lastIndex <= shownIndex || !pictures[shownIndex].IsReference() || gapTicks < 3*frameTicks {
		return limited[:len(video)], pictures
	}
	data, picture := h264.RepeatPicture(parameters.annexB, video[lastIndex].Data, pictures[lastIndex], pictures[shownIndex])
	frame := media.Sample{PTS: gapStart + frameTicks, DTS: limited[lastIndex].DTS + 1, Data: slices.Concat(accessUnitDelimiter, data)}
	bridged := slices.Concat(limited[:lastIndex+1], []media.Sample{frame}, limited[lastIndex+1:])
	if frame.DTS >= bridged[lastIndex+2].DTS || !h264.LimitDTSSteps(bridged) {
		return limited[:len(video)], pictures
	}
	return bridged[:len(video)+1], slices.Insert(pictures, lastIndex+1, picture)
}
