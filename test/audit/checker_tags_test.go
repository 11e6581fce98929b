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
			if offset > 0 && !isChecked[sequence] {
				previous := r.Playlist.Entries[offset-1]
				expected, isChecked[sequence] = time.UnixMilli(previous.Date).Add(previous.getDuration()), true
			}
			if e.Date == 0 || time.UnixMilli(e.Date).Sub(expected).Abs() > roundingError {
				c.addViolation("date", "%s sequence %d has the date %d, expected %d: %v", renditions[r.Level], sequence, e.Date, expected.UnixMilli(), r.exchange)
			}
		}
	}
}

// checkEndTags requires that a channel's playlists end together and for good: after a response with
// EXT-X-ENDLIST, each one is complete and has the tag, or belongs to a new window.
func (c *channelChecker) checkEndTags() {
	reads := slices.Clone(c.PlaylistReads)
	for _, r := range c.NativeReads {
		reads = append(reads, r.playlistRead)
	}
	reads = slices.DeleteFunc(reads, func(r playlistRead) bool { return r.Playlist == nil })
	firstEnded := map[int]playlistRead{} // By next sequence.
	for _, r := range reads {
		if first, ok := firstEnded[r.Playlist.getNextSequence()]; r.Playlist.IsEnded && (!ok || r.End < first.End) {
			firstEnded[r.Playlist.getNextSequence()] = r
		}
	}
	for _, end := range slices.Sorted(maps.Keys(firstEnded)) {
		ended := firstEnded[end]
		if last, ok := c.saved[end-1]; ok && c.isLiveAfter(last, ended.interval) {
			c.addViolation("end-tag", "%s of a live broadcast ends at %d: %v", renditions[ended.Level], end, ended.exchange)
		}
		for _, r := range reads {
			p := r.Playlist
			if p.FirstSequence < end && (p.getNextSequence() > end || r.Start > ended.End && (p.getNextSequence() < end || !p.IsEnded)) {
				c.addViolation("end-tag", "%s is [%d, %d), ended: %t, with %v, but %s ended at %d with %v",
					renditions[r.Level], p.FirstSequence, p.getNextSequence(), p.IsEnded, r.exchange, renditions[ended.Level], end, ended.exchange)
			}
		}
	}
}
