package mpegts

import "slices"

// LeadingGap is a video gap that precedes a segment's pictures, but follows its first DTS. B-frames cause
// that, because each DTS is then the PTS of an earlier frame. The zero value is no gap.
type LeadingGap struct {
	// FrameCount is the number of frames whose DTS precedes the gap.
	FrameCount int
	// EndTicks is the 33-bit DTS at which the segment starts without the gap.
	EndTicks   int64
	frameTicks int64
}

// findLeadingGap ignores gaps of up to 1 s.
func findLeadingGap(video []Frame) LeadingGap {
	startPTS := slices.MinFunc(video, comparePTS).PTS
	count := slices.IndexFunc(video, func(frame Frame) bool { return frame.DTS >= startPTS-TicksPerSecond })
	if count <= 0 {
		return LeadingGap{}
	}
	frameTicks := estimateFrameTicks(video)
	endTicks := min(startPTS, video[count].DTS) - int64(count)*frameTicks
	if endTicks-video[0].DTS <= TicksPerSecond {
		return LeadingGap{}
	}
	return LeadingGap{FrameCount: count, EndTicks: endTicks & TimestampMask, frameTicks: frameTicks}
}

// removeFrom raises the DTS before the gap. No PTS changes.
func (g LeadingGap) removeFrom(video []Frame) {
	for index := range g.FrameCount {
		video[index].DTS = UnwrapTimestamp(g.EndTicks, video[index].DTS) + int64(index)*g.frameTicks
	}
}
