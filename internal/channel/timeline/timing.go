package timeline

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
	"github.com/pocket-arena/sparecast/internal/scheduling/job"
)

// MaxResultTimeout leaves 500 ms of the promised 8 s for the commit and for the client's reload.
const MaxResultTimeout = 7500 * time.Millisecond

// failoverGrace is what the workers of a failed owner need after the takeover, to repeat an upload or a job.
const failoverGrace = 2 * time.Second

// Timing says when a segment's renditions are listed, counting from the source's save. Appends are at
// most a target duration plus ResultTimeout minus ListingOffset apart. journal/deadline.md has the trade-off.
type Timing struct {
	// ListingOffset is when the decided entries are listed. One that is decided later is listed at once.
	ListingOffset time.Duration `yaml:"listing_offset"`
	// ResultTimeout is when the undecided entries become gaps.
	ResultTimeout time.Duration `yaml:"result_timeout"`
}

// NewDefaultTiming returns the timing of the product.
func NewDefaultTiming() Timing {
	return Timing{ListingOffset: 3700 * time.Millisecond, ResultTimeout: 5500 * time.Millisecond}
}

// Validate checks that the timing keeps the promises.
func (t Timing) Validate() error {
	if t.ListingOffset <= 0 || t.ListingOffset > t.ResultTimeout || t.ResultTimeout > MaxResultTimeout {
		return fmt.Errorf("listing_offset is %v and result_timeout is %v; expected 0 < listing_offset <= result_timeout <= %v",
			t.ListingOffset, t.ResultTimeout, MaxResultTimeout)
	}
	return nil
}

func (c *Channel) getTiming() Timing { return cmp.Or(c.settings.Timing, NewDefaultTiming()) }

// computeResultTimeout decides the deadline of a segment that is saved at now. The source's delay is
// deducted, because a playlist's append interval and a viewer's buffer must cover both.
func (c *Channel) computeResultTimeout(source *Source, now time.Duration) time.Duration {
	timing, previous := c.getTiming(), c.findSegment(c.GetNextSequence()-1)
	if c.hasEndTag() || source.Index == 0 {
		return timing.ResultTimeout
	}
	sourceDelay := max(0, now-previous.savedAt-media.TargetDuration)
	return max(timing.ResultTimeout-sourceDelay, timing.ListingOffset)
}

// extendTiming moves a new segment's listing and deadline later. The deadline follows one segment after the
// listing, so that appends stay as close together as without an extension.
func (c *Channel) extendTiming(record *sourceRecord, extension time.Duration) {
	record.extension = min(extension, MaxResultTimeout-c.getTiming().ResultTimeout)
	if previous := c.findSegment(c.GetNextSequence() - 1); previous != nil && !c.hasEndTag() {
		extension = max(0, min(extension, previous.extension))
	}
	record.resultTimeout = max(record.resultTimeout+min(extension, record.extension), c.getTiming().ListingOffset+record.extension)
}

func (c *Channel) getDeadline(s *segment) time.Duration {
	return s.savedAt + max(cmp.Or(s.resultTimeout, c.getTiming().ResultTimeout), s.minResultTimeout)
}

func (c *Channel) getDueTime(s *segment) time.Duration {
	if s.variants != nil { // Its parts are listed already.
		return s.savedAt
	}
	return s.savedAt + c.getTiming().ListingOffset + s.extension
}

// exceedsAppendInterval reports whether an entry of s that is listed at instant would follow its
// predecessor by more than the Timing allows. A predecessor that another owner listed does not count.
func (c *Channel) exceedsAppendInterval(s *segment, instant time.Duration) bool {
	timing, previous := c.getTiming(), c.findSegment(s.sequence-1)
	if previous == nil || s.Index == 0 {
		return false
	}
	maxInterval := media.TargetDuration + timing.ResultTimeout - timing.ListingOffset
	for rendition := range s.entries {
		before := &previous.entries[rendition]
		if s.entries[rendition].state != committed && before.state == committed && before.listedAt != 0 && instant-before.listedAt > maxInterval {
			return true
		}
	}
	return false
}

// hasReached reports whether instant has come, and otherwise has Propose run then.
func (c *Channel) hasReached(instant, now time.Duration) bool {
	if now < instant {
		c.wakeAt = min(c.wakeAt, instant)
	}
	return now >= instant
}

// proposeDue lists the entries of the segments whose ListingOffset has passed. The listing is a
// record, so that a successor neither withdraws an entry nor lists one early.
func (c *Channel) proposeDue(records []Record, now time.Duration) []Record {
	sequence := c.nextDueSequence
	for sequence < c.GetNextSequence() && c.hasReached(c.getDueTime(c.findSegment(sequence)), now) {
		sequence++
	}
	if sequence == c.nextDueSequence {
		return records
	}
	return append(records, Record{Kind: KindDue, Channel: c.id, Sequence: sequence})
}

// FindInstantFunc returns an instant no later than the commit of a revision, if it knows one.
type FindInstantFunc func(revision int64) (instant time.Duration, isKnown bool)

// Recover prepares a channel that was read from the log, and returns the jobs that can still finish.
// If findInstant cannot date a save, its deadline counts as passed, and its age is that in a real-time stream.
//
// After a failover, a segment without its lowest rendition gets failoverGrace, within MaxResultTimeout. Otherwise all
// its gaps could have the source as their fallback, which stalls the viewers with slow links.
func (c *Channel) Recover(now time.Duration, isFailover bool, findInstant FindInstantFunc) (jobs []job.Job) {
	c.EndOutage(now)
	c.mediaClock, c.initialLead = now-maxBacklog, 0 // They are not stored, and the outage may have been long.
	laterDuration := sumDurations(c.segments)
	for _, s := range c.segments {
		laterDuration -= s.Info.Duration
		var isKnown bool
		if s.savedAt, isKnown = findInstant(s.savedRevision); !isKnown {
			s.savedAt = now - max(MaxResultTimeout, laterDuration)
		}
		if lastPartAt, isKnown := findInstant(s.lastPartRevision); isKnown && s.lastPartRevision != 0 {
			s.sealDelay = max(0, s.savedAt-lastPartAt)
		}
		s.savedAtError = min(now-s.savedAt, maxSavedAtError)
		if isFailover && s.selectedCount > 0 && s.entries[0].state == open {
			s.minResultTimeout = min(now-s.savedAt+failoverGrace, MaxResultTimeout)
		}
		if now < c.getDeadline(s) {
			jobs = append(jobs, c.GetJobs(s.sequence)...)
		}
	}
	for sequence := c.firstSequence; sequence <= c.GetNextSequence(); sequence++ {
		if source := c.findSourceRecord(sequence); source != nil && source.variants != nil {
			source.recoverPartDeadlines(now, isFailover, findInstant)
		}
	}
	if c.open != nil {
		c.activeRevision = cmp.Or(c.activeRevision, c.open.Object.GetLastChunk().Revision) // That precedes the part's commit by one write.
		if savedAt, isKnown := findInstant(c.activeRevision); isKnown {
			c.open.savedAt = savedAt
		}
	}
	c.recoverPacing(now, findInstant)
	c.recoverListingTimes(now, findInstant)
	return jobs
}

// recoverListingTimes sets each listedAt to an upper bound. Segments become complete in order, so a later one bounds an undated one.
func (c *Channel) recoverListingTimes(now time.Duration, findInstant FindInstantFunc) {
	latest := now
	for _, s := range slices.Backward(c.segments[:c.countCompleteSegments()]) {
		if instant, isKnown := findInstant(s.listedRevision); isKnown && s.listedRevision != 0 {
			latest = min(latest, instant+maxSavedAtError)
		}
		s.listedAt = latest
	}
	for _, ended := range c.endedWindows {
		ended.recoverListingTimes(now, findInstant)
	}
}

// ResumeSilence follows Recover if the change of owner was no outage for the channel's clients.
// getServedTime returns for how long the cluster has been available since the commit of a revision.
// The publisher still gets minWindow to reach the new owner.
func (c *Channel) ResumeSilence(now, minWindow time.Duration, getServedTime func(revision int64) time.Duration) {
	for _, ended := range c.endedWindows {
		ended.ResumeSilence(now, minWindow, getServedTime)
	}
	switch {
	case len(c.segments) == 0:
	case !c.isEnded:
		servedTime := getServedTime(cmp.Or(c.activeRevision, c.segments[len(c.segments)-1].savedRevision))
		c.activeAt = now - max(0, min(servedTime, c.settings.GetReconnectWindow()-minWindow))
		if !c.sessions.incumbent.IsStream && servedTime >= segmentTimeout+timing.Failover {
			c.sessions.incumbent.progressedAt = c.activeAt // It missed a segment before the previous owner failed.
		}
	case c.endedRevision != 0:
		c.activeAt = now - getServedTime(c.endedRevision)
	}
}
