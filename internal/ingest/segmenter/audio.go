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
)

// audioTrack queues the audio frames that no segment has taken yet, and maps them to the timeline.
type audioTrack struct {
	frameQueue
	alignment
	mappedCount int // The leading frames that are on the timeline. The others have input timestamps.

	hasFrames       bool
	inputPTS        int64 // Of the latest frame, unwrapped.
	inputEnd        int64
	arrivalTime     int64
	ticksSinceVideo int64

	isMapped  bool  // Some frame has been mapped.
	offset    int64 // That of the latest mapped frame.
	mappedPTS int64 // The highest so far.
	mappedEnd int64
}

func (a *audioTrack) push(frame mpegts.Frame, now int64) {
	ticks, step := mpegts.GetAudioTicks(frame.Data), frame.PTS-a.inputEnd
	a.frameQueue.push(queuedFrame{Frame: mpegts.Frame{PTS: frame.PTS}, arrivalTime: now, step: step}, nil, frame.Data)
	if !a.hasFrames || a.frames[len(a.frames)-1].hasStep() || now-a.arrivalTime > maxAudioWait {
		a.restartWindow(now)
	}
	a.hasFrames, a.inputPTS, a.inputEnd, a.arrivalTime = true, frame.PTS, frame.PTS+ticks, now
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
	for ; a.mappedCount < len(a.frames) && (!a.isMapped || a.mappedPTS < endPTS); a.mappedCount++ {
		frame, previousOffset := &a.frames[a.mappedCount], a.offset
		if !a.alignFrame(clock, isFinal) {
			return
		}
		frame.PTS += a.offset
		ticks := mpegts.GetAudioTicks(frame.Data)
		if !a.isMapped {
			a.isMapped, a.mappedPTS = true, frame.PTS-1
		} else if frame.PTS <= a.mappedPTS && frame.step <= -ticks && !frame.hasStep() && a.offset == previousOffset && a.mappedPTS-frame.PTS < maxJitter {
			frame.PTS = a.mappedPTS + ticks/4 // An inversion loses no sound.
		}
		if frame.DTS = frame.PTS; frame.PTS > a.mappedPTS {
			a.mappedPTS, a.mappedEnd = frame.PTS, frame.PTS+ticks
		}
	}
}

// isMissingAt reports whether audio was arriving at now, but has not played up to time.
func (a *audioTrack) isMissingAt(now, time int64) bool {
	isStep := func(frame queuedFrame) bool { return getDistance(frame.step, 0) > maxSilentGap }
	return a.usual.isMeasured && now-a.arrivalTime < maxAudioWait && (a.inputPTS+a.offset-a.usual.latest < time || slices.ContainsFunc(a.frames[a.mappedCount:], isStep))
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
