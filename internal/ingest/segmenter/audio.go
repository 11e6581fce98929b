package segmenter

import (
	"slices"

	"github.com/pocket-arena/sparecast/internal/codec/aac"
	"github.com/pocket-arena/sparecast/internal/media"
)

// Durations in ticks.
const (
	// maxAudioWait is how far the video advances before audio that has not arrived counts as missing.
	// FFmpeg's MPEG-TS muxer holds audio back for up to 0.7 s.
	maxAudioWait = second
	// maxAudioSkew is how far apart the tracks may be interleaved.
	maxAudioSkew = 3 * second
)

// audioTrack queues the audio frames that no segment has taken yet, and maps them to the timeline.
type audioTrack struct {
	frameQueue
	alignment
	burstState
	mappedCount int // The leading frames that are on the timeline. The others have input timestamps.

	hasFrames   bool
	inputPTS    int64 // Of the latest frame, unwrapped.
	inputEnd    int64
	arrivalTime int64
	// latestArrivalTime is the video's time laterFrameCount frames after the latest frame, for up to two. The frame
	// may have arrived during a gap in the video, and MPEG-TS reveals a video frame only with the next.
	latestArrivalTime int64
	laterFrameCount   int
	ticksSinceVideo   int64
	ticksBeforeVideo  int64 // The audio that arrived between the two latest video frames.

	isMapped  bool  // Some frame has been mapped.
	offset    int64 // That of the latest mapped frame.
	mappedPTS int64 // The highest so far.
	mappedEnd int64
	// takenEnd is the end of the latest frame that a segment has taken, if hasTaken is set.
	takenEnd int64
	hasTaken bool
}

func (a *audioTrack) push(frame media.Sample, now int64) {
	frame.PTS += a.burstShift
	ticks, step := aac.GetAudioTicks(frame.Data), frame.PTS-a.inputEnd
	if !a.hasFrames {
		step = 0
	}
	a.frameQueue.push(queuedFrame{Sample: media.Sample{PTS: frame.PTS}, arrivalTime: now, arrivalStep: now - a.arrivalTime, step: step}, nil, frame.Data)
	a.spreadBurst(a.frames[a.mappedCount:], ticks)
	frame.PTS = a.frames[len(a.frames)-1].PTS
	if !a.hasFrames || a.frames[len(a.frames)-1].hasStep() || now-a.arrivalTime > maxAudioWait {
		a.restartWindow(now)
	}
	a.hasFrames, a.inputPTS, a.inputEnd, a.arrivalTime = true, frame.PTS, frame.PTS+ticks, now
	a.latestArrivalTime, a.laterFrameCount = now, 0
	a.ticksSinceVideo += ticks
}

// dateEarlyFrames gives the frames that preceded the video an arrival time.
func (a *audioTrack) dateEarlyFrames(now int64) {
	for index := range a.frames {
		a.frames[index].arrivalTime = now - max(0, a.inputPTS-a.frames[index].PTS)
	}
	a.arrivalTime = now
	a.restartWindow(now)
}

// mapFrames moves frames to the timeline, until one reaches endPTS. Later ones may follow a step of the video.
func (a *audioTrack) mapFrames(clock *videoClock, endPTS int64, isFinal bool) {
	for a.mappedCount < len(a.frames) && (!a.isMapped || a.mappedPTS < endPTS) {
		previousOffset := a.offset
		if !isFinal && a.isInBurst(&a.frames[a.mappedCount], clock.getTime()) || !a.alignFrame(clock, isFinal) {
			return
		}
		a.mapFrame(previousOffset)
	}
}

// mapFrame moves the first unmapped frame by a.offset. The frame before it was moved by previousOffset.
func (a *audioTrack) mapFrame(previousOffset int64) {
	frame := &a.frames[a.mappedCount]
	frame.PTS += a.offset
	ticks := aac.GetAudioTicks(frame.Data)
	if !a.isMapped {
		a.isMapped, a.mappedPTS = true, frame.PTS-1
	} else if frame.PTS <= a.mappedPTS && frame.step <= -ticks && !frame.hasStep() && a.offset == previousOffset && a.mappedPTS-frame.PTS < maxJitter {
		frame.PTS = a.mappedPTS + ticks/4 // An inversion loses no sound.
	}
	if frame.DTS = frame.PTS; frame.PTS > a.mappedPTS {
		a.mappedPTS, a.mappedEnd = frame.PTS, frame.PTS+ticks
	}
	a.mappedCount++
}

// isMissingAt reports whether audio was arriving at now, but has not played up to time.
// It assumes the lowest lead so far, to which a sender returns when it drops its backlog of video.
func (a *audioTrack) isMissingAt(now, time int64) bool {
	if a.ticksSinceVideo+a.ticksBeforeVideo > max(a.getUsualDelay(), a.usual.groupTicks)+2*maxEvenStep { // It has played during a part of the gap.
		return false
	}
	return a.usual.isMeasured && now-a.arrivalTime < maxAudioWait && (a.inputPTS+a.offset-min(a.usual.low, maxAudioWait) < time || a.hasPendingJump())
}

// getUsualLead omits a lead that comes from the video encoder's delay, which varies with the frame rate.
func (a *audioTrack) getUsualLead() int64 { return min(a.usual.latest, maxAudioWait) }

// getUsualDelay returns how long after its video the first frame of a group arrives.
func (a *audioTrack) getUsualDelay() int64 { return max(0, a.usual.groupTicks-a.usual.latest) }

func (a *audioTrack) hasPendingStep() bool {
	return slices.ContainsFunc(a.frames[a.mappedCount:], queuedFrame.hasStep)
}

func (a *audioTrack) hasPendingJump() bool {
	return slices.ContainsFunc(a.frames[a.mappedCount:], func(frame queuedFrame) bool { return getDistance(frame.step, 0) > maxSilentGap })
}

// continuesUntil reports whether the audio that has arrived plays without a jump from the video's time up to time.
func (a *audioTrack) continuesUntil(clock *videoClock, time int64) bool {
	return a.mappedCount < len(a.frames) && !a.hasPendingJump() && a.inputEnd+clock.offset+a.correction-a.getUsualLead() >= time &&
		a.frames[a.mappedCount].PTS+clock.offset+a.correction < time
}

// hasDropoutInPause reports whether the audio has played during the first maxFrameGap of a video gap that ends at endTime,
// and has then stopped in the first half of that gap, or has steps.
// Those must be steps that lost frames explain: they go forward, and stay inside that gap but for a new latency.
func (a *audioTrack) hasDropoutInPause(clock *videoClock, endTime int64) bool {
	if !a.usual.isMeasured || a.offset != clock.offset+a.confirmed || a.inputEnd+a.offset-a.getUsualLead() > endTime+maxAudioWait {
		return false
	}
	var playedTicks int64
	for _, frame := range a.frames[a.mappedCount:] {
		if frame.step < -maxJitter {
			return false
		}
		if frame.PTS+a.offset < clock.getTime()+maxFrameGap {
			playedTicks += aac.GetAudioTicks(frame.Data)
		}
	}
	// A jump of the video also leaves audio that ends early in the gap. Above MaxKeyframeInterval, that is the likelier cause.
	hasStopped := media.ConvertToDuration(endTime-clock.getTime()) <= MaxKeyframeInterval &&
		!a.continuesUntil(clock, (clock.getTime()+endTime)/2)
	return (hasStopped || a.hasPendingStep()) && playedTicks > max(0, a.usual.high)+clock.keyframeDelay+2*maxEvenStep
}

// shortenPauseWithDropout is shortenPause after hasDropoutInPause. Arrival times cannot decide
// steps during a video gap, so it maps the frames by their timestamps.
func (a *audioTrack) shortenPauseWithDropout(endPTS, shift int64) {
	for index := a.mappedCount; index < len(a.frames); index++ {
		frame := &a.frames[index]
		if frame.step = min(frame.step, 0); index == a.mappedCount && frame.PTS+a.offset < endPTS {
			a.mapFrame(a.offset)
		}
	}
	a.offset += shift
}

// shortenPause keeps the audio up to endPTS, where the video's offset is about to change by shift. The frames
// of the omitted time then overlap earlier ones, and are dropped.
func (a *audioTrack) shortenPause(clock *videoClock, endPTS, shift int64) {
	a.mapFrames(clock, endPTS-aac.GetAudioTicks(a.frames[a.mappedCount].Data), true)
	a.offset += shift
}

// settleFrames maps the frames that still wait for evidence about an earlier step, before a jump of the video
// changes clock.offset. It takes only those whose timestamps agree with the video that they arrived with.
// A backward step may be that same jump, in audio that leads.
func (a *audioTrack) settleFrames(clock *videoClock) {
	for a.isMapped && a.hasPendingStep() && a.endsAtVideoStep(a.getRun()) {
		a.mapFrame(a.offset)
	}
	offset := clock.offset + a.confirmed
	for a.isMapped && a.mappedCount < len(a.frames) {
		frame := &a.frames[a.mappedCount]
		if pts := frame.PTS + offset; !frame.hasStep() && a.offset != offset || frame.step < -maxJitter || pts > clock.getTime()+maxEvenStep ||
			getDistance(pts, frame.arrivalTime+a.getUsualLead()) > maxAudioWait+clock.gapTicks {
			return
		}
		previousOffset := a.offset
		if frame.hasStep() {
			a.offset, a.correction, a.openSteps = offset, a.confirmed, openSteps{}
		}
		a.mapFrame(previousOffset)
	}
}

// isComplete reports whether a cut segment need not wait for more audio.
func (a *audioTrack) isComplete(c cut, now int64) bool {
	timeout := int64(maxAudioWait)
	if a.hasVideoJump { // A stall may have interrupted a group.
		timeout += a.getUsualDelay()
	}
	hasStopped := a.mappedCount == len(a.frames) && now-a.latestArrivalTime >= timeout
	// Audio that resumes inside the segment arrives as late as it did before.
	return !a.hasFrames || (a.isMapped && a.mappedPTS >= c.endPTS) || (hasStopped && now-c.endDTS >= maxJitter+a.getUsualDelay())
}

// findConfig returns the configuration for a segment that starts at pts: the one in use just after
// that, or else the first before endPTS. It is zero if there is no such frame.
func (a *audioTrack) findConfig(pts, endPTS int64) (config aac.AudioConfig) {
	const tolerance = second / 4
	for _, frame := range a.frames[:a.mappedCount] {
		if frame.PTS >= endPTS || (frame.PTS > pts+tolerance && config != aac.AudioConfig{}) {
			break
		}
		config = aac.GetAudioConfig(frame.Data)
	}
	return config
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
