package timeline

import (
	"math"
	"slices"
	"time"

	"github.com/pocket-arena/sparecast/internal/media"
)

// A rendition's URL without a window ID follows the newest window. The next window can open just after the previous one's
// last entry was listed, and a playlist that has had an end tag must not list that entry beside new ones. So these playlists
// get the end tag only once their viewers have reloaded. If a window opens before that, they continue as after a reconnect.

// endTagDeferred is the Sequence of a KindClose or KindTimeout that defers the end tag until KindListEnd.
const endTagDeferred = 1

// getEndTagTime returns the instant of a deferred end tag, which is at least one target duration after the last entry.
// The end of parts is not deferred, since the reloads of their viewers would time out.
func (c *Channel) getEndTagTime() time.Duration {
	last := c.findSegment(c.GetNextSequence() - 1)
	if last == nil || last.variants != nil {
		return math.MinInt64
	}
	return c.getDeadline(last) + media.TargetDuration
}

// newEndRecord returns a KindClose or KindTimeout. It defers the end tag if that is not due at now.
func (c *Channel) newEndRecord(kind RecordKind, now time.Duration) Record {
	record := Record{Kind: kind, Channel: c.id}
	if !c.isEnded && now < c.getEndTagTime() && c.windowID != 0 && c.settings.Format.GetVersion() >= 5 {
		record.Sequence = endTagDeferred
	}
	return record
}

func (c *Channel) proposeEndListing(records []Record, now time.Duration) []Record {
	if c.isEndDeferred && c.hasEndTag() && c.hasReached(c.getEndTagTime(), now) {
		return append(records, Record{Kind: KindListEnd, Channel: c.id})
	}
	return records
}

// followsNewestWindow reports whether the playlist defers its end tag, and continues a window that never had one.
func (p PartPlaylist) followsNewestWindow() bool {
	return p.HasNoWindowID && p.Rendition >= 0 && p.View <= ViewFilled
}

// findEarlierPlaylist returns the playlist of the ended window that lists sequence before the newest window's entries.
// If there is none, it returns that of the window that the playlist starts with.
func (p PartPlaylist) findEarlierPlaylist(sequence int64) PartPlaylist {
	if !p.followsNewestWindow() {
		return p
	}
	for _, ended := range slices.Backward(p.endedWindows) {
		if sequence >= p.firstSequence || !ended.isEndDeferred || ended.GetNextSequence() != p.firstSequence {
			break
		}
		rendition := ended.GetLadder().FindIndex(p.GetLadder()[p.Rendition].Name)
		if rendition < 0 {
			break
		}
		p.Channel, p.Rendition = ended, rendition
	}
	return p
}

// GetListedEntry returns an entry within the playlist's Position.
func (p PartPlaylist) GetListedEntry(sequence int64) ListedEntry {
	p = p.findEarlierPlaylist(sequence)
	return p.Channel.GetListedEntry(sequence, p.Rendition)
}

// GetDiscontinuitySequence returns the number of discontinuities before the playlist's first entry.
func (p PartPlaylist) GetDiscontinuitySequence() int64 {
	return p.findEarlierPlaylist(0).discontinuitySequence
}
