package mpegts

import "slices"

// LimitDTSSteps lowers DTS until each step is less than twice the time for which the frame before it is
// presented. After a longer step, Media Source Extensions discard the video up to the next keyframe.
// B-frames cause such a step wherever frames were dropped, because the gap reaches the DTS later than the PTS.
//
// The first and the last DTS stay, so the frames span the same time. DTS must increase, and still do.
func LimitDTSSteps(frames []Frame) {
	timestamps := make([]int64, len(frames))
	for index, frame := range frames {
		timestamps[index] = frame.PTS
	}
	slices.Sort(timestamps)
	for index := 1; index < len(frames)-1; index++ {
		previous := frames[index-1]
		if next, _ := slices.BinarySearch(timestamps, previous.PTS+1); next < len(timestamps) {
			frames[index].DTS = min(frames[index].DTS, previous.DTS+(timestamps[next]-previous.PTS)*15/8)
		}
	}
}
