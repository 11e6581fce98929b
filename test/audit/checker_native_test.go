package audit

import (
	"net/http"
	"slices"
	"sort"
	"time"
)

// sequenceProgress holds, for reads in the order of their ends, the highest next sequence up to each.
type sequenceProgress []struct {
	end  time.Duration
	next int
}

func newSequenceProgress(reads []playlistRead, isIncluded func(playlistRead) bool) (result sequenceProgress) {
	reads = slices.DeleteFunc(slices.Clone(reads), func(r playlistRead) bool { return r.Playlist == nil || !isIncluded(r) })
	slices.SortFunc(reads, func(a, b playlistRead) int { return int(a.End - b.End) })
	result, next := make(sequenceProgress, len(reads)), 0
	for index, r := range reads {
		next = max(next, r.Playlist.getNextSequence())
		result[index].end, result[index].next = r.End, next
	}
	return result
}

// getNextBefore returns the highest next sequence of the reads that had ended before an instant.
func (p sequenceProgress) getNextBefore(instant time.Duration) int {
	if count := sort.Search(len(p), func(i int) bool { return p[i].end >= instant }); count > 0 {
		return p[count-1].next
	}
	return 0
}

// computeMinAlignedNext returns the sequence that aligned.m3u8 must have reached at instant: that of the slowest
// ordinary playlist, except that a backlog is listed in steps of three entries, at 4/3 of real time and at most 18 s late.
func computeMinAlignedNext(ordinary []sequenceProgress, segmentDuration, instant time.Duration) int {
	const stepEntryCount, maxDelay = 3, 18 * time.Second
	getCompleteNext := func(instant time.Duration) int {
		next := ordinary[0].getNextBefore(instant)
		for _, progress := range ordinary[1:] {
			next = min(next, progress.getNextBefore(instant))
		}
		return next
	}
	next := getCompleteNext(instant)
	if next == 0 {
		return 0
	}
	previousNext := computeMinAlignedNext(ordinary, segmentDuration, instant-stepEntryCount*segmentDuration*3/4)
	return max(getCompleteNext(instant-maxDelay), min(next, previousNext+stepEntryCount))
}

// checkNativePlaylists requires that the playlists for Chromium's native player show the same log as
// the ordinary ones without its dates, never go backward, end together, and end no earlier than documented.
func (c *channelChecker) checkNativePlaylists() {
	var ordinary [sourceLevel + 1]sequenceProgress
	for level := range ordinary {
		ordinary[level] = newSequenceProgress(c.PlaylistReads, func(r playlistRead) bool { return r.Level == level })
	}
	segmentDuration := time.Second // The longest of the channel.
	for _, l := range c.listings[sourceLevel] {
		segmentDuration = max(segmentDuration, l.getDuration())
	}
	readsByKind := map[bool][]playlistRead{}
	for _, r := range c.NativeReads {
		readsByKind[r.IsStart] = append(readsByKind[r.IsStart], r.playlistRead)
	}
	includeAll := func(playlistRead) bool { return true }
	aligned, start := newSequenceProgress(readsByKind[false], includeAll), newSequenceProgress(readsByKind[true], includeAll)

	for _, r := range c.NativeReads {
		name, p := renditions[r.Level], r.Playlist
		if p == nil {
			isOffline := r.Status == http.StatusNotFound && !c.isLive(r.interval)
			if !isOffline && r.Status != http.StatusGone && !isRetryable(r.Status) {
				c.addViolation("native-format", "%s: %v: %s", name, r.exchange, r.Error)
			}
			continue
		}
		for offset, e := range p.Entries {
			l, ok := c.listings[r.Level][p.FirstSequence+offset]
			if l.Date = 0; ok && l.entry != e {
				c.addViolation("native-append-only", "%s sequence %d is %v, expected %v: %v", name, p.FirstSequence+offset, e, l.entry, r.exchange)
			}
		}
		// The player changes from the start playlist to an aligned one, and between all renditions.
		next, earlierNext := p.getNextSequence(), start.getNextBefore(r.Start)
		minNext := computeMinAlignedNext(ordinary[:], segmentDuration, r.Start)
		if r.IsStart {
			minNext--
		} else {
			earlierNext = max(earlierNext, aligned.getNextBefore(r.Start))
		}
		switch {
		case next < earlierNext:
			c.addViolation("native-monotonic", "%s (start: %t) ends at %d with %v, after %d", name, r.IsStart, next, r.exchange, earlierNext)
		case next < minNext || len(p.Entries) == 0:
			c.addViolation("native-stale", "%s (start: %t) ends at %d with %v, expected at least %d", name, r.IsStart, next, r.exchange, minNext)
		}
	}
	for _, r := range c.PlaylistReads {
		if next := aligned.getNextBefore(r.Start); r.Playlist != nil && r.Playlist.getNextSequence() < next {
			c.addViolation("native-alignment", "%s ends at %d with %v, after an aligned playlist ended at %d", renditions[r.Level], r.Playlist.getNextSequence(), r.exchange, next)
		}
	}
}
