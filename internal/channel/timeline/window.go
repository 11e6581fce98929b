package timeline

import (
	"cmp"
	"time"

	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
)

const (
	// A live playlist keeps at least minWindowLength entries and minWindowDuration of media.
	minWindowLength   = 6
	minWindowDuration = 5 * media.TargetDuration
	// minListingDuration keeps the segments of a burst in the window until every client has reloaded.
	minListingDuration = 6 * media.TargetDuration
	// reloadGrace is how long the window's start stays after an outage, in which no client could reload.
	reloadGrace = 3 * media.TargetDuration
	// partRemovalGrace is how long a part stays readable after its tag has left the playlists (RFC 8216bis, 6.2.2).
	partRemovalGrace = 3 * media.TargetDuration
	// maxSavedAtError covers a failure that delays the heartbeat before a save, or the save's listing until the takeover.
	maxSavedAtError = timing.Failover
	// maxWindowLength bounds the state of a channel, and thereby its segment rate.
	maxWindowLength = 128
	// maxGraceLength is what the highest rate reaches in one reloadGrace. Further outages do not lengthen the window.
	maxGraceLength = int(maxWindowLength * (minListingDuration + reloadGrace) / minListingDuration)
	// endedListingDuration is how long playlists remain after their broadcast has ended.
	endedListingDuration = 15 * time.Second

	// RemovalGrace is how long a segment must stay readable after it has left the window: its own
	// duration plus that of the longest playlist that listed it (RFC 8216, 6.2.2). In real time, that
	// holds the segment, minWindowLength successors and two that wait for their results.
	RemovalGrace = (1 + 1 + minWindowLength + 2) * media.MaxSegmentDuration
)

// proposeTrim slides the window, or empties it some time after the broadcast has ended. The start
// of the window is committed, so it never moves backward with a change of owner.
func (c *Channel) proposeTrim(records []Record, now time.Duration) []Record {
	complete := c.segments[:c.countCompleteSegments()]
	removalCount := countExpiredSegments(complete, now)
	// Parts are kept only while the next source still fits into maxWindowLength.
	removalCount = min(removalCount, max(countSegmentsBeforeReadableParts(complete, now), len(c.segments)+1-maxWindowLength))
	removalCount = max(removalCount, c.countOutdatedSegments(complete, now))
	if !c.hasReached(c.trimmableAt, now) {
		removalCount = min(removalCount, max(0, len(c.segments)-maxGraceLength))
	}
	if removalCount = c.limitRemovalCount(removalCount, now); removalCount > 0 && !complete[removalCount].Info.Recovers {
		removalCount -= len(c.findListedPreroll(complete[removalCount]))
	}
	if c.hasEndTag() && !c.hasRequestRecord && len(complete) > 0 {
		removalCount = 0
		if c.hasReached(c.getDropInstant(), now) { // An outage also restarts this period.
			removalCount = len(complete)
		}
	}
	if removalCount == 0 {
		return records
	}
	return append(records, Record{Kind: KindTrim, Channel: c.id, Sequence: c.firstSequence + int64(removalCount)})
}

// countOutdatedSegments bounds the age of the window of a publisher that is slower than real time,
// since the oldest listed object keeps those of the whole shard on disk. A real-time publisher stays
// below the bound even if it is silent for the reconnect window. The newest segment always remains.
func (c *Channel) countOutdatedSegments(segments []*segment, now time.Duration) (count int) {
	for count < len(segments)-1 && c.hasReached(c.getOutdatedInstant(segments[count]), now) {
		count++
	}
	return count
}

func (c *Channel) getOutdatedInstant(s *segment) time.Duration {
	return max(cmp.Or(s.openedAt, s.savedAt), c.trimmableAt) + c.settings.GetReconnectWindow() + 2*minListingDuration
}

// extendsOutdatedGOP reports whether source would keep an outdated segment in the window, as its listed preroll.
func (c *Channel) extendsOutdatedGOP(source *Source, now time.Duration) bool {
	if c.IsOffline() || c.open != nil || source.Broadcast != c.broadcast.name || source.Info.IsDecodingStart() {
		return false
	}
	newest := c.segments[len(c.segments)-1]
	preroll := c.findListedPreroll(newest)
	return !newest.Info.IsDecodingStart() && len(preroll) > 0 && now >= c.getOutdatedInstant(preroll[0])
}

func countExpiredSegments(segments []*segment, now time.Duration) int {
	remainingDuration := sumDurations(segments)
	for index, s := range segments {
		remainingDuration -= s.Info.Duration
		remainingCount := len(segments) - index - 1
		if now < s.savedAt+s.savedAtError+minListingDuration || remainingCount < minWindowLength ||
			(remainingDuration < minWindowDuration && remainingCount < maxWindowLength/2) {
			return index
		}
	}
	return 0
}

// countSegmentsBeforeReadableParts returns the index of the first complete segment whose parts must stay readable. A part's URL
// resolves only through the window, so RemovalGrace does not cover it. Its tag leaves once partListingDuration is listed after its segment.
func countSegmentsBeforeReadableParts(segments []*segment, now time.Duration) int {
	for index, s := range segments {
		if len(s.Parts) == 0 {
			continue
		}
		lastIndex, laterDuration := index, time.Duration(0)
		for laterDuration < partListingDuration && lastIndex+1 < len(segments) {
			lastIndex++
			laterDuration += segments[lastIndex].Info.Duration
		}
		if laterDuration < partListingDuration || now < max(s.listedAt+minListingDuration, segments[lastIndex].listedAt+partRemovalGrace) {
			return index
		}
	}
	return len(segments)
}
