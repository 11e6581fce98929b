package audit

import (
	"cmp"
	"math"
	"net/http"
	"slices"
	"sort"
	"time"
)

const neverListed = time.Duration(math.MaxInt64)

// sequenceProgress holds, for reads in the order of their ends, the highest next sequence up to each.
type sequenceProgress []progressStep

type progressStep struct {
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

// findListingTime returns the end of the first read that had passed sequence, or neverListed.
func (p sequenceProgress) findListingTime(sequence int) time.Duration {
	if index := sort.Search(len(p), func(i int) bool { return p[i].next > sequence }); index < len(p) {
		return p[index].end
	}
	return neverListed
}

// computeCompleteProgress has one element per sequence, from 0: when the last ordinary playlist was seen to list it.
func (c *channelChecker) computeCompleteProgress() (complete sequenceProgress) {
	var ordinary [sourceLevel + 1]sequenceProgress
	for level := range ordinary {
		ordinary[level] = newSequenceProgress(c.PlaylistReads, func(r playlistRead) bool { return r.Level == level })
	}
	for sequence := 0; ; sequence++ {
		var completeAt time.Duration
		for _, progress := range ordinary {
			completeAt = max(completeAt, progress.findListingTime(sequence))
		}
		if completeAt == neverListed {
			return complete
		}
		complete = append(complete, progressStep{completeAt, sequence + 1})
	}
}

// computeRequiredProgress returns when aligned.m3u8 must list each sequence: as soon as it is complete, unless it is
// part of a backlog (docs/players.md). Then it is due 3/4 of the duration of the last three entries after its
// third predecessor, and at most 18 s after it is complete. If one of these four follows a discontinuity, each counts as the longest.
func (c *channelChecker) computeRequiredProgress(complete, aligned sequenceProgress) sequenceProgress {
	const stepEntryCount, maxDelay, durationPrecision = 3, 18 * time.Second, time.Millisecond
	firstReadAt, endTimes := neverListed, map[int]time.Duration{} // endTimes is by the ended playlist's next sequence.
	for _, r := range c.NativeReads {
		firstReadAt = min(firstReadAt, r.Start)
	}
	for _, r := range c.PlaylistReads {
		if r.Playlist != nil && r.Playlist.IsEnded {
			next := r.Playlist.getNextSequence()
			endTimes[next] = min(r.End, cmp.Or(endTimes[next], neverListed))
		}
	}
	required, windowStart := slices.Clone(complete), 0
	for sequence, step := range complete {
		if endTimes[sequence] != 0 {
			windowStart = sequence
		}
		predecessor := sequence - stepEntryCount
		if predecessor < windowStart || step.end < firstReadAt {
			continue
		}
		pacedAt := min(required[predecessor].end, aligned.findListingTime(predecessor))
		listings := c.listings[sourceLevel]
		var stepDuration, longest time.Duration
		for offset := range stepEntryCount {
			stepDuration += listings[sequence-offset].getDuration()
			longest = max(longest, listings[sequence-offset].getDuration(), listings[predecessor].getDuration())
		}
		if listings[sequence].DiscontinuitySequence != listings[max(0, predecessor-1)].DiscontinuitySequence {
			stepDuration = stepEntryCount * longest
		}
		pacedAt += (stepDuration + stepEntryCount*durationPrecision) * 3 / 4
		required[sequence].end = max(step.end, required[sequence-1].end, min(pacedAt, step.end+maxDelay))
	}
	for next, endedAt := range endTimes { // The end tag lists the rest of a backlog.
		for sequence := range min(next, len(required)) {
			required[sequence].end = max(complete[sequence].end, min(required[sequence].end, endedAt))
		}
	}
	return required
}

// checkNativePlaylists requires that the playlists for Chromium's native player show the same log as
// the ordinary ones without its dates, never go backward, end together, and end no earlier than documented.
func (c *channelChecker) checkNativePlaylists() {
	readsByKind := map[bool][]playlistRead{}
	for _, r := range c.NativeReads {
		readsByKind[r.IsStart] = append(readsByKind[r.IsStart], r.playlistRead)
	}
	includeAll := func(playlistRead) bool { return true }
	aligned, start := newSequenceProgress(readsByKind[false], includeAll), newSequenceProgress(readsByKind[true], includeAll)
	complete := c.computeCompleteProgress()
	required := c.computeRequiredProgress(complete, aligned)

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
		minNext := required.getNextBefore(r.Start)
		if p.IsEnded {
			minNext = complete.getNextBefore(r.Start)
		}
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
