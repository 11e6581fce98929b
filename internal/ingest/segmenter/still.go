package segmenter

import (
	"slices"

	"github.com/pocket-arena/sparecast/internal/codec/h264"
)

// Durations in ticks.
const (
	// maxAnnouncedGap is the longest gap inside a run of B-frames for whose end the segments wait.
	maxAnnouncedGap = 60 * second
	// repeatTicks is the step between repeated pictures. hls.js gives a segment's last frame the duration of the
	// previous one, so one picture in each segment would leave holes in its buffer.
	repeatTicks = second / 4
)

// stillScreen describes the latest time for which the picture was repeated after the video had timed out.
type stillScreen struct {
	videoTime      int64 // The DTS at which the video stopped.
	endDTS, endPTS int64 // Of the latest repeated picture, or 0.
}

// delayFrame moves a frame that was overdue behind the repeated picture. It keeps the order of such frames.
func (s *stillScreen) delayFrame(frame *queuedFrame) {
	const compression = 64
	if s.endPTS != 0 {
		frame.DTS = max(frame.DTS, s.endDTS+min(max(0, frame.DTS-s.videoTime), lagMargin*compression/2)/compression)
		frame.PTS = max(frame.PTS, frame.DTS, s.endPTS+min(max(0, frame.PTS-s.videoTime), lagMargin*compression/2)/compression)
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
	heldCount, canRepeat := s.holdFrames(dueTime)
	if !canRepeat {
		return
	}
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
	if s.repeatPictureUntil(endTime) {
		last := s.video.frames[s.plannedCount-1]
		s.still = stillScreen{videoTime: videoTime, endDTS: last.DTS + s.clock.frameTicks, endPTS: last.PTS + s.clock.frameTicks}
		s.isFrameQueued, s.output.gaps.HasVideoPause = false, true
	}
}

// holdFrames returns how many of the last frames must follow the repeated pictures, and leaves them unplanned.
// Those are the frames from the first with a PTS after dueTime, or else a run of B-frames that may be incomplete.
func (s *Segmenter) holdFrames(dueTime int64) (heldCount int, canRepeat bool) {
	now, frames := s.clock.getTime(), s.video.frames
	isDue := func(frame queuedFrame) bool { return frame.PTS <= dueTime }
	if index := slices.IndexFunc(frames[s.plannedCount:], func(frame queuedFrame) bool { return !isDue(frame) }); index >= 0 {
		// If the gap is inside a run, its picture can be shown only with the whole run, which arrives after the gap.
		held := frames[s.plannedCount+index:]
		return len(held), !slices.ContainsFunc(held, isDue) || findHighestPTS(held)-now >= maxAnnouncedGap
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
		return 0, true
	}
	s.plannedCount = min(s.plannedCount, runIndex)
	return len(frames) - runIndex, true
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
		frame := queuedFrame{parameters: last.parameters, isRepeated: true}
		frame.DTS = last.DTS + repeatTicks
		frame.PTS = max(frame.DTS+s.clock.keyframeDelay, shown.PTS+s.clock.frameTicks)
		if shown.PTS+s.clock.frameTicks >= nextDTS {
			// The gap is inside a run of B-frames, which is presented up to the next frame. Only its segments need a frame.
			if nextDTS-open[0].DTS < maxSegmentTicks {
				return hasRepeated
			}
			frame.DTS = max(open[0].DTS+targetTicks, last.DTS+1)
			frame.PTS = max(frame.DTS, shown.PTS+s.clock.frameTicks/32)
		} else if frame.PTS+s.clock.frameTicks >= nextDTS {
			return hasRepeated
		}
		frame.Data, frame.picture = h264.RepeatPicture(last.parameters.annexB, last.Data, last.picture, shown.picture)
		frame.Data = slices.Concat(accessUnitDelimiter, frame.Data)
		s.video.insert(s.plannedCount, frame)
		s.plannedCount, s.mappedCount, hasRepeated = s.plannedCount+1, s.mappedCount+1, true
		if s.fitNewestFrame(); shown.PTS+s.clock.frameTicks >= nextDTS && len(s.getOpenFrames()) > 1 {
			s.cutBefore(len(s.getOpenFrames()) - 1)
		}
	}
}
