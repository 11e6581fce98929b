package segmenter

import (
	"slices"

	"github.com/pocket-arena/sparecast/internal/codec/h264"
	"github.com/pocket-arena/sparecast/internal/media"
)

// stepKind says how a frame's DTS follows the previous ones.
type stepKind int

const (
	stepOrdinary stepKind = iota // Up to maxCommonGap forward, or an inversion.
	stepForward                  // A gap or a jump; the audio shows which.
	stepBackward
)

// videoClock maps the video's timestamps to the timeline.
//
// Only the DTS decide what a step is. A PTS far ahead of its DTS is valid if later DTS reach it.
type videoClock struct {
	hasStarted bool
	offset     int64 // Added to an unwrapped input timestamp.
	// latest holds the highest DTS on the timeline, ascending. A DTS among them is an inversion.
	latest        [h264.UsualReorderDepth + 1]int64
	frameTicks    int64 // The latest step between 10 and 240 fps.
	keyframeDelay int64 // PTS minus DTS of the latest keyframe, up to a few frames.
	previousStep  int64 // On the timeline.
	shorterStep   int64 // The shorter of the two latest steps.
	arrivalIndex  int64 // Of the previous frame.
	nearGapCount  int   // The frames from the previous one on that are still near the latest gap.
	// gapTicks is the sum of the latest gaps in quick succession, and gapEnd is where they ended.
	gapTicks, gapEnd int64
}

// getTime returns the highest DTS on the timeline.
func (c *videoClock) getTime() int64 { return c.latest[len(c.latest)-1] }

func (c *videoClock) start(dts int64) {
	c.hasStarted = true
	for index := range c.latest {
		c.latest[index] = dts
	}
}

// measureStep returns the timestamps that frame has with the present offset, and how they follow the previous ones.
func (c *videoClock) measureStep(frame *queuedFrame) (pts, dts int64, kind stepKind) {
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
	// A B-frame whose DTS is its PTS goes back by design. Any other frame may go back behind one late frame only.
	goesBack := step < -maxJitter && (!frame.isReordered || c.keyframeDelay > 0)
	switch {
	case dts < c.latest[0]-maxJitter, frame.IsKeyframe && step < -maxJitter/2, goesBack && dts < c.latest[len(c.latest)-2]:
		return pts, dts, stepBackward
	case step > maxCommonGap:
		return pts, dts, stepForward
	}
	return pts, dts, stepOrdinary
}

// getGapTicksNear returns how far the video's clock may have stepped back at time without showing it.
func (c *videoClock) getGapTicksNear(time int64) int64 {
	if c.gapEnd < time-maxFrameGap/2 {
		return 0
	}
	return min(c.gapTicks, maxTrackSkew)
}

// advance takes a frame whose timestamps are on the timeline, after they and the offset have changed by shift.
func (c *videoClock) advance(frame *queuedFrame, shift int64) {
	c.offset, c.arrivalIndex = c.offset+shift, frame.arrival.index
	if frame.IsKeyframe {
		c.keyframeDelay = min(max(0, frame.PTS-frame.DTS), h264.UsualReorderDepth*c.frameTicks)
	}
	step := frame.DTS - c.getTime()
	if gap := max(step, frame.arrival.absenceTicks); gap > minGapTicks {
		c.gapTicks, c.gapEnd = c.getGapTicksNear(frame.DTS-step)+gap, frame.DTS
	}
	if c.nearGapCount = max(0, c.nearGapCount-1); step > 3*c.frameTicks/2 {
		c.nearGapCount = h264.UsualReorderDepth + 1
	}
	frame.isNearGap = c.nearGapCount > 0
	c.previousStep, c.shorterStep = step, min(step, c.previousStep)
	if frame.DTS <= c.latest[0] {
		return
	}
	// No later frame falls between the two lowest, so their step is that of the presentation order.
	if step := min(frame.DTS, c.latest[1]) - c.latest[0]; step >= second/media.MaxFrameRate && step <= second/10 {
		c.frameTicks = step
	}
	c.latest[0] = frame.DTS
	slices.Sort(c.latest[:])
}
