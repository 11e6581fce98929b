package segmenter

import (
	"slices"

	"github.com/pocket-arena/sparecast/internal/protocols/mpegts"
)

// Durations in ticks.
const (
	// maxAudioWait is how much further the video may advance while a cut segment waits for its audio.
	// FFmpeg's MPEG-TS muxer holds audio back for up to 0.7 s.
	maxAudioWait = second
	// maxAudioSkew is how far apart the tracks may be interleaved before audio is dropped.
	maxAudioSkew = 2 * second
	// maxAudioLead is how much audio may precede the first video frame of a timeline.
	maxAudioLead = second / 10
)

// audioTrack queues the audio frames that no segment has taken yet.
type audioTrack struct {
	frameQueue
	isPresent       bool
	inputPTS        int64 // Of the latest frame, unwrapped.
	ticksSinceVideo int64
}

func (a *audioTrack) push(frame mpegts.Frame, clock int64) {
	step := frame.PTS - a.inputPTS
	followsJump := a.isPresent && (step < -maxBackwardStep || step > maxSilentGap)
	if a.isPresent && !followsJump {
		a.ticksSinceVideo += max(0, step)
	}
	a.isPresent, a.inputPTS = true, frame.PTS
	a.frameQueue.push(queuedFrame{Frame: mpegts.Frame{PTS: frame.PTS, DTS: frame.PTS}, clock: clock, followsJump: followsJump}, nil, frame.Data)
}

// isMissingAt reports whether the stream has audio, but none near pts.
func (a *audioTrack) isMissingAt(pts int64) bool {
	return a.isPresent && !slices.ContainsFunc(a.frames, func(frame queuedFrame) bool { return getDistance(frame.PTS, pts) < maxSilentGap/4 })
}

// isComplete reports whether a cut segment need not wait for more audio.
func (a *audioTrack) isComplete(c cut, clock int64) bool {
	return !a.isPresent || clock-c.endClock >= maxAudioWait || (!c.endsTimeline && a.inputPTS >= c.endPTS)
}

// selectAudio fills output.stream.Audio for the segment that starts with the video frame first. It
// returns how many queued frames are used up, and how many of those lay outside the video's range.
//
// Each track reaches a jump at its own position in the input. So a frame that fits no known segment
// may belong to a timeline that the video has yet to reach, and is kept while it is recent.
func (s *Segmenter) selectAudio(first queuedFrame, c cut, offset int64) (usedCount, droppedCount int) {
	output := &s.output
	startsTimeline := output.index == 0 || output.followsJump
	minPTS := first.DTS - maxAudioSkew
	if startsTimeline {
		minPTS = first.DTS - maxAudioLead
	}
	staleClock := max(first.clock, c.endClock-maxAudioSkew)
	frames, isBounded := s.audio.frames, false
	if c.endsTimeline {
		if index := slices.IndexFunc(frames, func(frame queuedFrame) bool { return frame.followsJump && frame.clock > staleClock }); index > 0 {
			frames, isBounded = frames[:index], true
		}
	}
	output.stream.Audio = output.stream.Audio[:0]
	for index, frame := range frames {
		isInNextSegment := frame.PTS >= c.endPTS && frame.PTS < c.endPTS+maxSegmentTicks && !c.endsTimeline
		switch {
		case frame.PTS >= minPTS && frame.PTS < c.endPTS && frame.PTS+offset > output.lastAudioPTS:
			output.stream.Audio = append(output.stream.Audio, shiftFrame(frame.Frame, offset))
			output.lastAudioPTS = frame.PTS + offset
		case !isBounded && (isInNextSegment || frame.clock > staleClock):
			return index, droppedCount
		case !startsTimeline && !c.endsTimeline:
			droppedCount++
		}
	}
	return len(frames), droppedCount
}
