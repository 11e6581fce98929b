package audit

import (
	"slices"
	"time"
)

// checkTimeliness requires every saved segment in all five playlists. The source's time counts from
// the start of the first attempt, which is stricter than the promise. Only a server failure may
// delay a rendition, and only by the takeover. The workers are too fast for an extension.
func (c *channelChecker) checkTimeliness() {
	for sequence, s := range c.saved {
		for level, listings := range c.listings {
			l, isListed := listings[sequence]
			rule, span := "source-late", interval{s.firstAttemptAt, s.firstAttemptAt + listingLimit}
			if level != sourceLevel {
				rule, span = "rendition-late", interval{s.End, s.End + resultTimeout + commitAllowance}
				if c.history.hasFault(span, scopeServerFailure) {
					span.End += takeoverLimit
				}
			}
			switch {
			case c.mayBeBanned(span):
			case !isListed:
				c.addViolation("saved", "%s never listed sequence %d, acknowledged with %v", renditions[level], sequence, s.exchange)
			case level != sourceLevel && l.seenAt < s.firstAttemptAt+listingOffset-commitAllowance && !c.history.hasFault(interval{s.firstAttemptAt, l.seenAt}, scopeServerFailure):
				c.addViolation("rendition-early", "%s sequence %d (gap %q) was first sent at %v, and listed by %v", renditions[level], sequence, l.GapReason, s.firstAttemptAt, l.seenAt)
			case l.seenAt > span.End && !c.history.hasFault(span, scopeCluster):
				c.addViolation(rule, "%s sequence %d (gap %q) was due in %v, and first seen at %v", renditions[level], sequence, l.GapReason, span, l.seenAt)
			}
		}
	}
}

// checkAppendIntervals requires that no playlist stands still for longer than players tolerate,
// while the source is on time. A server failure adds its takeover; a handover or a graceful restart adds nothing.
func (c *channelChecker) checkAppendIntervals() {
	const maxSourceInterval = 4300 * time.Millisecond
	for level, listings := range c.listings {
		for sequence, previous := range listings {
			next, isListed := listings[sequence+1]
			source, hasSource := c.saved[sequence+1]
			previousSource := c.saved[sequence]
			span := interval{previousSource.Start, next.seenAt}
			limit := appendLimit + commitAllowance
			if c.history.hasFault(span, scopeServerFailure) {
				limit += takeoverLimit
			}
			if isListed && hasSource && source.Index > 0 && source.End-previousSource.End < maxSourceInterval &&
				next.seenAt-previous.seenAt > limit && !c.history.hasFault(span, scopeCluster) && !c.mayBeBanned(span) {
				c.addViolation("freeze", "%s had no append between sequence %d at %v and the next at %v", renditions[level], sequence, previous.seenAt, next.seenAt)
			}
		}
	}
}

// checkRestartGaps forbids a gap in the lowest rendition from the start of a graceful restart until the
// server has taken its shards back, unless another kind of fault overlaps the segment.
func (c *channelChecker) checkRestartGaps() {
	const shardReturnTime = 20 * time.Second
	for sequence, s := range c.saved {
		l := c.listings[0][sequence]
		span := interval{s.firstAttemptAt, l.seenAt}
		isRestart := func(f fault) bool {
			return f.Scope == scopeServer && span.overlaps(interval{f.Start, f.End + shardReturnTime})
		}
		isOtherFault := func(f fault) bool { return f.Scope != scopeServer && f.Scope != scopeChannels && f.overlaps(span) }
		if faults := c.history.Faults; l.GapReason != "" && !c.mayBeBanned(span) && slices.ContainsFunc(faults, isRestart) && !slices.ContainsFunc(faults, isOtherFault) {
			c.addViolation("restart-gap", "%s sequence %d, uploaded and listed in %v, has gap reason %q", renditions[0], sequence, span, l.GapReason)
		}
	}
}

// checkUnprovokedGaps forbids a gap in the lowest rendition while no server or worker fails, whatever other channels do.
func (c *channelChecker) checkUnprovokedGaps() {
	for sequence, s := range c.saved {
		l := c.listings[0][sequence]
		span := interval{s.firstAttemptAt, l.seenAt}
		if l.GapReason != "" && !c.mayBeBanned(span) && !c.history.hasFault(interval{span.Start - settleTime, span.End}, scopeWorkers) {
			c.addViolation("unprovoked-gap", "%s sequence %d, uploaded and listed in %v, has gap reason %q", renditions[0], sequence, span, l.GapReason)
		}
	}
}
