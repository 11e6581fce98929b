package playlist

import (
	"math"
	"time"

	"github.com/pocket-arena/sparecast/internal/media"
)

const never = time.Duration(math.MaxInt64)

// NoFailure precedes every instant.
const NoFailure = time.Duration(math.MinInt64)

// GetWakeTime returns the earliest instant at which Propose can return a record, unless another
// method is called first.
func (c *Channel) GetWakeTime() time.Duration { return c.wakeAt }

// Propose appends the records that are due: results, gaps and changes of the window and of the
// broadcast. They follow the records of ProposeSource or ProposeClose in the log. failedAt is when the
// caller last learned of a server's failure, or NoFailure.
func (c *Channel) Propose(records []Record, now, failedAt time.Duration) []Record {
	if now < c.wakeAt {
		return records
	}
	c.wakeAt = never
	records = c.proposeTrim(records, now)
	incomplete := c.segments[c.countCompleteSegments():]
	c.decideGaps(incomplete, now, failedAt)
	records = c.proposeEntries(records, incomplete)
	if !c.hasRequestRecord {
		records = c.proposeLifecycle(records, now)
	}
	c.hasRequestRecord = false
	return records
}

// decideGaps closes the open entries that can wait no longer. It goes from the newest segment to the
// oldest and from the highest rendition to the lowest, because an overdue entry also closes those
// that its listing depends on: the earlier and the lower ones.
func (c *Channel) decideGaps(segments []*segment, now, failedAt time.Duration) {
	var hasLaterResult [media.MaxRenditionCount]bool
	highestOverdue := -1
	for index := len(segments) - 1; index >= 0; index-- {
		s := segments[index]
		// A shed entry waits about as long as a result would. Listing it at once would leave a long
		// interval before the first result after a restore.
		usualLatency := s.savedAt + s.Info.Duration
		for rendition := len(s.entries) - 1; rendition >= 0; rendition-- {
			e := &s.entries[rendition]
			if rendition >= s.outputCount && e.state == open {
				e.gap, e.state = GapInput, decided
			}
			if rendition >= s.outputCount || e.state == listed {
				continue
			}
			if e.hasResult() {
				hasLaterResult[rendition] = true
				continue
			}
			overdueAt := e.deadline
			if hasLaterResult[rendition] {
				// After a failure, the jobs of consecutive segments restart together and finish in any order.
				overdueAt = min(overdueAt, max(usualLatency, s.listedAt+min(s.Info.Duration, minResultWait), failedAt+failoverGrace))
			}
			if now >= overdueAt {
				highestOverdue = max(highestOverdue, rendition)
			}
			isShed, isOverdue := rendition >= s.admittedCount, rendition <= highestOverdue
			switch {
			case e.state != open:
			case isShed && (isOverdue || now >= usualLatency):
				e.gap, e.state = GapShed, decided
			case isShed:
				c.wakeAt = min(c.wakeAt, usualLatency)
			case isOverdue:
				e.gap, e.state = GapDeadline, decided
			}
			if !isOverdue {
				c.wakeAt = min(c.wakeAt, overdueAt)
			}
		}
	}
}

// proposeEntries appends each decided entry whose predecessor in its playlist is appended. A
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
				records = append(records, Record{Kind: KindEntry, Channel: c.id, Sequence: s.sequence, Rendition: rendition, decision: &decision})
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
