package segmenter

import (
	"slices"

	"github.com/pocket-arena/sparecast/internal/codec/h264"
)

// maxAnnouncedGap is the longest gap in the video that a PTS is believed to announce.
const maxAnnouncedGap = 60 * second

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
	s.repeatPictureUntil(endTime)
	s.output.gaps.HasVideoPause = s.output.gaps.HasVideoPause || s.still.endPTS != 0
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

// repeatPictureUntil ends segments until the open one can last until endDTS.
func (s *Segmenter) repeatPictureUntil(endDTS int64) {
	for endDTS-s.getOpenFrames()[0].DTS >= maxSegmentTicks {
		if index := findLastRandomAccess(s.getOpenFrames()); index > 0 {
			s.cutBefore(index)
			continue
		}
		repeated := s.insertRepeatedPicture(s.plannedCount, endDTS)
		s.still = stillScreen{videoTime: s.clock.getTime(), endDTS: repeated.DTS + s.clock.frameTicks, endPTS: repeated.PTS + s.clock.frameTicks}
		s.isFrameQueued = false
	}
}

// insertRepeatedPicture ends the open segment before the frame at index, if any, and starts the next with a frame that
// shows the same picture. No later frame has a DTS before nextDTS.
func (s *Segmenter) insertRepeatedPicture(index int, nextDTS int64) queuedFrame {
	earlier := s.video.frames[s.openIndex:index]
	last, shown := earlier[len(earlier)-1], slices.MaxFunc(earlier, comparePTS)
	frame := queuedFrame{parameters: last.parameters}
	frame.DTS = min(max(earlier[0].DTS+targetTicks, last.DTS+s.clock.frameTicks), earlier[0].DTS+maxSegmentTicks)
	if frame.PTS = max(frame.DTS+s.clock.keyframeDelay, shown.PTS+s.clock.frameTicks); frame.PTS >= nextDTS {
		// The gap is inside a run of B-frames, which has been presented up to the next frame.
		frame.PTS = max(frame.DTS, shown.PTS+s.clock.frameTicks/32)
	}
	frame.Data, frame.picture = h264.RepeatPicture(last.parameters.annexB, last.Data, last.picture, shown.picture)
	frame.Data = slices.Concat(accessUnitDelimiter, frame.Data)
	s.video.insert(index, frame)
	s.plannedCount, s.mappedCount = s.plannedCount+1, s.mappedCount+1
	s.cutBefore(len(earlier))
	return frame
}
