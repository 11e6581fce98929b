package checker

import (
	"slices"
	"time"

	"github.com/pocket-arena/sparecast/internal/tools/history"
)

// checkRenditionEntries tests that every rendition is decided in time, for a true reason, and in
// agreement with what the workers saw.
func (ch *channel) checkRenditionEntries(s *segment) {
	limit := ch.checker.faults.getFaults().extendListingLimit(s.getSavedBy() + promiseLimit)
	for index := 1; index < len(s.entries); index++ {
		e := &s.entries[index]
		if absentAt, isConclusive := e.findLateness(limit); absentAt > 0 {
			ch.reportViolation(entryLate, index, s.sequence, absentAt,
				"the source was saved by %v; the entry (%v) was due by %v and not listed at %v", s.getSavedBy(), e.state, limit, absentAt)
		} else if !isConclusive && ch.playlists[index].polledUntil != 0 {
			ch.stripe.coverage.InconclusiveCount++
		}
		// Recorded sources are valid, so the reason input is true only above the applicable renditions.
		if isApplicable := index <= s.countApplicable(); e.state != history.Unobserved && isApplicable == (e.state == history.Input) {
			ch.reportViolation(gapReason, index, s.sequence, e.listedAt,
				"the entry is %v, and the lowest %d renditions apply to the source", e.state, s.countApplicable())
		}
		ch.checkJob(ch.buildJobEntry(s, index))
	}
}

// checkAppendIntervals tests that no rendition playlist stands still between the previous segment and s.
func (ch *channel) checkAppendIntervals(s *segment) {
	previous := ch.previous
	if previous == nil || previous.sequence+1 != s.sequence || s.upload.index == 0 ||
		s.getSavedBy()-previous.upload.firstStart > s.upload.duration+maxSourceDelay {
		return
	}
	for index := 1; index < len(s.entries); index++ {
		before := &previous.entries[index]
		if before.state == history.Unobserved {
			continue
		}
		limit := ch.checker.faults.getFaults().extendListingLimit(before.listedAt + appendLimit)
		if absentAt, _ := s.entries[index].findLateness(limit); absentAt > 0 {
			ch.reportViolation(appendLate, index, s.sequence, absentAt,
				"the previous entry was listed by %v and the source was on time; the entry was due by %v and not listed at %v", before.listedAt, limit, absentAt)
		}
	}
}

// getDueBy returns the latest time at which the segment's offset can have passed. Clients cannot see the
// extension, but it has ended once any rendition is listed.
func (s *segment) getDueBy() time.Duration {
	dueBy := s.getSavedBy() + listingOffset + maxExtension
	for index := 1; index < len(s.entries); index++ {
		if e := &s.entries[index]; e.state != history.Unobserved {
			dueBy = min(dueBy, e.listedAt)
		}
	}
	return max(dueBy, s.getSavedBy()+listingOffset)
}

func (ch *channel) checkFallbacks(s *segment) {
	// A fallback can be judged only against all the entries that it may name.
	if slices.ContainsFunc(s.entries, func(e entry) bool { return e.state == history.Unobserved }) {
		return
	}
	for index := 1; index < len(s.entries); index++ {
		gap := &s.entries[index]
		if gap.state == history.Published {
			continue
		}
		allowed := s.findFallbacks(index)
		if slices.ContainsFunc(allowed, func(other int) bool { return s.entries[other].pathHash == gap.pathHash }) {
			continue
		}
		actual := "no published entry with this sequence number"
		if other := slices.IndexFunc(s.entries, func(e entry) bool { return e.state == history.Published && e.pathHash == gap.pathHash }); other >= 0 {
			actual = ch.checker.playlistNames[other]
		}
		ch.reportViolation(gapFallback, index, s.sequence, gap.listedAt, "the gap's URI names %s, expected %s", actual, ch.checker.playlistNames[allowed[0]])
	}
}

// findFallbacks returns the playlists whose entry the gap at index may name, the preferred one
// first: the nearest lower published rendition, otherwise the nearest higher one or the source.
func (s *segment) findFallbacks(index int) []int {
	gap := &s.entries[index]
	for lower := index - 1; lower > sourceIndex; lower-- {
		if s.entries[lower].state != history.Published {
			continue
		}
		if gap.state == history.Input {
			// A rendition that does not apply is at least as large as the source.
			return []int{lower, sourceIndex}
		}
		return []int{lower}
	}
	var allowed []int
	for higher := index + 1; higher < len(s.entries); higher++ {
		if e := &s.entries[higher]; e.state == history.Published {
			allowed = append(allowed, higher)
			// A gap may be committed while earlier ones still hold it back from its playlist, so
			// only a rendition that was published before the gap was due is known to have existed.
			if s.upload != nil && e.listedAt < min(gap.absentAt, s.upload.firstStart+s.upload.duration) {
				return allowed
			}
		}
	}
	return append(allowed, sourceIndex)
}
