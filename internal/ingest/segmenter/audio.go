package segmenter

import (
	"slices"

	"github.com/pocket-arena/sparecast/internal/protocols/mpegts"
)

// Durations in ticks.
const (
	// maxAudioWait is how far the video advances before audio that has not arrived counts as missing.
	// FFmpeg's MPEG-TS muxer holds audio back for up to 0.7 s.
	maxAudioWait = second
	// maxAudioSkew is how far apart the tracks may be interleaved.
	maxAudioSkew = 3 * second
	// timestampBias is how much better than the timestamps the arrival order must explain a step.
	timestampBias = second / 4
)

// audioTrack queues the audio frames that no segment has taken yet, and maps them to the timeline.
//
// The tracks share the video's offset until one of them jumps alone. The only evidence of their
// relation is then the order of arrival, measured as the skew: a frame's PTS on the timeline minus the
// video's time at its arrival. After a step, the offset is the one that keeps the skew as it was.
type audioTrack struct {
	frameQueue
	mappedCount int // The leading frames that are on the timeline. The others have input timestamps.

	hasFrames       bool
	inputPTS        int64 // Of the latest frame, unwrapped.
	inputEnd        int64
	arrivalTime     int64
	ticksSinceVideo int64

	isMapped      bool // Some frame has been mapped.
	offset        int64
	skew          skewEstimator
	checkedGapEnd int64
	mappedPTS     int64 // The highest so far.
	mappedEnd     int64
}

func (a *audioTrack) push(frame mpegts.Frame, now int64) {
	ticks, step := mpegts.GetAudioTicks(frame.Data), frame.PTS-a.inputEnd
	a.frameQueue.push(queuedFrame{Frame: mpegts.Frame{PTS: frame.PTS}, arrivalTime: now, step: step}, nil, frame.Data)
	a.hasFrames, a.inputPTS, a.inputEnd, a.arrivalTime = true, frame.PTS, frame.PTS+ticks, now
	a.ticksSinceVideo += ticks
}

// dateEarlyFrames gives the frames that preceded the video an arrival time.
func (a *audioTrack) dateEarlyFrames(now int64) {
	for index := range a.frames {
		a.frames[index].arrivalTime = now - max(0, a.inputPTS-a.frames[index].PTS)
	}
	a.arrivalTime = now
}

// mapFrames moves frames to the timeline. After a step it waits, because the video may jump too.
func (a *audioTrack) mapFrames(clock *videoClock, isFinal bool) {
	for ; a.mappedCount < len(a.frames); a.mappedCount++ {
		frame := &a.frames[a.mappedCount]
		hasStep, skewError := getDistance(frame.step, 0) > maxJitter, frame.PTS+a.offset-frame.arrivalTime-a.skew.getMean()
		previousOffset := a.offset
		if !a.isMapped || hasStep || getDistance(skewError, 0) > maxAudioSkew/2 && !isFinal {
			if !isFinal && clock.getTime()-frame.arrivalTime < maxAudioWait && (a.isMapped || getDistance(skewError, 0) > maxAudioWait) {
				return
			}
			a.offset = a.chooseOffset(clock, hasStep || !a.isMapped)
		} else if a.skew.isReliable() && clock.hasGap() && frame.arrivalTime >= clock.gapEnd && a.checkedGapEnd != clock.gapEnd {
			if !isFinal && clock.getTime()-frame.arrivalTime < maxAudioWait && skewError < -clock.gapTicks/2 {
				return
			}
			a.followVideoGap(clock)
		}
		frame.PTS += a.offset
		ticks, skew := mpegts.GetAudioTicks(frame.Data), frame.PTS-frame.arrivalTime
		switch {
		case !a.isMapped:
			a.isMapped, a.mappedPTS = true, frame.PTS-1
			a.skew.start(skew)
		case frame.PTS <= a.mappedPTS && frame.step <= -ticks && !hasStep && a.offset == previousOffset && a.mappedPTS-frame.PTS < maxJitter:
			frame.PTS = a.mappedPTS + ticks/4 // An inversion loses no sound.
		case getDistance(skew, a.skew.getMean()) < maxAudioWait:
			a.skew.addSample(skew)
		}
		if frame.DTS = frame.PTS; frame.PTS > a.mappedPTS {
			a.mappedPTS, a.mappedEnd = frame.PTS, frame.PTS+ticks
		}
	}
}

// chooseOffset returns the offset for the first unmapped frame. In order of preference that is one which
// the timestamps imply, the one which continues the audio, and the one which the arrival implies.
func (a *audioTrack) chooseOffset(clock *videoClock, hasStep bool) int64 {
	run := a.frames[a.mappedCount:]
	if index := slices.IndexFunc(run[1:], func(frame queuedFrame) bool { return getDistance(frame.step, 0) > maxJitter }); index >= 0 {
		run = run[:1+index]
	}
	sample := run[0]
	if !hasStep {
		sample = run[len(run)-1] // Frames that were only delayed have caught up by now.
	}
	arrivalOffset := sample.arrivalTime + a.skew.getMean() - sample.PTS
	getError := func(offset int64) int64 { return getDistance(offset, arrivalOffset) }
	// A frame may have arrived at any time during a gap in the video, which reaches this package late.
	slack, maxError := 2*clock.gapTicks, int64(maxAudioSkew/2)
	if !a.isMapped {
		maxError, arrivalOffset = maxAudioSkew, arrivalOffset+clock.frameTicks
	}
	offset := clock.offset
	if getError(a.offset)+timestampBias+slack < getError(offset) || !hasStep && getError(a.offset) <= maxError+slack {
		offset = a.offset
	}
	if continuing := a.mappedEnd - run[0].PTS; a.isMapped && hasStep && getError(continuing)+timestampBias+slack < getError(offset) {
		offset = continuing
	}
	if getError(offset) > maxError+slack {
		return arrivalOffset
	}
	return offset
}

// followVideoGap delays the audio by a short gap in the video if the gap took no time to arrive. The
// video has then jumped alone; after dropped frames the skew would be as usual.
func (a *audioTrack) followVideoGap(clock *videoClock) {
	a.checkedGapEnd = clock.gapEnd
	frames, totalError := a.frames[a.mappedCount:], int64(0)
	for _, frame := range frames {
		totalError += frame.PTS + a.offset - frame.arrivalTime - a.skew.getMean()
	}
	const minFrameCount = skewWindow / 4
	if gap := clock.gapTicks - clock.frameTicks; len(frames) >= minFrameCount && getDistance(totalError/int64(len(frames)), -gap) < gap/3 {
		a.offset += gap
	}
}

// isMissingAt reports whether audio was arriving at now, but has not played up to time.
func (a *audioTrack) isMissingAt(now, time int64) bool {
	isStep := func(frame queuedFrame) bool { return getDistance(frame.step, 0) > maxSilentGap }
	return a.skew.isReliable() && now-a.arrivalTime < maxAudioWait && (a.inputPTS+a.offset-min(0, a.skew.getMean()) < time || slices.ContainsFunc(a.frames[a.mappedCount:], isStep))
}

// isComplete reports whether a cut segment need not wait for more audio.
func (a *audioTrack) isComplete(c cut, now int64) bool {
	hasStopped := a.mappedCount == len(a.frames) && now-a.arrivalTime >= maxAudioWait
	return !a.hasFrames || (a.isMapped && a.mappedPTS >= c.endPTS) || now-c.endDTS >= maxAudioSkew || (hasStopped && now-c.endDTS >= maxJitter)
}

// findConfig returns the configuration for a segment that starts at pts: the one in use just after
// that, or else the first before endPTS. It is zero if there is no such frame.
func (a *audioTrack) findConfig(pts, endPTS int64) (config mpegts.AudioConfig) {
	const tolerance = second / 4
	for _, frame := range a.frames[:a.mappedCount] {
		if frame.PTS >= endPTS || (frame.PTS > pts+tolerance && config != mpegts.AudioConfig{}) {
			break
		}
		config = mpegts.GetAudioConfig(frame.Data)
	}
	return config
}

func (a *audioTrack) discard(count int) {
	a.frameQueue.discard(count)
	a.mappedCount -= count
}
