package segmenter

import (
	"math"
	"slices"

	"github.com/pocket-arena/sparecast/internal/media"
)

// repeatTicks is the step between repeated pictures. hls.js gives a segment's last frame the duration of the
// previous one, so one picture in each segment would leave holes in its buffer.
const repeatTicks = second / 4

// stillScreen describes the latest time for which the picture was repeated after the video had timed out.
type stillScreen struct {
	videoTime      int64 // The DTS at which the video stopped.
	endDTS, endPTS int64 // Of the latest repeated picture, or 0.
}

// delayFrame moves a frame that was overdue behind the repeated picture. It keeps the order of such frames, which are
// near the start of the still screen if an encoder has held them, or near its end if they are late.
func (s *stillScreen) delayFrame(frame *queuedFrame) {
	const compression, startTicks, endTicks = 64, 16 * second, maxTrackSkew + 2*second // In sum, less than lagMargin.
	compress := func(time, end int64) int64 {
		return end + (min(max(0, time-s.videoTime), startTicks)+max(0, time-max(s.videoTime+startTicks, end-endTicks)))/compression
	}
	if s.endPTS != 0 {
		frame.DTS = max(frame.DTS, compress(frame.DTS, s.endDTS))
		frame.PTS = max(frame.PTS, frame.DTS, compress(frame.PTS, s.endPTS))
	}
}

// continueStillScreen lets segments continue while the video has timed out.
func (s *Segmenter) continueStillScreen() {
	if s.arrivals.video.otherTicks <= videoTimeout || s.mappedCount < len(s.video.frames) || !s.isDecoding {
		return
	}
	wait := s.arrivals.video.getWait(videoTimeout)
	if wait >= maxTrackSkew && s.arrivals.video.otherTicks <= maxTrackSkew { // A slow encoder may lag by more.
		return
	}
	endTime := s.audio.getArrivedEnd() - wait - maxJitter
	for _, frame := range s.audio.frames[s.audio.mappedCount:] {
		if frame.inputStep < -maxAudioDelay {
			endTime -= frame.inputStep
		}
	}
	dueTime, offset := max(endTime-maxFrameGap, s.clock.getTime()+maxCommonGap), s.clock.offset
	count, canRepeat := s.findStillRun(dueTime)
	if !canRepeat {
		return
	}
	if count > 0 {
		s.planStillRun(count, dueTime)
	}
	heldCount := s.holdFrames(dueTime)
	endTime = s.mapAudioWithoutVideo(endTime)
	s.planFrames(true, heldCount)
	videoTime := s.clock.getTime()
	for index := range heldCount {
		frame := &s.video.frames[s.plannedCount+index]
		if videoTime = min(videoTime, frame.DTS); frame.PTS > dueTime {
			frame.PTS += s.clock.offset - offset // It follows the audio's jumps.
			endTime = min(endTime, frame.PTS-lagMargin)
		}
	}
	for index := range s.lookahead {
		s.lookahead[index].PTS += s.clock.offset - offset
		endTime = min(endTime, s.lookahead[index].PTS-lagMargin)
	}
	if s.repeatPictureUntil(endTime) || count > 0 {
		last := s.video.frames[s.plannedCount-1]
		s.still = stillScreen{videoTime: videoTime, endDTS: last.DTS + s.clock.frameTicks, endPTS: last.PTS + s.clock.frameTicks}
		s.isFrameQueued, s.output.gaps.HasVideoPause = false, true
	}
}

// findStillRun returns the number of unplanned frames up to the last that dueTime has reached, if a lookahead frame is
// among them. canRepeat is false while the rest of their run is due soon.
func (s *Segmenter) findStillRun(dueTime int64) (count int, canRepeat bool) {
	frames := s.video.frames[s.plannedCount:s.mappedCount]
	stillPTS, nextPTS := int64(0), int64(math.MaxInt64)
	for index, frame := range frames {
		if frame.PTS > dueTime {
			nextPTS = min(nextPTS, frame.PTS)
		} else if stillPTS = max(stillPTS, frame.PTS); nextPTS != math.MaxInt64 {
			count = index + 1
		}
	}
	if count > 0 && !needsLookahead(stillPTS, nextPTS, findHighestPTS(frames[:count])) {
		return 0, false
	}
	// Decoding must be able to start at such a frame, so it cannot be a lookahead frame.
	startsDecoding := func(frame queuedFrame) bool {
		return frame.IsKeyframe || frame.picture.IsRecoveryPoint && (frame.followsJump && !frame.keepsReferences || s.plannedCount == 0)
	}
	if slices.ContainsFunc(frames[:count], func(frame queuedFrame) bool { return frame.PTS > dueTime && startsDecoding(frame) }) {
		return 0, true
	}
	return count, true
}

// holdFrames returns how many of the last frames must follow the repeated pictures, and leaves them unplanned.
// Those are the frames from the first with a PTS after dueTime, or else a run of B-frames that may be incomplete.
func (s *Segmenter) holdFrames(dueTime int64) (heldCount int) {
	now, frames := s.clock.getTime(), s.video.frames
	if index := slices.IndexFunc(frames[s.plannedCount:], func(frame queuedFrame) bool { return frame.PTS > dueTime }); index >= 0 {
		return len(frames) - s.plannedCount - index
	}
	runIndex := len(frames) - 1
	for index := runIndex; index >= s.openIndex && !frames[index].isRepeated; index-- {
		if frames[index].PTS > frames[runIndex].PTS {
			runIndex = index
		}
	}
	// The PTS of a complete run are within the reorder delay of its last DTS.
	first, delay := frames[runIndex], s.clock.keyframeDelay
	if runIndex <= s.openIndex || first.isRepeated || first.IsKeyframe || delay == 0 || first.PTS <= now+delay+s.clock.frameTicks/2 {
		return 0
	}
	s.plannedCount = min(s.plannedCount, runIndex)
	return len(frames) - runIndex
}

// mapAudioWithoutVideo maps the audio up to endTime, before which no more video is expected, and returns how far it got.
// Its jumps count for the video too.
func (s *Segmenter) mapAudioWithoutVideo(endTime int64) int64 {
	audio, now := &s.audio, s.clock.getTime()
	for audio.mappedCount < len(audio.frames) {
		frame, end := &audio.frames[audio.mappedCount], max(audio.end, now)
		if gap := audio.getTime(*frame, end) - end; gap > maxFrameGap && end+gap < endTime || frame.inputStep < -maxAudioDelay {
			audio.offset, s.clock.offset, endTime, frame.inputStep = audio.offset-gap, s.clock.offset-gap, endTime-gap, 0
			s.hasJumped = true
		}
		if audio.getTime(*frame, end) >= endTime {
			break
		}
		audio.mapNextFrame(end)
	}
	return min(endTime, audio.end)
}

// repeatPictureUntil plans repeated pictures from the last planned frame up to nextDTS, before which no other frame follows.
func (s *Segmenter) repeatPictureUntil(nextDTS int64) (hasRepeated bool) {
	for {
		open := s.getOpenFrames()
		last, shown := open[len(open)-1], slices.MaxFunc(open, comparePTS)
		dts := last.DTS + repeatTicks
		pts := max(dts+s.clock.keyframeDelay, shown.PTS+s.clock.frameTicks)
		for _, pending := range s.listPendingFrames(s.openIndex, shown) {
			if pending.PTS < pts+s.clock.frameTicks {
				shown, pts = pending, max(pts, pending.PTS+s.clock.frameTicks)
			}
		}
		if shown.PTS+s.clock.frameTicks >= nextDTS {
			// The gap is inside a run of B-frames, which is presented up to the next frame. Only its segments need a frame.
			if nextDTS-open[0].DTS < maxSegmentTicks {
				return hasRepeated
			}
			dts = max(open[0].DTS+targetTicks, last.DTS+1)
			pts = max(dts, shown.PTS+s.clock.frameTicks/32)
		} else if pts+s.clock.frameTicks >= nextDTS {
			return hasRepeated
		}
		s.insertRepetition(s.plannedCount, shown.picture, pts, dts)
		s.plannedCount, hasRepeated = s.plannedCount+1, true
		if s.fitNewestFrame(); shown.PTS+s.clock.frameTicks >= nextDTS && len(s.getOpenFrames()) > 1 {
			s.cutBefore(len(s.getOpenFrames()) - 1)
		}
	}
}

func (s *Segmenter) recordEmittedFrames(frames []queuedFrame) {
	for _, frame := range frames[max(0, len(frames)-2*maxRunLength):] {
		s.emitted = append(s.emitted, queuedFrame{Sample: media.Sample{PTS: frame.PTS}, picture: frame.picture, isRepeated: frame.isRepeated})
	}
	// Repetitions must not displace a frame that is still to be presented.
	for len(s.emitted) > 2*maxRunLength {
		index := max(0, slices.IndexFunc(s.emitted[:maxRunLength], func(frame queuedFrame) bool { return frame.isRepeated }))
		s.emitted = slices.Delete(s.emitted, index, index+1)
	}
}

// listPendingFrames returns the frames before index that are presented after shown, in that order. They exist where
// a cut has divided a run of B-frames, as that of a part may.
func (s *Segmenter) listPendingFrames(index int, shown queuedFrame) []queuedFrame {
	pending := slices.DeleteFunc(slices.Concat(s.emitted, s.video.frames[max(0, index-maxRunLength):index]), func(frame queuedFrame) bool {
		return frame.PTS <= shown.PTS || !shown.picture.Precedes(frame.picture)
	})
	slices.SortFunc(pending, comparePTS)
	return pending
}
