package timeline

import "time"

// Chromium's native player keeps only the last startEntryCount new entries of a reload, and fails at the
// resulting hole. So while a channel has such a viewer, ViewAligned and ViewStart list a backlog in steps.
//
// None of this is stored. A successor lists every entry that was complete, so no playlist goes backward.

const (
	// alignedViewerTimeout exceeds the interval between two responses to a viewer, including a hold.
	alignedViewerTimeout = 30 * time.Second
	// maxAlignedDelay ends an entry's delay before its minListingDuration does.
	maxAlignedDelay = 18 * time.Second
)

// alignedPacing is the owner's state for pacing ViewAligned.
type alignedPacing struct {
	activeUntil  time.Duration
	now          time.Duration // Segments with a later alignedAt are not listed.
	nextSequence int64         // The first segment whose alignedAt is undecided.
}

// RecordRead must precede the RenderMedia of a response to a viewer.
func (c *Channel) RecordRead(view View, now time.Duration) {
	if view <= ViewFilled {
		return
	}
	c.pacing.activeUntil, c.pacing.nextSequence = now+alignedViewerTimeout, c.firstSequence+int64(c.countCompleteSegments())
	c.advancePacing(now)
}

func (c *Channel) advancePacing(now time.Duration) {
	previousCount := c.countAlignedSegments()
	if c.pacing.now = max(c.pacing.now, now); c.countAlignedSegments() != previousCount {
		c.listingVersion++
	}
}

// scheduleAlignedEntries sets alignedAt of the segments that have become complete. The view advances at up to 4/3 of
// real time: three entries of 4 s in 9 s, which exceeds the 8 s between the player's reloads.
func (c *Channel) scheduleAlignedEntries(now time.Duration) {
	if c.pacing.activeUntil == 0 || now >= c.pacing.activeUntil {
		return
	}
	completeCount := c.countCompleteSegments()
	for index := int(max(0, c.pacing.nextSequence-c.firstSequence)); index < completeCount; index++ {
		s := c.segments[index]
		if s.alignedAt = now; index >= startEntryCount && c.segments[index-startEntryCount].alignedAt != 0 {
			pacedAt := c.segments[index-startEntryCount].alignedAt + sumDurations(c.segments[index-startEntryCount+1:index+1])*3/4
			s.alignedAt = max(now, c.segments[index-1].alignedAt, min(pacedAt, now+maxAlignedDelay))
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
