package timeline

import (
	"cmp"
	"slices"
	"time"

	"github.com/pocket-arena/sparecast/internal/storage/object"
)

// MaxListedPreroll is the most preroll tokens in a URI.
const MaxListedPreroll = 7

// findPreroll returns the segments of the window that must be decoded before s, oldest first.
func (c *Channel) findPreroll(s *segment) []*segment {
	end := int(s.sequence - c.firstSequence)
	start := end
	// The frames of s need earlier ones even if it starts at a recovery point.
	for needsEarlier := s.Info.Dependent; start > 0 && needsEarlier && s.continuesGOP(c.segments[start-1]); {
		start--
		s = c.segments[start]
		needsEarlier = !s.Info.IsDecodingStart()
	}
	return c.segments[start:end]
}

// findDependentSegment returns the open or complete segment at sequence if that is Dependent, or else nil.
func (c *Channel) findDependentSegment(sequence int64) *segment {
	switch source := c.findSourceRecord(sequence); {
	case !source.Info.Dependent:
		return nil
	case sequence == c.GetNextSequence():
		return &segment{sourceRecord: *source, sequence: sequence}
	}
	return c.findSegment(sequence)
}

// findJobPreroll returns the last maxPrerollDuration of findPreroll, after the GOP that leading pictures may need. If that omits
// segments of findPreroll, s was accepted for its PrerollDuration, so the others hold a complete refresh, which the worker finds.
func (c *Channel) findJobPreroll(s *segment) []*segment {
	preroll := c.findPreroll(s)
	if mayHoldLeadingPictures(s, preroll) {
		preroll = slices.Concat(c.findPreroll(preroll[0]), preroll)
	}
	for sumDurations(preroll) > maxPrerollDuration {
		preroll = preroll[1:]
	}
	return preroll
}

// mayHoldLeadingPictures reports whether s may start among the B-frames that are presented before the recovery point
// of its preroll. Those refer to the previous GOP.
func mayHoldLeadingPictures(s *segment, preroll []*segment) bool {
	const maxConsecutiveBFrames = 16
	frameCount := 0
	for _, earlier := range preroll {
		frameCount += earlier.Info.FrameCount
	}
	return len(preroll) > 0 && !s.Info.Recovers && frameCount <= maxConsecutiveBFrames
}

// continuesGOP reports whether s may refer to frames of previous. It does across a discontinuity
// inside a GOP, unless the timestamps jump: only the audio can have changed there.
func (s *Source) continuesGOP(previous *segment) bool {
	return !s.Discontinuity || s.Index > 0 && !s.Info.IsDecodingStart() && !hasTimestampJump(&previous.Info, &s.Info)
}

// findListedPreroll returns the preroll of s if it is complete and fits into a URI, or else nil.
func (c *Channel) findListedPreroll(s *segment) []*segment {
	preroll := c.findPreroll(s)
	if len(preroll) == 0 || len(preroll) > MaxListedPreroll || !preroll[0].Info.IsDecodingStart() {
		return nil
	}
	return preroll
}

// listFallbackPreroll returns the objects that precede s where it stands in for a rendition. They never change: the window
// starts between a listed preroll and its segment only at a recovery point, and then keeps the objects in firstPreroll.
func (c *Channel) listFallbackPreroll(s *segment) (refs []object.Ref) {
	switch {
	case s.Info.Recovers && c.windowID == 0: // Release 0.3 lists none.
		return nil
	case s == c.segments[0]:
		return c.firstPreroll
	}
	for _, earlier := range c.findListedPreroll(s) {
		refs = append(refs, earlier.Object)
	}
	return refs
}

// hasDependentSegment reports whether a listed segment of the newest broadcast starts or ends inside a GOP.
func (c *Channel) hasDependentSegment() bool {
	return slices.ContainsFunc(c.segments, func(s *segment) bool {
		return (s.Info.Dependent || s.Info.EndsInGOP) && s.Broadcast == c.broadcast.name
	})
}

// measurePreroll returns the duration of what must be decoded before source, as the next segment.
func (c *Channel) measurePreroll(source *Source) (duration time.Duration) {
	previous := c.findSegment(c.GetNextSequence() - 1)
	if previous == nil || !source.Info.Dependent || !source.continuesGOP(previous) {
		return 0
	}
	if previous.Info.IsDecodingStart() {
		return previous.Info.Duration
	}
	for _, s := range c.findPreroll(previous) {
		duration += s.Info.Duration
	}
	duration += previous.Info.Duration
	return min(duration, cmp.Or(source.PrerollDuration, duration))
}
