package segmenter

import (
	"slices"

	"github.com/pocket-arena/sparecast/internal/codec/h264"
	"github.com/pocket-arena/sparecast/internal/media"
)

// Durations in ticks.
const (
	// maxJitter is the largest timestamp error that needs no explanation.
	maxJitter = second / 10
	// maxEvenStep is the longest step of the video at which the order of arrival is exact enough to measure.
	maxEvenStep = second / 4
	// A forward step of the video is a jump above maxFrameGap, and above maxSilentGap if the audio did
	// not continue during it.
	maxSilentGap = second
	maxFrameGap  = 4 * second
	// maxFinalDelay is how far a PTS may follow the last DTS: an encoder's two reordered frames.
	maxFinalDelay = 2 * maxFrameGap
)

// videoClock maps the video's timestamps to the timeline: a clock that never jumps. A jump of the
// input changes the offset so that it lasts one frame. A pause, during which the audio continues,
// keeps as much of its length as a segment can hold.
//
// Only the DTS decide what a jump is. A PTS far ahead of its DTS is valid if later DTS reach it in ordinary steps.
type videoClock struct {
	hasStarted bool
	firstPTS   int64
	offset     int64 // Added to an unwrapped input timestamp.
	// latest holds the highest DTS on the timeline, ascending. A DTS among them is an inversion.
	latest        [h264.UsualReorderDepth + 1]int64
	frameTicks    int64 // The latest ordinary step.
	keyframeDelay int64 // PTS minus DTS of the latest keyframe, up to a few frames.
	previousStep  int64 // On the timeline.
	shorterStep   int64 // The shorter of the two latest steps.
	previousJump  int64 // The step of the previous frame, if that was a jump.
	// gapTicks is the longest recent step up to maxFrameGap, and gapEnd is where it ended.
	gapTicks, gapEnd int64
}

// videoStep describes how a frame's DTS follows the previous ones.
type videoStep struct {
	isJump      bool  // The timeline omits it.
	isPause     bool  // It is a jump during which the audio continued.
	shift       int64 // The change of the offset.
	isIrregular bool  // It is a jump, or frames may be missing.
	excess      int64 // The step of the input, minus an ordinary one.
	startPTS    int64 // On the timeline.
	followsGap  bool  // The previous step exceeded maxEvenStep.
}

// getTime returns the highest DTS on the timeline.
func (c *videoClock) getTime() int64 { return c.latest[len(c.latest)-1] }

// getInputTime returns getTime on the input's clock.
func (c *videoClock) getInputTime() int64 { return c.getTime() - c.offset }

func (c *videoClock) start(frame media.Sample, dts int64) {
	c.hasStarted, c.firstPTS = true, dts+min(media.UnwrapTimestamp(frame.PTS-dts, 0), maxFinalDelay)
	for index := range c.latest {
		c.latest[index] = dts
	}
}

// advance returns a frame's timestamps on the timeline, and how they follow the previous ones.
// isReordered says that the picture is presented before an earlier one. A pause lasts pauseTicks.
func (c *videoClock) advance(frame media.Sample, isIDR, isReordered bool, pauseTicks int64, audio *audioTrack) (pts, dts int64, result videoStep) {
	now := c.getTime()
	dts = media.UnwrapTimestamp(frame.DTS+c.offset, now)
	pts = media.UnwrapTimestamp(frame.PTS+c.offset, dts)
	// An encoder with B-frames derives each DTS from an earlier PTS, so a backward jump in its input
	// reaches the DTS a few frames late. Those frames get a DTS on the timeline of their PTS.
	if dts-pts > maxFrameGap || pts-dts > maxFrameGap && dts < now-maxJitter {
		if dts = now + c.frameTicks; getDistance(pts, dts) > maxFrameGap {
			dts = pts - c.keyframeDelay
		}
	}
	step := dts - now
	if step > maxSilentGap && c.gapTicks <= maxEvenStep && audio.hasPendingJump() { // It may belong to an earlier jump of the video.
		audio.settleFrames(c)
	}
	// A B-frame whose DTS is its PTS goes back by design. Any other frame may go back behind one late frame only.
	goesBack := step < -maxJitter && (!isReordered || c.keyframeDelay > 0)
	isBackward := dts < c.latest[0]-maxJitter || (isIDR && step < -maxJitter/2) || (goesBack && dts < c.latest[len(c.latest)-2])
	isForward := step > maxFrameGap || (step > maxSilentGap && c.gapTicks <= maxEvenStep && audio.isMissingAt(now, dts-step/2))
	isReturn := c.previousJump < 0 && getDistance(step, -c.previousJump) <= 3*c.frameTicks // After one wrong timestamp.
	result = videoStep{isJump: isBackward || isForward || isReturn, excess: step - c.frameTicks, startPTS: now + c.keyframeDelay, followsGap: c.previousStep > maxEvenStep}
	result.isIrregular = result.isJump || goesBack || step > min(maxEvenStep, max(c.previousStep, c.frameTicks)+maxJitter)
	if c.previousJump = 0; result.isJump {
		audio.settleFrames(c)
		hasDropout := step > maxFrameGap && audio.hasDropoutInPause(c, dts)
		result.shift, result.isPause = c.frameTicks-step, hasDropout || step > maxFrameGap && audio.continuesUntil(c, dts-step/2)
		if result.isPause {
			if result.shift = max(c.frameTicks, pauseTicks) - step; hasDropout {
				audio.shortenPauseWithDropout(dts+result.shift, result.shift)
			} else {
				audio.shortenPause(c, dts+result.shift, result.shift)
			}
			step += result.shift
		}
		c.offset, c.previousJump, pts, dts = c.offset+result.shift, step, pts+result.shift, dts+result.shift
	}
	if step <= maxFrameGap && (step >= c.gapTicks || now-c.gapEnd > maxFrameGap) {
		c.gapTicks, c.gapEnd = max(0, step), dts
	}
	if isIDR {
		c.keyframeDelay = min(max(0, pts-dts), h264.UsualReorderDepth*c.frameTicks)
	}
	c.previousStep, c.shorterStep = dts-now, min(dts-now, c.previousStep)
	c.record(dts)
	return pts, dts, result
}

func (c *videoClock) record(dts int64) {
	if dts <= c.latest[0] {
		return
	}
	// No later frame falls between the two lowest, so their step is that of the presentation order.
	if step := min(dts, c.latest[1]) - c.latest[0]; step >= second/media.MaxFrameRate && step <= second/10 {
		c.frameTicks = step
	}
	c.latest[0] = dts
	slices.Sort(c.latest[:])
}

func getDistance(a, b int64) int64 { return max(a-b, b-a) }
