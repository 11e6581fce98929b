package segmenter

import (
	"math"
	"slices"

	"github.com/pocket-arena/sparecast/internal/codec/h264"
	"github.com/pocket-arena/sparecast/internal/media"
)

// hls.js assumes that the DTS step to the next segment equals the last one inside a segment, and moves the next frames
// by the difference: a gap near the end freezes the picture for as long again. So such a segment ends with padding:
// repetitions of its last picture, media.PaddingTicks apart. See journal/bugs/short-stills-in-b-frames.md.

// countPaddingFrames returns a number of frames at frameRate that holds two of each rendition, which may omit frames.
func countPaddingFrames(frameRate float64) int {
	const minRenditionRate = 24
	return 2 * int(math.Ceil(frameRate/minRenditionRate))
}

// needsPadding reports whether the last count steps up to endDTS hold a gap, and differ.
func needsPadding(video []media.Sample, endDTS int64, count int) bool {
	shortestStep, longestStep := maxSegmentTicks, int64(0)
	for _, frame := range slices.Backward(video[max(0, len(video)-count):]) {
		shortestStep, longestStep = min(shortestStep, endDTS-frame.DTS), max(longestStep, endDTS-frame.DTS)
		endDTS = frame.DTS
	}
	return longestStep >= minGapTicks && (longestStep-shortestStep > maxJitter || len(video) == 1)
}

// allowsPadding reports whether a repetition may follow frames. It would be output too early after a lookahead frame.
// After a recovery point that starts the stream, it would take the frame_num of a dropped leading picture.
func allowsPadding(frames []queuedFrame) bool {
	return !slices.ContainsFunc(frames, isLookahead) && (len(frames) > 1 || !frames[0].picture.IsRecoveryPoint)
}

// findLastPicture returns the frame that is on the screen at the end of the oldest cut, and a lower bound for the next PTS.
func (s *Segmenter) findLastPicture(c cut) (shown queuedFrame, nextPTS int64) {
	later := s.video.frames[c.frameCount:s.plannedCount]
	shown, nextPTS = slices.MaxFunc(s.video.frames[:c.frameCount], comparePTS), slices.MinFunc(later, comparePTS).PTS
	for _, pending := range s.listPendingFrames(0, shown) {
		if pending.PTS < c.endDTS {
			shown = pending
		} else {
			nextPTS = min(nextPTS, pending.PTS)
		}
	}
	if later[0].IsKeyframe || later[0].isRepeated || findHighestPTS(later) > later[0].PTS {
		return shown, nextPTS
	}
	return shown, min(nextPTS, max(c.endDTS, shown.PTS+s.clock.frameTicks)) // B-frames of its run may follow.
}

// padOldestCut returns the output frames of the oldest cut, which a planned frame follows, with any padding that they need.
// The offsets convert the timeline's timestamps to those of video.
func (s *Segmenter) padOldestCut(video []media.Sample, pictures []h264.Picture, frameRate float64, dtsOffset, ptsOffset int64) ([]media.Sample, []h264.Picture) {
	c, count, stepped := s.cuts[0], countPaddingFrames(frameRate), video
	frames := s.video.frames[:c.frameCount]
	if frames[0].role == startsLaterPart && len(video) < count { // A player may also load the whole segment.
		earlier, _ := splitFrames(s.parts.video.frames)
		stepped = slices.Concat(earlier, video)
	}
	if !needsPadding(stepped, c.endDTS+dtsOffset, count) || !allowsPadding(frames) {
		return video, pictures
	}
	shown, nextPTS := s.findLastPicture(c)
	last, parameters, duration := video[len(video)-1], frames[len(frames)-1].parameters, int64(count)*media.PaddingTicks
	dts, pts := c.endDTS+dtsOffset-duration, nextPTS+ptsOffset-duration
	if dts <= last.DTS || pts-duration <= max(shown.PTS+ptsOffset, slices.MaxFunc(video, media.ComparePTS).PTS) || pts < dts {
		return video, pictures
	}
	data, picture := h264.RepeatPicture(parameters.annexB, last.Data, pictures[len(video)-1], shown.picture)
	padding := slices.Repeat([]media.Sample{{Data: slices.Concat(accessUnitDelimiter, data)}}, count)
	for index := range padding {
		padding[index].PTS, padding[index].DTS = pts+int64(index)*media.PaddingTicks, dts+int64(index)*media.PaddingTicks
	}
	// The step to the padding is limited like that to a next segment.
	video, pictures = limitDTSSteps(video, padding[:1], pictures, parameters)
	return append(video, padding...), append(pictures, slices.Repeat([]h264.Picture{picture}, count)...)
}
