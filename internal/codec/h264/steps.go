package h264

import (
	"slices"

	"github.com/pocket-arena/sparecast/internal/media"
)

// LimitDTSSteps moves DTS until each step is less than twice the time for which the frame before it is
// presented. After a longer step, Media Source Extensions discard the video up to the next keyframe.
// B-frames cause such a step wherever frames were dropped, because the gap reaches the DTS later than the PTS.
//
// A gap is spread over the following frames. What remains at the last frame is spread over the preceding
// ones, unless a DTS would reach its PTS.
//
// The first and the last DTS stay, so the frames span the same time. DTS must increase, and still do. It reports
// whether every step is short enough.
func LimitDTSSteps(frames []media.Sample) (isLimited bool) {
	if len(frames) < 3 {
		return true
	}
	maxSteps := listMaxDTSSteps(frames)
	for index := 1; index < len(frames)-1; index++ {
		frames[index].DTS = min(frames[index].DTS, frames[index-1].DTS+maxSteps[index-1])
	}
	start := len(frames) - 1
	for dts := frames[start].DTS; dts-frames[start-1].DTS > maxSteps[start-1]; {
		start--
		if dts -= maxSteps[start]; start == 0 || dts >= frames[start].PTS {
			return false
		}
	}
	for index := len(frames) - 2; index >= start; index-- {
		frames[index].DTS = frames[index+1].DTS - maxSteps[index]
	}
	return true
}

// listMaxDTSSteps returns the longest step after each frame. The frame that is presented last gets the median.
func listMaxDTSSteps(frames []media.Sample) []int64 {
	timestamps, maxSteps := make([]int64, len(frames)), make([]int64, len(frames))
	for index, frame := range frames {
		timestamps[index] = frame.PTS
	}
	slices.Sort(timestamps)
	for index, frame := range frames {
		maxSteps[index] = media.TimestampMask
		if next, _ := slices.BinarySearch(timestamps, frame.PTS+1); next < len(timestamps) {
			maxSteps[index] = (timestamps[next] - frame.PTS) * 15 / 8
		}
	}
	last := slices.IndexFunc(frames, func(frame media.Sample) bool { return frame.PTS == timestamps[len(frames)-1] })
	maxSteps[last] = slices.Sorted(slices.Values(maxSteps))[(len(frames)-1)/2]
	return maxSteps
}
