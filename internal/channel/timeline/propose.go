package timeline

import (
	"math"
	"slices"
	"time"

	"github.com/pocket-arena/sparecast/internal/media"
)

const never = time.Duration(math.MaxInt64)

// GetWakeTime returns the earliest instant at which Propose can return a record, unless another
// method is called first.
func (c *Channel) GetWakeTime() time.Duration { return c.wakeAt }

// Propose appends the records that are due: results, gaps and changes of the window and of the
// broadcast. They follow the records of ProposeSource or ProposeClose in the log.
func (c *Channel) Propose(records []Record, now time.Duration) []Record {
	if now < c.wakeAt {
		return records
	}
	c.wakeAt = never
	if c.isWithdrawing {
		return c.proposeWithdrawal(records)
	}
	records = c.proposeTrim(c.proposeWindowDrops(records, now), now)
	records = c.proposeSessionDrops(records, now)
	incomplete := c.segments[c.countCompleteSegments():]
	for sequence := c.GetNextSequence() - int64(len(incomplete)); sequence <= c.GetNextSequence(); sequence++ {
		records = c.proposeVariantParts(records, sequence, now)
	}
	c.decideGaps(incomplete, now)
	records = c.proposeEntries(records, incomplete)
	records = c.proposeDue(records, now)
	if !c.hasRequestRecord {
		c.sealOutdatedSegment(now)
		records = c.proposeRelease(records, now)
		records = c.proposeLifecycle(records, now)
	}
	c.hasRequestRecord = false
	return records
}

// decideGaps closes the open entries that have no job, or whose deadline has passed. An entry never
// delays a later result, so after a short segment or in a burst it also closes when that is due.
//
// It goes from the newest segment to the oldest and from the highest rendition to the lowest, because an
// overdue entry also closes those that its listing depends on: the earlier and the lower ones.
func (c *Channel) decideGaps(segments []*segment, now time.Duration) {
	var isLaterResultDue [media.MaxRenditionCount]bool
	highestOverdue := -1
	for _, s := range slices.Backward(segments) {
		for rendition := len(s.entries) - 1; rendition >= 0; rendition-- {
			e := &s.entries[rendition]
			if e.hasResult() {
				isLaterResultDue[rendition] = isLaterResultDue[rendition] || c.hasReached(c.getDueTime(s), now)
			} else if e.state != committed && (isLaterResultDue[rendition] || c.hasReached(c.getDeadline(s), now)) {
				highestOverdue = max(highestOverdue, rendition)
			}
			switch {
			case e.state != open, s.variants != nil: // Its parts decide it.
			case rendition >= s.outputCount:
				e.gap, e.state = GapInput, decided
			case rendition >= s.selectedCount:
				e.gap, e.state = GapShed, decided
			case rendition <= highestOverdue:
				e.gap, e.state = GapDeadline, decided
			}
		}
	}
}

// CloseEntriesEarly precedes Propose while commits are slow, so that gaps are still listed in time. It closes
// the higher renditions' open entries whose deadline is within deadlineLeadTime. The lowest one closes only
// within appendLeadTime of the longest append interval, when its result would be listed too late as well.
// No entry closes before it is due.
func (c *Channel) CloseEntriesEarly(now, deadlineLeadTime, appendLeadTime time.Duration) {
	for _, s := range c.segments[c.countCompleteSegments():] {
		if now < c.getDueTime(s) || s.variants != nil {
			continue
		}
		closesAll := appendLeadTime > 0 && c.exceedsAppendInterval(s, now+appendLeadTime)
		closesHigher := now >= c.getDeadline(s)-deadlineLeadTime
		for rendition := range s.selectedCount {
			if e := &s.entries[rendition]; e.state == open && (closesAll || closesHigher && rendition > 0) {
				e.gap, e.state, c.wakeAt = GapDeadline, decided, 0
			}
		}
	}
}

// proposeEntries commits each decided entry whose predecessor in its playlist is committed. A
// segment's results come before its gaps, which may use them as fallbacks.
func (c *Channel) proposeEntries(records []Record, segments []*segment) []Record {
	var previous *segment
	for _, s := range segments {
		for _, isResultPass := range [...]bool{true, false} {
			for rendition := range s.entries {
				e := &s.entries[rendition]
				if e.state != decided || e.hasResult() != isResultPass || (previous != nil && previous.entries[rendition].state < proposed) {
					continue
				}
				if !isResultPass {
					var isFinal bool
					if e.fallback, isFinal = s.findFallback(rendition); !isFinal {
						continue
					}
				}
				e.state = proposed
				decision := e.decision
				records = append(records, Record{Kind: KindEntry, Channel: c.id, Sequence: s.sequence, Rendition: rendition, decision: &decision, isApplicable: rendition < s.outputCount})
			}
		}
		previous = s
	}
	return records
}

// findFallback returns the nearest lower rendition with a result, otherwise the nearest higher one,
// otherwise the source. The choice is not final while a nearer lower rendition is undecided.
func (s *segment) findFallback(rendition int) (fallback int, isFinal bool) {
	if rendition >= s.outputCount {
		return SourceIndex, true // The source is no larger than this rendition would be.
	}
	for lower := rendition - 1; lower >= 0; lower-- {
		if e := &s.entries[lower]; e.state < proposed || e.hasResult() {
			return lower, e.state >= proposed
		}
	}
	for higher := rendition + 1; higher < s.outputCount; higher++ {
		if e := &s.entries[higher]; e.state >= proposed && e.hasResult() {
			return higher, true
		}
	}
	return SourceIndex, true
}
