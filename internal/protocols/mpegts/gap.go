package mpegts

import (
	"slices"

	"github.com/pocket-arena/sparecast/internal/codec/h264"
	"github.com/pocket-arena/sparecast/internal/media"
)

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
func findLeadingGap(video []media.Sample) LeadingGap {
	startPTS := slices.MinFunc(video, media.ComparePTS).PTS
	count := slices.IndexFunc(video, func(frame media.Sample) bool { return frame.DTS >= startPTS-media.TicksPerSecond })
	if count <= 0 {
		return LeadingGap{}
	}
	frameTicks := h264.EstimateFrameTicks(video)
	endTicks := min(startPTS, video[count].DTS) - int64(count)*frameTicks
	if endTicks-video[0].DTS <= media.TicksPerSecond {
		return LeadingGap{}
	}
	return LeadingGap{FrameCount: count, EndTicks: endTicks & media.TimestampMask, frameTicks: frameTicks}
}

// removeFrom raises the DTS before the gap. No PTS changes.
func (g LeadingGap) removeFrom(video []media.Sample) {
	for index := range g.FrameCount {
		video[index].DTS = media.UnwrapTimestamp(g.EndTicks, video[index].DTS) + int64(index)*g.frameTicks
	}
}
