package timeline

import (
	"cmp"
	"slices"
	"time"
)

// Chromium's native player keeps only the last startEntryCount new entries of a reload, and fails at the
// resulting hole. So while a channel has such a viewer, ViewAligned and ViewStart list a backlog in steps.
//
// None of this is stored. A successor lists every entry that was complete, so no playlist goes backward. It paces the later ones.

const (
	// alignedViewerTimeout exceeds the interval between two responses to a viewer, including a hold.
	alignedViewerTimeout = 30 * time.Second
	// maxAlignedDelay ends an entry's delay before its minListingDuration does.
	maxAlignedDelay = 18 * time.Second
)

// alignedPacing is the owner's state for pacing ViewAligned.
type alignedPacing struct {
	activeUntil time.Duration
	// inheritedUntil is set from a takeover to the first read. A viewer who reads before it may be the previous owner's.
	inheritedUntil time.Duration
	now            time.Duration // Segments with a later alignedAt are not listed.
	nextSequence   int64         // The first segment whose alignedAt is undecided.
}

// RecordRead must precede the RenderMedia of a response to a viewer.
func (c *Channel) RecordRead(view View, now time.Duration) {
	if view <= ViewFilled {
		return
	}
	if now >= c.pacing.inheritedUntil {
		c.pacing.nextSequence = c.firstSequence + int64(c.countCompleteSegments())
	}
	c.pacing.activeUntil, c.pacing.inheritedUntil = now+alignedViewerTimeout, 0
	c.scheduleAlignedEntries(now)
}

// recoverPacing dates the complete entries no later than the previous owner listed them.
func (c *Channel) recoverPacing(now time.Duration, findInstant FindInstantFunc) {
	complete := c.segments[:c.countCompleteSegments()]
	for _, s := range complete {
		s.alignedAt = 0
		if _, isKnown := findInstant(s.savedRevision); isKnown {
			s.alignedAt = min(now, c.getDueTime(s))
		}
	}
	c.pacing = alignedPacing{inheritedUntil: now + alignedViewerTimeout, now: now, nextSequence: c.firstSequence + int64(len(complete))}
}

func (c *Channel) advancePacing(now time.Duration) {
	previousCount := c.countAlignedSegments()
	if c.pacing.now = max(c.pacing.now, now); c.countAlignedSegments() != previousCount {
		c.listingVersion++
	}
}

// computeStepDuration returns the least time from the first to the last of startEntryCount + 1 entries. The view advances
// at up to 4/3 of real time: three entries of 4 s in 9 s, which exceeds the 8 s between the player's reloads.
// Entries beside a discontinuity are cut short, but the player's interval follows from the usual ones.
func computeStepDuration(segments []*segment) time.Duration {
	if !slices.ContainsFunc(segments, func(s *segment) bool { return s.Discontinuity }) {
		return sumDurations(segments[1:]) * 3 / 4
	}
	longest := slices.MaxFunc(segments, func(a, b *segment) int { return cmp.Compare(a.Info.Duration, b.Info.Duration) })
	return startEntryCount * longest.Info.Duration * 3 / 4
}

// scheduleAlignedEntries sets alignedAt of the segments that have become complete.
func (c *Channel) scheduleAlignedEntries(now time.Duration) {
	if c.pacing.activeUntil == 0 || now >= c.pacing.activeUntil {
		return
	}
	completeCount := c.countCompleteSegments()
	for index := int(max(0, c.pacing.nextSequence-c.firstSequence)); index < completeCount; index++ {
		s := c.segments[index]
		var completeAt time.Duration
		for _, e := range s.entries {
			completeAt = max(completeAt, e.listedAt)
		}
		if s.alignedAt = completeAt; index >= startEntryCount && c.segments[index-startEntryCount].alignedAt != 0 {
			pacedAt := c.segments[index-startEntryCount].alignedAt + computeStepDuration(c.segments[index-startEntryCount:index+1])
			s.alignedAt = max(completeAt, c.segments[index-1].alignedAt, min(pacedAt, completeAt+maxAlignedDelay))
		}
	}
	c.pacing.nextSequence = c.firstSequence + int64(completeCount)
	c.advancePacing(now)
}

// countAlignedSegments returns how many segments ViewAligned lists before the end tag.
func (c *Channel) countAlignedSegments() int {
	count := c.countCompleteSegments()
	for count > 0 && c.segments[count-1].alignedAt > c.pacing.now {
		count--
	}
	return count
}

// limitRemovalCount keeps startEntryCount entries in ViewStart while later ones are delayed.
func (c *Channel) limitRemovalCount(removalCount int, now time.Duration) int {
	c.advancePacing(now)
	if count := c.countAlignedSegments(); count < c.countCompleteSegments() && !c.hasReached(c.segments[count].alignedAt, now) {
		return min(removalCount, max(0, count-1-startEntryCount))
	}
	return removalCount
}
