package playlist

import (
	"slices"
	"time"
)

const (
	// PrerollSeparator follows each preroll token in the URI of a dependent source segment that
	// stands in for a rendition. The origin joins the objects into one self-contained segment.
	PrerollSeparator = "~"
	// MaxListedPreroll is the most preroll tokens in a URI.
	MaxListedPreroll = 7
)

// findPreroll returns the segments of the window that must be decoded before s, oldest first.
func (c *Channel) findPreroll(s *segment) []*segment {
	end := int(s.sequence - c.firstSequence)
	start := end
	for start > 0 && c.segments[start].Info.Dependent && !c.segments[start].Discontinuity {
		start--
	}
	return c.segments[start:end]
}

// findListedPreroll returns the preroll of s if it is complete and fits into a URI, or else nil.
// The window never starts between such a preroll and s, so the URI of an entry never changes.
func (c *Channel) findListedPreroll(s *segment) []*segment {
	preroll := c.findPreroll(s)
	if len(preroll) == 0 || len(preroll) > MaxListedPreroll || preroll[0].Info.Dependent {
		return nil
	}
	return preroll
}

// hasDependentSegment reports whether a listed segment of the newest broadcast starts inside a GOP.
func (c *Channel) hasDependentSegment() bool {
	return slices.ContainsFunc(c.segments, func(s *segment) bool { return s.Info.Dependent && s.Broadcast == c.broadcast.name })
}

// measurePreroll returns the duration of what must be decoded before source, as the next segment.
func (c *Channel) measurePreroll(source *Source) (duration time.Duration) {
	previous := c.findSegment(c.GetNextSequence() - 1)
	if previous == nil || !source.Info.Dependent || source.Discontinuity {
		return 0
	}
	for _, s := range c.findPreroll(previous) {
		duration += s.Info.Duration
	}
	return duration + previous.Info.Duration
}
