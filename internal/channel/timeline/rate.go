package timeline

import (
	"fmt"
	"time"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/media"
)

// A channel's media clock advances with each saved segment, and may not run far ahead of the owner's
// clock. In the long run a channel therefore stores and transcodes no more than a real-time one.
const (
	// maxLead is how far the media clock may be ahead, as when a broadcast starts with a backlog.
	maxLead = 75 * media.TargetDuration
	// maxBacklog is how far it may be behind. A publisher that was delayed may catch up by that much at once.
	maxBacklog = maxLead
	// reportedLead is what a broadcast must gain before its status says that it is too fast.
	reportedLead = maxLead / 10
	// maxDriftPercent allows for a publisher whose clock is fast.
	maxDriftPercent = 1
)

// computeMediaClock returns the media clock after source, if that is saved at now. A segment above the
// bitrate limit, which a short one may be, counts for as long as its bytes take at the limit.
func (c *Channel) computeMediaClock(source *Source, now time.Duration) time.Duration {
	earliest := now - maxBacklog
	if source.Index == 0 {
		earliest = now // A new broadcast inherits the channel's lead, but not its backlog.
	}
	duration := max(source.Info.Duration, time.Duration(source.Object.Size)*8*time.Second/media.MaxSegmentBitrate)
	return max(c.mediaClock, earliest) + duration*(100-maxDriftPercent)/100
}

func (c *Channel) advanceMediaClock(source *Source, now time.Duration) {
	if c.mediaClock = c.computeMediaClock(source, now); source.Index == 0 {
		c.initialLead = c.mediaClock - now
	}
}

// checkRate refuses a source that comes too early, and reports whether its broadcast has gained reportedLead.
func (c *Channel) checkRate(source *Source, now time.Duration) (isAhead bool, err error) {
	lead := c.computeMediaClock(source, now) - now
	// The window can be longer than maxWindowLength after an outage, which is not the publisher's doing.
	oldest := c.findSegment(c.GetNextSequence() - maxWindowLength)
	switch {
	case lead > maxLead:
		return true, fmt.Errorf("%w: the channel would be %v ahead of real time; the limit is %v", ErrRateExceeded, lead.Round(time.Millisecond), maxLead)
	case oldest != nil && now < oldest.savedAt+minListingDuration && !c.hasEndTag():
		return true, fmt.Errorf("%w: the limit is %d segments in %v", ErrRateExceeded, maxWindowLength, minListingDuration)
	}
	return source.Index > 0 && lead-c.initialLead > reportedLead, nil
}

// GetSegmentSize returns the bytes of source per target duration in the window.
func (c *Channel) GetSegmentSize() int {
	var size int
	var duration time.Duration
	for _, s := range c.segments {
		size, duration = size+s.Object.Size, duration+s.Info.Duration
	}
	return int(float64(size) * media.TargetDuration.Seconds() / max(duration, media.TargetDuration).Seconds())
}

// HasLowLatency reports whether the newest broadcast may have parts.
func (c *Channel) HasLowLatency() bool { return c.sessions.incumbent.LatencyMode == channel.LatencyLow }
