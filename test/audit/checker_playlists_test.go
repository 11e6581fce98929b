package audit

import (
	"net/http"
	"slices"
	"sort"
	"time"
)

// checkAppendOnly requires that all responses show one log, and that a request sees everything
// that was listed or acknowledged before it began, whichever servers answered.
func (c *channelChecker) checkAppendOnly(level int) {
	name, listings := renditions[level], map[int]listing{}
	c.listings[level] = listings
	reads := slices.DeleteFunc(slices.Clone(c.PlaylistReads), func(r playlistRead) bool { return r.Level != level })
	slices.SortFunc(reads, func(a, b playlistRead) int { return int(a.End - b.End) })

	// bounds[i] holds the highest first and next sequence of reads[:i].
	type bound struct{ first, next, targetDuration int }
	bounds := make([]bound, 1, len(reads)+1)
	for _, r := range reads {
		earlier := bounds[sort.Search(len(bounds)-1, func(i int) bool { return reads[i].End >= r.Start })]
		latest, p := bounds[len(bounds)-1], r.Playlist
		switch {
		case p != nil:
			if p.FirstSequence < earlier.first || p.getNextSequence() < earlier.next {
				c.addViolation("monotonic", "%s: [%d, %d) with %v, after [%d, %d)", name, p.FirstSequence, p.getNextSequence(), r.exchange, earlier.first, earlier.next)
			}
			if latest.targetDuration != 0 && p.TargetDuration != latest.targetDuration {
				c.addViolation("format", "%s: target duration changed to %d: %v", name, p.TargetDuration, r.exchange)
			}
			if p.FirstSequence > 0 && len(p.Entries) < minWindowSize && len(c.Ends)+len(c.Bans) == 0 {
				c.addViolation("window", "%s has %d entries: %v", name, len(p.Entries), r.exchange)
			}
			if s, ok := c.saved[p.getNextSequence()]; ok && level == sourceLevel && s.End < r.Start {
				c.addViolation("saved", "sequence %d, acknowledged with %v, is missing with %v", s.Sequence, s.exchange, r.exchange)
			}
			for offset, e := range p.Entries {
				if first, ok := listings[p.FirstSequence+offset]; !ok {
					listings[p.FirstSequence+offset] = listing{e, r.End}
				} else if first.entry != e {
					c.addViolation("append-only", "%s sequence %d changed from %v to %v: %v", name, p.FirstSequence+offset, first.entry, e, r.exchange)
				}
			}
			latest = bound{max(latest.first, p.FirstSequence), max(latest.next, p.getNextSequence()), p.TargetDuration}
		case r.Status == http.StatusNotFound:
			if earlier.next > 0 && c.isLive(r.interval) {
				c.addViolation("monotonic", "%s of a live broadcast: %v", name, r.exchange)
			}
		case r.Status != http.StatusGone && !isRetryable(r.Status):
			c.addViolation("format", "%s: %v: %s", name, r.exchange, r.Error)
		}
		bounds = append(bounds, latest)
	}
}

// checkListingDuration requires that an entry stays in the window for 24 s, unless a server fails or
// the broadcast ends. After a handover, the successor dates the listing by an earlier heartbeat.
func (c *channelChecker) checkListingDuration() {
	const minListingDuration, datingError = 24 * time.Second, 500 * time.Millisecond
	for _, r := range c.PlaylistReads {
		if r.Playlist == nil || len(c.Ends)+len(c.Bans) > 0 {
			continue
		}
		s, isSaved := c.saved[r.Playlist.FirstSequence-1]
		if span := (interval{s.firstAttemptAt, r.End}); isSaved && span.End-span.Start < minListingDuration-datingError && !c.history.hasFault(span, scopeServerFailure) {
			c.addViolation("window-early", "%s lacks sequence %d, first sent at %v: %v", renditions[r.Level], s.Sequence, s.firstAttemptAt, r.exchange)
		}
	}
}

// isLive reports whether a segment was saved so shortly before span that its playlists must exist.
// A DELETE or a ban ends the broadcast.
func (c *channelChecker) isLive(span interval) bool {
	for _, s := range c.saved {
		endedAt, isEnded := c.Ends[s.Broadcast]
		if s.End < span.Start && span.End < s.firstAttemptAt+reconnectWindow && (!isEnded || endedAt > span.End) &&
			!c.mayBeBanned(interval{s.firstAttemptAt, span.End}) {
			return true
		}
	}
	return false
}

// checkSegmentReads requires that a listed URI has the same bytes everywhere, throughout the retention.
func (c *channelChecker) checkSegmentReads() {
	createdAfter := map[string]time.Duration{}
	for _, listings := range c.listings {
		for sequence, l := range listings {
			if s, ok := c.saved[sequence]; ok {
				createdAfter[l.Segment] = s.firstAttemptAt
			}
		}
	}
	c.contents = map[string]content{}
	for _, r := range c.SegmentReads {
		first, isKnown := c.contents[r.Segment]
		switch {
		case r.Status == http.StatusOK && !isKnown:
			c.contents[r.Segment] = r.Content
		case r.Status == http.StatusOK && first != r.Content:
			c.addViolation("immutable", "segment %s has other bytes: %v", r.Segment, r.exchange)
		case r.Status == http.StatusOK, r.Status == http.StatusGone, isRetryable(r.Status):
		case r.End < createdAfter[r.Segment]+retention:
			c.addViolation("durable", "segment %s, created after %v: %v", r.Segment, createdAfter[r.Segment], r.exchange)
		}
	}
}

// checkListedBytes requires that each source entry is an upload, listed once, and that each
// published rendition was encoded from the source with the same sequence.
func (c *channelChecker) checkListedBytes() {
	unlisted := map[uint64]bool{}
	for _, u := range c.Uploads {
		unlisted[u.Hash] = true
	}
	for level, listings := range c.listings {
		for sequence, l := range listings {
			source := c.listings[sourceLevel][sequence]
			actual, isRead := c.contents[l.Segment]
			s, isSaved := c.saved[sequence]
			switch {
			case !isRead:
				c.addViolation("durable", "%s sequence %d, listed at %v, could never be read", renditions[level], sequence, l.seenAt)
			case l.Duration != source.Duration || l.DiscontinuitySequence != source.DiscontinuitySequence:
				c.addViolation("alignment", "%s sequence %d is %v, but the source is %v", renditions[level], sequence, l.entry, source.entry)
			case level == sourceLevel:
				if l.GapReason != "" || !unlisted[actual.Hash] || isSaved && s.Hash != actual.Hash {
					c.addViolation("content", "source sequence %d is a gap, a duplicate or not the acknowledged bytes", sequence)
				}
				delete(unlisted, actual.Hash)
				if previous, ok := listings[sequence-1]; ok && isSaved && s.Index == 0 && previous.DiscontinuitySequence == l.DiscontinuitySequence {
					c.addViolation("alignment", "sequence %d starts a broadcast without a discontinuity", sequence)
				}
			case l.GapReason == "" && (actual.Width != ladderWidths[level] || actual.SourceHash != c.contents[source.Segment].Hash):
				c.addViolation("content", "%s sequence %d is not that rendition of its source: %+v", renditions[level], sequence, actual)
			}
		}
	}
}

// checkGaps requires the documented fallback for each gap, and shedding from the top in each segment.
func (c *channelChecker) checkGaps() {
	for level, listings := range c.listings[:sourceLevel] {
		for sequence, l := range listings {
			if l.GapReason == "" {
				continue
			}
			higher, isListed := c.listings[level+1][sequence]
			if l.GapReason == "shed" && (level == 0 || level+1 < sourceLevel && isListed && higher.GapReason != "shed") {
				c.addViolation("shed-order", "%s sequence %d is shed, but it is the lowest or the next higher one is not", renditions[level], sequence)
			}
			if l.GapReason != "shed" && l.GapReason != "deadline" {
				c.addViolation("format", "%s sequence %d has gap reason %q", renditions[level], sequence, l.GapReason)
			}
			// With no lower rendition, the choice depends on which higher ones were published by then.
			var permitted []string
			for otherLevel, others := range c.listings {
				other, ok := others[sequence]
				if !ok || other.GapReason != "" {
					continue
				}
				if otherLevel < level {
					permitted = []string{other.Segment}
					continue
				}
				if len(permitted) > 0 && c.hasPublishedBelow(level, sequence) {
					break
				}
				permitted = append(permitted, other.Segment)
			}
			if !slices.Contains(permitted, l.Segment) {
				c.addViolation("fallback", "%s sequence %d falls back to %s, expected one of %v", renditions[level], sequence, l.Segment, permitted)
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
		isOtherFault := func(f fault) bool { return f.Scope != scopeServer && f.overlaps(span) }
		if faults := c.history.Faults; l.GapReason != "" && !c.mayBeBanned(span) && slices.ContainsFunc(faults, isRestart) && !slices.ContainsFunc(faults, isOtherFault) {
			c.addViolation("restart-gap", "%s sequence %d, uploaded and listed in %v, has gap reason %q", renditions[0], sequence, span, l.GapReason)
		}
	}
}

func (c *channelChecker) hasPublishedBelow(level, sequence int) bool {
	return slices.ContainsFunc(c.listings[:level], func(listings map[int]listing) bool {
		l, ok := listings[sequence]
		return ok && l.GapReason == ""
	})
}

// checkTimeliness requires every saved segment in all five playlists. The source's time counts from
// the start of the first attempt, which is stricter than the promise. Only a server failure may
// delay a rendition, and by no more than it may delay a source.
func (c *channelChecker) checkTimeliness() {
	for sequence, s := range c.saved {
		for level, listings := range c.listings {
			l, isListed := listings[sequence]
			rule, span := "source-late", interval{s.firstAttemptAt, s.firstAttemptAt + listingLimit}
			if level != sourceLevel {
				rule, span = "rendition-late", interval{s.End, s.End + listingLimit}
				if c.history.hasFault(span, scopeServerFailure) {
					span.End += listingLimit
				}
			}
			switch {
			case c.mayBeBanned(span):
			case !isListed:
				c.addViolation("saved", "%s never listed sequence %d, acknowledged with %v", renditions[level], sequence, s.exchange)
			case l.seenAt > span.End && !c.history.hasFault(span, scopeCluster):
				c.addViolation(rule, "%s sequence %d (gap %q) was due in %v, and first seen at %v", renditions[level], sequence, l.GapReason, span, l.seenAt)
			}
		}
	}
}

// checkAppendIntervals requires that no playlist stands still for longer than players tolerate,
// while the source is on time and no server fails. Handovers and graceful restarts are not failures.
func (c *channelChecker) checkAppendIntervals() {
	const maxSourceInterval = 4300 * time.Millisecond
	for level, listings := range c.listings {
		for sequence, previous := range listings {
			next, isListed := listings[sequence+1]
			source, hasSource := c.saved[sequence+1]
			previousSource := c.saved[sequence]
			span := interval{previousSource.Start, next.seenAt}
			if isListed && hasSource && source.Index > 0 && source.End-previousSource.End < maxSourceInterval &&
				next.seenAt-previous.seenAt > listingLimit && !c.history.hasFault(span, scopeServerFailure) && !c.mayBeBanned(span) {
				c.addViolation("freeze", "%s had no append between sequence %d at %v and the next at %v", renditions[level], sequence, previous.seenAt, next.seenAt)
			}
		}
	}
}
