package segmenter

import (
	"slices"

	"github.com/pocket-arena/sparecast/internal/codec/h264"
	"github.com/pocket-arena/sparecast/internal/media"
)

// limitDTSSteps applies h264.LimitDTSSteps to a segment's frames, which next follows unless it is empty.
// It calls bridgeGaps if the frames after a gap are too few to share its step.
func limitDTSSteps(video, next []media.Sample, pictures []h264.Picture, parameters *activeParameters) ([]media.Sample, []h264.Picture) {
	limited := slices.Concat(video, next)
	if h264.LimitDTSSteps(limited) || len(next) == 0 {
		return limited[:len(video)], pictures
	}
	bridged, bridgedPictures := bridgeGaps(slices.Concat(video, next), slices.Clone(pictures), parameters)
	if !h264.LimitDTSSteps(bridged) {
		return limited[:len(video)], pictures
	}
	return bridged[:len(bridgedPictures)], bridgedPictures
}

// bridgeGaps repeats the last picture before each gap after any earlier B-frame that is decoded later, because only that
// picture lasts long enough for a long step. The last of frames belongs to the next segment.
func bridgeGaps(frames []media.Sample, pictures []h264.Picture, parameters *activeParameters) ([]media.Sample, []h264.Picture) {
	frameTicks, presented := h264.EstimateFrameTicks(frames[:len(pictures)]), slices.SortedFunc(slices.Values(frames), media.ComparePTS)
	for rank, shown := range presented[:len(presented)-1] {
		if presented[rank+1].PTS-shown.PTS < 3*frameTicks {
			continue
		}
		shownIndex, lastIndex := 0, 0
		for index, frame := range frames[:len(pictures)] {
			if frame.PTS == shown.PTS {
				shownIndex = index
			} else if frame.PTS < shown.PTS {
				lastIndex = index
			}
		}
		last := frames[lastIndex]
		step := min(frameTicks, (frames[lastIndex+1].DTS-last.DTS)/2)
		if lastIndex <= shownIndex || !pictures[shownIndex].IsReference() || step <= 0 {
			continue
		}
		data, picture := h264.RepeatPicture(parameters.annexB, last.Data, pictures[lastIndex], pictures[shownIndex])
		frame := media.Sample{PTS: shown.PTS + frameTicks, DTS: last.DTS + step, Data: slices.Concat(accessUnitDelimiter, data)}
		frames, pictures = slices.Insert(frames, lastIndex+1, frame), slices.Insert(pictures, lastIndex+1, picture)
	}
	return frames, pictures
}
