package audit

import (
	"net/http"
	"slices"
	"sort"
	"strings"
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
// the broadcast ends.
func (c *channelChecker) checkListingDuration() {
	const minListingDuration = 24 * time.Second
	for _, r := range c.PlaylistReads {
		if r.Playlist == nil || len(c.Ends)+len(c.Bans) > 0 {
			continue
		}
		s, isSaved := c.saved[r.Playlist.FirstSequence-1]
		if span := (interval{s.firstAttemptAt, r.End}); isSaved && span.End-span.Start < minListingDuration-commitAllowance && !c.history.hasFault(span, scopeServerFailure) {
			c.addViolation("window-early", "%s lacks sequence %d, first sent at %v: %v", renditions[r.Level], s.Sequence, s.firstAttemptAt, r.exchange)
		}
	}
}

// isLive reports whether a segment was saved so shortly before span that its playlists must exist.
// A DELETE or a ban ends the broadcast.
func (c *channelChecker) isLive(span interval) bool {
	for _, s := range c.saved {
		if s.End < span.Start && c.isLiveAfter(s, span) {
			return true
		}
	}
	return false
}

// isLiveAfter reports whether nothing can have ended the broadcast of s by the end of span.
func (c *channelChecker) isLiveAfter(s savedSegment, span interval) bool {
	endedAt, isEnded := c.Ends[s.Broadcast]
	return span.End < s.firstAttemptAt+reconnectWindow && (!isEnded || endedAt > span.End) && !c.mayBeBanned(interval{s.firstAttemptAt, span.End})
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
	isHidden := map[string]bool{} // checkBans judges these answers.
	for _, r := range c.SegmentReads {
		isHidden[r.Segment] = isHidden[r.Segment] || r.Status == http.StatusGone
	}
	for level, listings := range c.listings {
		for sequence, l := range listings {
			source := c.listings[sourceLevel][sequence]
			sourceContent, isSourceRead := c.contents[source.Segment]
			isSourceKnown := isSourceRead || !isHidden[source.Segment]
			if saved, isSaved := c.saved[sequence]; !isSourceKnown && isSaved {
				sourceContent.Hash, isSourceKnown = saved.Hash, true
			}
			actual, isRead := c.contents[l.Segment]
			s, isSaved := c.saved[sequence]
			if previous, ok := listings[sequence-1]; level == sourceLevel && ok && isSaved && s.Index == 0 && previous.DiscontinuitySequence == l.DiscontinuitySequence {
				c.addViolation("alignment", "sequence %d starts a broadcast without a discontinuity", sequence)
			}
			switch {
			case !isRead && isHidden[l.Segment]:
			case !isRead:
				c.addViolation("durable", "%s sequence %d, listed at %v, could never be read", renditions[level], sequence, l.seenAt)
			case level == sourceLevel:
				if l.GapReason != "" || !unlisted[actual.Hash] || isSaved && s.Hash != actual.Hash {
					c.addViolation("content", "source sequence %d is a gap, a duplicate or not the acknowledged bytes", sequence)
				}
				delete(unlisted, actual.Hash)
			case l.GapReason == "" && (actual.Width != ladderWidths[level] || isSourceKnown && actual.SourceHash != sourceContent.Hash):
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
			if name := c.trimPreroll(l.Segment, sequence); !slices.Contains(permitted, name) && !c.mayBeHiddenFallback(name, level, sequence) {
				c.addViolation("fallback", "%s sequence %d falls back to %s, expected one of %v", renditions[level], sequence, l.Segment, permitted)
			}
		}
	}
}

// trimPreroll returns the source's name if name joins the source of sequence to its immediate predecessors, or else name.
// A joined segment asks for an IDR picture, and so may a single one that can start at a recovery point.
func (c *channelChecker) trimPreroll(name string, sequence int) string {
	sources := c.listings[sourceLevel]
	expected := sources[sequence].Segment
	for distance := range strings.Count(name, "~") {
		expected = strings.TrimSuffix(sources[sequence-1-distance].Segment, ".ts") + "~" + expected
	}
	if strings.Contains(name, "~") || c.hasRecoveryPoints && strings.HasPrefix(name, "idr.") {
		expected = "idr." + expected
	}
	if name != expected {
		return name
	}
	return sources[sequence].Segment
}

// mayBeHiddenFallback reports whether name may be that of an unobserved entry which is the fallback of level.
// A new window can hide an entry, which checkTimeliness allows only around a ban.
func (c *channelChecker) mayBeHiddenFallback(name string, level, sequence int) (hasCandidate bool) {
	for otherLevel, others := range c.listings {
		switch other, isListed := others[sequence]; {
		case !isListed:
			hasCandidate = hasCandidate || otherLevel < level || otherLevel < sourceLevel && !c.hasPublishedBelow(level, sequence)
		case other.GapReason != "":
		case other.Segment == name:
			return false
		case otherLevel < level:
			hasCandidate = false
		}
	}
	return hasCandidate
}

func (c *channelChecker) hasPublishedBelow(level, sequence int) bool {
	return slices.ContainsFunc(c.listings[:level], func(listings map[int]listing) bool {
		l, ok := listings[sequence]
		return ok && l.GapReason == ""
	})
}

// checkDeterminism requires equal results for equal sources, however their jobs were divided into slices.
func checkDeterminism(checkers []*channelChecker) (violations []violation) {
	hashes := map[content]uint64{}
	for _, c := range checkers {
		for segment, actual := range c.contents {
			job := content{SourceHash: actual.SourceHash, Width: actual.Width}
			if expected, ok := hashes[job]; ok && actual.Width > 0 && actual.Hash != expected {
				violations = append(violations, violation{"determinism", c.Name + ": " + segment + " differs from another result of the same job"})
			}
			hashes[job] = actual.Hash
		}
	}
	return violations
}
