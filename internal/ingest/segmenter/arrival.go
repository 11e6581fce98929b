package segmenter

import (
	"time"

	"github.com/pocket-arena/sparecast/internal/media"
)

// A track that is late cannot be told from one that has stopped, so it times out: once the other track is maxTrackSkew
// ahead, or has arrived alone and in real time for the following ticks, during which viewers' buffers drain.
const (
	audioTimeout = 2 * second
	videoTimeout = maxFrameGap
	// lagMargin is added to the lag of a track that has timed out, because it may return in a group of frames.
	lagMargin = second / 2
)

// trackArrival describes what has arrived since a track's latest frame.
type trackArrival struct {
	isAbsent bool // A frame of the other track has arrived.
	// otherTicks is the other track's media, without its gaps.
	otherTicks int64
	// spanTicks is otherTicks with the gaps between those frames, which are most of a sparse video.
	spanTicks int64
	// realTicks is the real time in which that arrived. A backlog or a pause of this process adds little.
	realTicks int64
	// lagTicks is how far the other track was ahead of the latest frame.
	lagTicks int64
}

// getWait returns how far the other track must be past a time before no more frames are expected for that time.
func (t trackArrival) getWait(timeout int64) int64 {
	if min(t.spanTicks, t.realTicks) > timeout {
		return t.lagTicks + lagMargin
	}
	return max(maxTrackSkew, t.lagTicks+lagMargin)
}

// arrivals holds all that the Segmenter knows about the order and the time of arrival.
type arrivals struct {
	audio, video trackArrival
	frameCount   int64
	latestTime   time.Duration
}

// recordFrame counts a frame of own that lasts frameTicks, and whose DTS has advanced by stepTicks. It returns the frame's arrival.
func (a *arrivals) recordFrame(own, other *trackArrival, frameTicks, stepTicks int64, now time.Duration) frameArrival {
	const maxReadInterval = second / 2
	frameTicks = min(frameTicks, minGapTicks)
	if !other.isAbsent || stepTicks < 0 || stepTicks > maxFrameGap { // The step may be a gap in both tracks, or a jump.
		stepTicks = frameTicks
	}
	other.otherTicks, other.spanTicks = other.otherTicks+frameTicks, other.spanTicks+stepTicks
	other.realTicks += min(media.ConvertToTicks(now-a.latestTime), max(maxReadInterval, stepTicks))
	arrival := frameArrival{index: a.frameCount, absenceTicks: own.otherTicks}
	if arrival.absenceTicks <= maxJumpSpread {
		arrival.absenceTicks = 0
	}
	a.frameCount, a.latestTime, other.isAbsent, *own = a.frameCount+1, now, true, trackArrival{lagTicks: own.lagTicks}
	return arrival
}

// frameArrival describes the arrival of one frame. It serves only to prove and to repair a breach of the contract.
type frameArrival struct {
	index int64 // Among the frames of both tracks.
	// absenceTicks is how much of the other track has arrived since the previous frame, or 0 if grouping explains that.
	absenceTicks int64
	videoTime    int64 // For audio: the result of getVideoHorizon.
}

// getVideoHorizon returns the time up to which video has arrived, including the frames that are not mapped yet.
func (s *Segmenter) getVideoHorizon() int64 { return s.clock.getTime() + s.unmappedTicks }

// getAudioWait returns how far the video must be past a time before no more audio is expected for that time.
func (s *Segmenter) getAudioWait() int64 {
	switch {
	case s.audioTrackCount == 0 || len(s.video.data) > maxWaitingSize:
		return 0
	case s.output.index == 0: // No viewer waits yet.
		return maxTrackSkew
	}
	return min(maxTrackSkew, s.arrivals.audio.getWait(audioTimeout))
}
