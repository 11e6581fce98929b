package segmenter

import (
	"slices"

	"github.com/pocket-arena/sparecast/internal/codec/aac"
	"github.com/pocket-arena/sparecast/internal/codec/h264"
	"github.com/pocket-arena/sparecast/internal/media"
)

// offsetChange is a change of the tracks' offsets.
type offsetChange struct{ video, audio int64 }

// mapVideo moves video frames to the timeline, until one has a step that the audio has yet to explain.
func (s *Segmenter) mapVideo(isFinal bool) error {
	for s.mappedCount < len(s.video.frames) {
		frame := &s.video.frames[s.mappedCount]
		pts, dts, kind := s.clock.measureStep(frame)
		shift, isDecided := s.decideVideoStep(frame, dts, kind, isFinal)
		if !isDecided {
			return nil
		}
		frame.PTS, frame.DTS, s.unmappedTicks = pts+shift, dts+shift, s.unmappedTicks-frame.inputStep
		if kind != stepOrdinary || shift != 0 {
			s.moveEarlierFrames(frame, dts, shift)
		}
		if canMarkJump(frame.picture) && !frame.isUndecodable {
			// After a loss, a preroll would give wrong references to the leading pictures of a recovery point.
			if s.hasLongLoss && !frame.IsKeyframe {
				s.hasJumped, s.mayLackReferences = true, true
			}
			if s.hasLongLoss = false; s.hasJumped {
				s.markJump(frame)
			}
		}
		if step := frame.DTS - s.clock.getTime(); step > maxFrameGap {
			s.keyframeTime, s.output.gaps.HasVideoPause = s.keyframeTime+step-s.clock.frameTicks, true
		} else if step > minGapTicks && s.isDecoding {
			s.shortPauseTicks += step - s.clock.frameTicks
		}
		s.clock.advance(frame, shift)
		if err := s.checkKeyframeInterval(frame.picture); err != nil {
			s.video.truncate(s.mappedCount)
			return err
		}
		s.mappedCount++
		s.insertLookaheadCopies(s.mappedCount - 1)
		s.planFrames(false, 0)
		s.mapAudio(s.clock.getTime(), false)
	}
	return nil
}

// decideVideoStep returns the change of the video's offset at frame, whose DTS would be dts without it.
func (s *Segmenter) decideVideoStep(frame *queuedFrame, dts int64, kind stepKind, isFinal bool) (shift int64, isDecided bool) {
	audio, previous := &s.audio, s.loneStep
	if s.loneStep = (offsetChange{}); previous.video > 0 && getDistance(dts-s.clock.getTime(), previous.video) <= 2*s.clock.frameTicks {
		audio.offset -= previous.audio // Only the previous frame's timestamp was wrong.
		return -previous.video, true
	}
	if kind == stepOrdinary {
		return 0, true
	}
	videoEnd := s.clock.getTime() + s.clock.frameTicks
	// If the video steps alone, it resumes at resumeTime.
	resumeTime := max(videoEnd+frame.arrival.absenceTicks, s.still.endDTS)
	// Audio that passes aloneTime has not stepped. In sparse video, the step may hide one more gap.
	aloneTime := resumeTime + maxJumpSpread + min(s.clock.getGapTicksNear(videoEnd), maxFrameGap/2)
	// The gap in the presentation is later than that in the DTS, unless it was in the encoder's input.
	gapStart, gapEnd := videoEnd, dts
	if earlier := s.video.frames[s.plannedCount:s.mappedCount]; len(earlier) == 0 || findHighestPTS(earlier) < dts-maxJitter {
		gapStart, gapEnd = gapStart+s.clock.keyframeDelay, gapEnd+min(s.clock.keyframeDelay, max(0, media.UnwrapTimestamp(frame.PTS-frame.DTS, 0)))
	}
	for index, audioFrame := range audio.frames[audio.mappedCount:] {
		pts := audio.getTime(audioFrame, s.clock.getTime())
		switch {
		case kind == stepForward && audioFrame.inputStep < -maxJitter && dts-videoEnd < maxFrameGap:
			return 0, true // The gap is kept, and the audio's step is decided when the video has passed it.
		case kind == stepForward && audioFrame.inputStep < -maxAudioDelay, kind == stepForward && pts+aac.GetAudioTicks(audioFrame.Data) > gapEnd:
			return s.removeCommonGaps(gapStart, gapEnd), true
		case kind == stepBackward && (audioFrame.inputStep < -maxJitter && getDistance(pts, dts) <= maxTrackSkew || startsOnClock(audioFrame, pts, videoEnd-dts)):
			offset := audio.offset
			for range index {
				if gap := audio.getTime(audio.frames[audio.mappedCount], videoEnd) - max(audio.end, videoEnd); gap > maxTrackSkew {
					audio.offset -= gap
				}
				audio.mapNextFrame(videoEnd)
			}
			shift = max(videoEnd-dts, audio.end-pts)
			audio.offset, audio.frames[audio.mappedCount].inputStep = offset+shift, 0
			return shift, true
		case audioFrame.arrival.index > frame.arrival.index && pts > aloneTime && (kind == stepBackward || pts < dts-maxTrackSkew):
			s.loneStep.video = chooseOffset(s.clock.offset, s.clock.offset+resumeTime-dts, audio.offset) - s.clock.offset
			return s.loneStep.video, true
		}
	}
	latestDTS := s.video.frames[len(s.video.frames)-1].DTS
	if !isFinal && max(s.unmappedTicks-frame.inputStep, media.UnwrapTimestamp(latestDTS-frame.DTS, 0)) < s.getAudioWait() {
		return 0, false
	}
	// Audio that has timed out keeps its relation to the video.
	if kind == stepForward {
		return s.removeCommonGaps(gapStart, gapEnd), true
	}
	for audio.mappedCount < len(audio.frames) && audio.frames[audio.mappedCount].inputStep >= -maxJitter &&
		audio.getTime(audio.frames[audio.mappedCount], videoEnd) < resumeTime+maxJumpSpread {
		audio.mapNextFrame(videoEnd)
	}
	shift = resumeTime - dts
	audio.offset, s.loneStep = audio.offset+shift, offsetChange{video: shift, audio: shift}
	return shift, true
}

// startsOnClock reports whether an audio frame starts or resumes its track on the clock of a video that has stepped back by
// backTicks. pts is its time on the former clock. A track that was absent at the step has no step of its own to show that.
func startsOnClock(frame queuedFrame, pts, backTicks int64) bool {
	formerDistance, distance := getDistance(pts, frame.arrival.videoTime), getDistance(pts+backTicks, frame.arrival.videoTime)
	if frame.startsTrack { // Nothing has shown a second clock yet.
		return distance < formerDistance+maxJumpSpread
	}
	return frame.arrival.absenceTicks > 0 && distance < min(formerDistance, maxJumpSpread)
}

// chooseOffset returns the offset of a track that has stepped alone. That is the estimate, unless the track has
// evidently returned to the other's clock.
func chooseOffset(previous, estimate, other int64) int64 {
	if getDistance(estimate, other) < min(maxJumpSpread, getDistance(estimate, previous)/2) {
		return other
	}
	return estimate
}

// removeCommonGaps maps the audio in a gap of the video from start to end, and removes each long part
// that has no audio either. It changes the audio's offset, and returns that change.
func (s *Segmenter) removeCommonGaps(start, end int64) (shift int64) {
	audio, maxGap := &s.audio, int64(maxFrameGap)
	if audio.isMapped && audio.end > start-maxCommonGap && s.clock.getGapTicksNear(start) == 0 {
		maxGap = maxCommonGap
	}
	for {
		next := end + shift
		if audio.mappedCount < len(audio.frames) && audio.frames[audio.mappedCount].inputStep >= -maxAudioDelay {
			next = min(next, audio.getTime(audio.frames[audio.mappedCount], start))
		}
		isAtEnd := next == end+shift
		if audio.isMapped {
			start = max(start, audio.end)
		}
		if gap := next - start; gap > maxGap-s.clock.frameTicks {
			shift, audio.offset = shift-gap, audio.offset-gap
		}
		if isAtEnd || start >= end+shift {
			return shift
		}
		audio.mapNextFrame(start)
	}
}

// moveEarlierFrames follows a step to frame, whose DTS was dts before it changed by shift. An encoder with B-frames
// derives each DTS from an earlier PTS, so a forward step in its input shows in the PTS of a few earlier frames.
// Those move with frame. The first among them that canMarkJump accepts gets the discontinuity, or else the next one does.
func (s *Segmenter) moveEarlierFrames(frame *queuedFrame, dts, shift int64) {
	earlier := s.video.frames[s.plannedCount:s.mappedCount]
	isInEncoderInput, keyframeIndex := false, -1
	for index := range earlier {
		if other := &earlier[index]; dts > s.clock.getTime() && other.PTS >= dts-maxJitter {
			other.PTS, isInEncoderInput = other.PTS+shift, true
			if shift != 0 && keyframeIndex < 0 && canMarkJump(other.picture) && !other.isUndecodable {
				keyframeIndex = index
			}
		}
	}
	for index := range s.lookahead {
		if dts > s.clock.getTime() {
			s.lookahead[index].PTS, isInEncoderInput = s.lookahead[index].PTS+shift, true
		}
	}
	isPause := frame.DTS-s.clock.getTime() > maxFrameGap
	s.hasLongLoss = s.hasLongLoss || isPause && !isInEncoderInput
	// So is a shorter gap that the frame rate does not explain, and one of several in succession.
	isPause = isPause || frame.DTS-s.clock.getTime() > maxCommonGap && (s.clock.shorterStep <= minGapTicks || len(s.lookahead) > 0 ||
		slices.ContainsFunc(earlier, func(other queuedFrame) bool { return other.isRepeated || other.PTS-other.DTS > maxFrameGap }))
	// A pause must precede the frames that are presented after it, or the repeated picture could not.
	for index := len(earlier) - 1; isPause && index >= 0 && earlier[index].PTS >= frame.DTS-maxJitter; index-- {
		earlier[index].DTS = max(earlier[index].DTS, frame.DTS-int64(len(earlier)-index)*s.clock.frameTicks)
	}
	if shift != 0 {
		s.hasJumped, s.mayLackReferences = true, s.mayLackReferences || !isInEncoderInput
	}
	if keyframeIndex >= 0 {
		s.markJump(&earlier[keyframeIndex])
	}
}

// markJump assigns the pending jumps to frame, which may have an earlier one.
func (s *Segmenter) markJump(frame *queuedFrame) {
	frame.keepsReferences = !frame.IsKeyframe && !s.mayLackReferences && (frame.keepsReferences || !frame.followsJump)
	frame.followsJump, s.hasJumped, s.mayLackReferences = true, false, false
}

// canMarkJump reports whether picture may get the discontinuity of a jump. A job gets no preroll across a
// discontinuity, so one at an intra refresh would freeze the renditions until that refresh is complete.
func canMarkJump(picture h264.Picture) bool {
	return picture.IsRandomAccess() && !picture.StartsRefresh()
}
