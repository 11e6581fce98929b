package mpegts

import (
	"slices"

	"github.com/pocket-arena/sparecast/internal/codec/aac"
	"github.com/pocket-arena/sparecast/internal/codec/h264"
	"github.com/pocket-arena/sparecast/internal/media"
)

// MinGapTicks is the shortest gap in a track that is reported.
const MinGapTicks = media.TicksPerSecond / 4

// MeasureTrackGap returns the sum of the gaps between the video frames, which last frameTicks, minus that of the audio.
func MeasureTrackGap(video, audio []media.Sample, frameTicks int64) (ticks int64) {
	for index := 1; index < len(video); index++ {
		if gap := video[index].DTS - video[index-1].DTS - frameTicks; gap >= max(MinGapTicks, frameTicks) {
			ticks += gap
		}
	}
	for index := 1; index < len(audio); index++ {
		if gap := audio[index].PTS - audio[index-1].PTS - aac.GetAudioTicks(audio[index].Data); gap >= MinGapTicks {
			ticks -= gap
		}
	}
	return ticks
}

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
