package segmenter

import (
	"github.com/pocket-arena/sparecast/internal/codec/aac"
	"github.com/pocket-arena/sparecast/internal/media"
)

// maxLateTicks is for how much video the audio may stay over maxTrackSkew behind. A backlog catches up sooner.
const maxLateTicks = 2 * second

// audioTrack queues the audio frames that no segment has taken yet, and maps them to the timeline.
type audioTrack struct {
	frameQueue
	overlaps    overlapResolver
	mappedCount int   // The leading frames that are on the timeline. The others have input timestamps.
	offset      int64 // Added to an input timestamp.

	hasFrames bool
	inputEnd  int64 // Of the latest frame, on the input's clock.

	isMapped bool  // Some frame has been mapped.
	end      int64 // Of the mapped frames. Without any, it is the start of the video.
	// lateTime is the video's time since which frames have arrived without a break, and over maxTrackSkew behind it.
	lateTime int64
	// takenEnd is the end of the latest frame that a segment has taken, if hasTaken is set.
	takenEnd int64
	hasTaken bool
}

func (a *audioTrack) push(frame media.Sample, arrival frameArrival) {
	queued := queuedFrame{Sample: media.Sample{PTS: frame.PTS, DTS: frame.PTS}, arrival: arrival, startsTrack: !a.hasFrames}
	if a.hasFrames {
		queued.inputStep = media.UnwrapTimestamp(frame.PTS-a.inputEnd, 0)
	}
	a.frameQueue.push(queued, nil, frame.Data)
	a.hasFrames, a.inputEnd = true, frame.PTS+aac.GetAudioTicks(frame.Data)
	a.repairOutlier()
}

// getTime returns the time of an unmapped frame, which is within 13 hours of reference.
func (a *audioTrack) getTime(frame queuedFrame, reference int64) int64 {
	return media.UnwrapTimestamp(frame.PTS+a.offset, reference)
}

// getArrivedEnd returns the end of the latest frame on the timeline.
func (a *audioTrack) getArrivedEnd() int64 {
	if a.mappedCount == len(a.frames) {
		return a.end
	}
	return media.UnwrapTimestamp(a.inputEnd+a.offset, a.end)
}

// start takes the time of the first video frame, and dates the arrival of the frames before it.
func (a *audioTrack) start(now int64) {
	a.end = now
	for index := range a.frames {
		a.frames[index].arrival.videoTime = now - max(0, media.UnwrapTimestamp(a.frames[len(a.frames)-1].PTS-a.frames[index].PTS, 0))
	}
}

// mapNextFrame moves the first unmapped frame, which is near reference, to the timeline.
func (a *audioTrack) mapNextFrame(reference int64) {
	frame := &a.frames[a.mappedCount]
	pts, ticks := a.getTime(*frame, reference), aac.GetAudioTicks(frame.Data)
	if a.isMapped {
		var shift int64
		pts, shift = a.overlaps.placeFrame(pts, frame.inputStep, ticks, a.end)
		a.offset += shift
	}
	if !a.isMapped || pts+ticks > a.end {
		a.end = pts + ticks
	}
	frame.PTS, frame.DTS, a.isMapped = pts, pts, true
	a.mappedCount++
}

// mapAudio moves the audio frames that start before endPTS to the timeline. It reports whether a later one has arrived.
func (s *Segmenter) mapAudio(endPTS int64, isFinal bool) (isComplete bool) {
	for audio := &s.audio; audio.mappedCount < len(audio.frames); audio.mapNextFrame(endPTS) {
		if frame := audio.frames[audio.mappedCount]; !isFinal && s.mayPrecedeVideoStep(frame) {
			return audio.getTime(frame, endPTS) >= endPTS
		}
		if !s.decideAudioStep(&audio.frames[audio.mappedCount], isFinal) {
			return false
		}
		if audio.getTime(audio.frames[audio.mappedCount], endPTS) >= endPTS {
			return true
		}
	}
	return false
}

// mayPrecedeVideoStep reports whether frame starts or resumes the audio in the past, and the video may still step back to
// its clock. A frame that is only late stops waiting before its segment could time out.
func (s *Segmenter) mayPrecedeVideoStep(frame queuedFrame) bool {
	if !frame.startsTrack && frame.arrival.absenceTicks == 0 {
		return false
	}
	now, horizon, arrivalTime := s.clock.getTime(), s.getVideoHorizon(), frame.arrival.videoTime
	pts := s.audio.getTime(frame, now)
	isBacklog := s.audio.getArrivedEnd()-pts > horizon-arrivalTime+maxJumpSpread
	return pts < arrivalTime-maxJitter && now <= arrivalTime+maxJumpSpread && !isBacklog && (horizon-pts < maxTrackSkew || pts < arrivalTime-maxTrackSkew)
}

// decideAudioStep changes the audio's offset if the first unmapped frame proves that its clock has left the video's.
// It returns false while the video may still show the same step.
func (s *Segmenter) decideAudioStep(frame *queuedFrame, isFinal bool) (isDecided bool) {
	audio, now := &s.audio, s.clock.getTime()
	pts, step := audio.getTime(*frame, now), frame.inputStep
	// If the audio steps alone, it resumes at resumeTime.
	resumeTime := audio.end + frame.arrival.absenceTicks
	videoTime := now
	if !audio.isMapped {
		if s.mappedCount > 0 { // With B-frames, the first DTS precedes its PTS by as long as the first pictures last.
			videoTime = max(now, s.video.frames[0].PTS)
		}
		resumeTime = frame.arrival.videoTime + s.clock.frameTicks/2
		step = pts - resumeTime
	}
	isLate := pts < frame.arrival.videoTime-maxTrackSkew
	if !isLate || frame.arrival.absenceTicks > 0 {
		audio.lateTime = frame.arrival.videoTime
	}
	goesBack := audio.isMapped && step < -maxJitter && pts < audio.end-maxJitter
	mayBeAhead := step > maxTrackSkew && pts > videoTime+maxTrackSkew
	hasVideoPassed := now > resumeTime+maxJumpSpread && (goesBack || s.clock.arrivalIndex > frame.arrival.index)
	if goesBack && hasVideoPassed && s.clock.getGapTicksNear(audio.end) >= -step/2 { // Both tracks may have stepped, so the offset stays.
		audio.overlaps.gapTicks = max(audio.overlaps.gapTicks, -step)
	}
	switch {
	case (goesBack || mayBeAhead) && !hasVideoPassed && !isFinal:
		return false
	case mayBeAhead, goesBack && !audio.overlaps.canAbsorb(-step, frame.arrival.absenceTicks), isLate && !audio.isMapped:
	case isLate && !goesBack && frame.arrival.videoTime-audio.lateTime > maxLateTicks:
		resumeTime = frame.arrival.videoTime
	default:
		return true
	}
	audio.offset, frame.inputStep = chooseOffset(audio.offset, audio.offset+resumeTime-pts, s.clock.offset), 0
	return true
}

// findFirstConfig returns the configuration of the oldest queued frame, or zero.
func (a *audioTrack) findFirstConfig() (config aac.AudioConfig) {
	if len(a.frames) > 0 {
		config = aac.GetAudioConfig(a.frames[0].Data)
	}
	return config
}

func (a *audioTrack) discard(count int) {
	if count > 0 {
		last := a.frames[count-1]
		a.takenEnd, a.hasTaken = last.PTS+aac.GetAudioTicks(last.Data), true
	}
	a.frameQueue.discard(count)
	a.mappedCount -= count
}
