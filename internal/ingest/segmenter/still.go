package segmenter

import (
	"slices"

	"github.com/pocket-arena/sparecast/internal/codec/h264"
)

// Durations in ticks.
const (
	// maxAnnouncedGap is the longest gap in the video that a PTS is believed to announce.
	maxAnnouncedGap = 60 * second
	// repeatTicks is the step between repeated pictures. hls.js gives a segment's last frame the duration of the
	// previous one, so one picture in each segment would leave holes in its buffer.
	repeatTicks = second / 4
)

// stillScreen describes the latest time for which the picture was repeated after the video had timed out.
type stillScreen struct {
	videoTime      int64 // That of the clock when the video stopped.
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
	if unplanned := s.video.frames[s.plannedCount:]; len(unplanned) > 0 {
		if pts := findHighestPTS(unplanned); pts > endTime-maxFrameGap && pts-s.clock.getTime() < maxAnnouncedGap {
			return // The gap has an end, and the next frames will confirm it.
		}
	}
	endTime = s.mapAudioWithoutVideo(endTime)
	s.planFrames(true)
	if s.repeatPictureUntil(endTime) {
		last := s.video.frames[s.plannedCount-1]
		s.still = stillScreen{videoTime: s.clock.getTime(), endDTS: last.DTS + s.clock.frameTicks, endPTS: last.PTS + s.clock.frameTicks}
		s.isFrameQueued, s.output.gaps.HasVideoPause = false, true
	}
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
