package audit

import (
	"maps"
	"slices"
	"time"
)

// checkAlignment requires one duration, discontinuity sequence and date for a segment in all playlists,
// and dates that add up within a window.
func (c *channelChecker) checkAlignment() {
	const roundingError = 2 * time.Millisecond
	for level, listings := range c.listings[:sourceLevel] {
		for sequence, l := range listings {
			if source := c.listings[sourceLevel][sequence]; l.Duration != source.Duration || l.DiscontinuitySequence != source.DiscontinuitySequence || l.Date != source.Date {
				c.addViolation("alignment", "%s sequence %d is %v, but the source is %v", renditions[level], sequence, l.entry, source.entry)
			}
		}
	}
	isChecked := map[int]bool{}
	for _, r := range c.PlaylistReads {
		if r.Playlist == nil {
			continue
		}
		for offset, e := range r.Playlist.Entries {
			sequence, expected := r.Playlist.FirstSequence+offset, time.UnixMilli(e.Date)
			// Only a rendition can list two windows. The source's playlist then never has both entries.
			mayStartWindow := r.Level < sourceLevel && c.saved[sequence].Index == 0 && c.hasEnded(sequence-1)
			if offset > 0 && !isChecked[sequence] && !mayStartWindow {
				previous := r.Playlist.Entries[offset-1]
				expected, isChecked[sequence] = time.UnixMilli(previous.Date).Add(previous.getDuration()), true
			}
			if e.Date == 0 || time.UnixMilli(e.Date).Sub(expected).Abs() > roundingError {
				c.addViolation("date", "%s sequence %d has the date %d, expected %d: %v", renditions[r.Level], sequence, e.Date, expected.UnixMilli(), r.exchange)
			}
		}
	}
}

// hasEnded reports whether the publisher of the segment at sequence has ended its broadcast.
func (c *channelChecker) hasEnded(sequence int) bool {
	s, isSaved := c.saved[sequence]
	_, isEnded := c.Ends[s.Broadcast]
	return isSaved && isEnded
}

// checkEndTags requires that a channel's playlists end together and for good: after a response with
// EXT-X-ENDLIST, each one is complete and has the tag, or belongs to a new window. The renditions' index.m3u8 and
// filled.m3u8 end together up to maxEndDeferral after the others, and continue if a broadcast begins before that.
func (c *channelChecker) checkEndTags() {
	const maxEndDeferral = 8 * time.Second
	var immediate, deferred []playlistRead
	for _, r := range c.PlaylistReads {
		if r.Playlist != nil && r.Level < sourceLevel {
			deferred = append(deferred, r)
		} else if r.Playlist != nil {
			immediate = append(immediate, r)
		}
	}
	for _, r := range c.NativeReads {
		if r.Playlist != nil {
			immediate = append(immediate, r.playlistRead)
		}
	}
	reportViolation := func(r, ended playlistRead) {
		p := r.Playlist
		c.addViolation("end-tag", "%s is [%d, %d), ended: %t, with %v, but %s ended at %d with %v",
			renditions[r.Level], p.FirstSequence, p.getNextSequence(), p.IsEnded, r.exchange, renditions[ended.Level], ended.Playlist.getNextSequence(), ended.exchange)
	}
	requireEnded := func(reads []playlistRead, ended playlistRead) {
		end := ended.Playlist.getNextSequence()
		for _, r := range reads {
			if p := r.Playlist; p.FirstSequence < end && (p.getNextSequence() > end || r.Start > ended.End && (p.getNextSequence() < end || !p.IsEnded)) {
				reportViolation(r, ended)
			}
		}
	}
	for _, ended := range listFirstEndedReads(deferred) {
		requireEnded(deferred, ended)
	}
	for _, ended := range listFirstEndedReads(slices.Concat(immediate, deferred)) {
		end := ended.Playlist.getNextSequence()
		if last, ok := c.saved[end-1]; ok && c.isLiveAfter(last, ended.interval) {
			c.addViolation("end-tag", "%s of a live broadcast ends at %d: %v", renditions[ended.Level], end, ended.exchange)
		}
		requireEnded(immediate, ended)
		next, hasNext := c.saved[end]
		isContinued := hasNext && next.firstAttemptAt < ended.End+maxEndDeferral
		for _, r := range deferred {
			p := r.Playlist
			if p.FirstSequence < end && r.Start > ended.End && (p.getNextSequence() < end || !p.IsEnded && !isContinued && r.Start > ended.End+maxEndDeferral) {
				reportViolation(r, ended)
			}
		}
	}
}

// listFirstEndedReads returns the earliest response with each end tag.
func listFirstEndedReads(reads []playlistRead) []playlistRead {
	firstEnded := map[int]playlistRead{} // By next sequence.
	for _, r := range reads {
		if first, ok := firstEnded[r.Playlist.getNextSequence()]; r.Playlist.IsEnded && (!ok || r.End < first.End) {
			firstEnded[r.Playlist.getNextSequence()] = r
		}
	}
	return slices.SortedFunc(maps.Values(firstEnded), func(a, b playlistRead) int { return a.Playlist.getNextSequence() - b.Playlist.getNextSequence() })
}
