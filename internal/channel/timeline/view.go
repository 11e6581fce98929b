package timeline

import (
	"time"

	"github.com/pocket-arena/sparecast/internal/media"
)

// View is one rendering of a log. The values are sent between servers.
type View uint8

// Views.
const (
	// ViewGaps marks a gap with EXT-X-GAP and with the private tag.
	ViewGaps View = iota
	// ViewFilled has only the private tag, so players fetch the fallback.
	ViewFilled
	// ViewAligned is ViewFilled up to the newest segment that every playlist lists, without dates and blocking reload.
	// It lists a backlog in steps; see scheduleAlignedEntries.
	ViewAligned
	// ViewStart is ViewAligned without its last entry, until the playlist ends.
	ViewStart
	// ViewCount is the number of views.
	ViewCount
)

// MultivariantIndex stands for the multivariant playlist where a ladder index is expected.
const MultivariantIndex = SourceIndex - 1

const (
	// startEntryCount and startDuration are how far behind the end of a playlist players start.
	startEntryCount = 3
	startDuration   = startEntryCount * media.TargetDuration
	// maxStartHold is how long after its first save a real-time source has reached startDuration, with its jitter.
	maxStartHold = startDuration - media.TargetDuration + media.TargetDuration/16
	// maxEntryHold applies while only the last of startEntryCount entries is missing. It allows for the longest segments.
	maxEntryHold = maxStartHold + (startEntryCount-1)*(media.MaxSegmentDuration-media.TargetDuration)
	// minLongAbsence can empty the buffer of a player that started startDuration behind, and needs 1 s to load a segment.
	minLongAbsence = startDuration - media.TargetDuration - time.Second
	// sourceHold follows a long absence. It lets a player outlast a server's failure, and leaves 5.5 s of the promised 8 s for one.
	sourceHold = 2500 * time.Millisecond
	// sourceVariantHold replaces it in the multivariant playlist, whose players may switch to a late rendition.
	sourceVariantHold = 7 * time.Second
	// A GOP between these durations is a segment of its own. The deadline of each precedes the listing of the next.
	minShortSegment, maxShortSegment = media.MaxSegmentDuration / 2, 3900 * time.Millisecond
	// maxSourceLead is below the 5 s of media in which FFmpeg, which starts each variant near its own end, must find all of them.
	maxSourceLead = 4750 * time.Millisecond
)

// Position says how far a media playlist has advanced.
type Position struct {
	FirstSequence, NextSequence int64
	IsEnded                     bool // The playlist has EXT-X-ENDLIST.
}

// IsOffline reports whether the channel has no playlists.
func (c *Channel) IsOffline() bool { return len(c.segments) == 0 }

// GetPosition returns the position of the playlist of a rendition, or of SourceIndex.
func (c *Channel) GetPosition(rendition int, view View) Position {
	position := Position{FirstSequence: c.firstSequence, NextSequence: c.GetNextSequence(), IsEnded: c.hasEndTag()}
	switch {
	case position.IsEnded:
	case view == ViewStart:
		position.NextSequence = c.firstSequence + int64(max(0, c.countAlignedSegments()-1))
	case view == ViewAligned:
		position.NextSequence = c.firstSequence + int64(c.countAlignedSegments())
	case rendition != SourceIndex:
		position.NextSequence = min(c.firstSequence+int64(c.countCommittedEntries(rendition)), c.nextDueSequence)
	}
	return position
}

// findSourceVariantEnd returns the NextSequence of the source as a variant. It lists a segment with parts together
// with the renditions. In ViewFilled, it lists others at most maxSourceLead ahead of them, but always one.
func (c *Channel) findSourceVariantEnd(view View) int64 {
	var lead time.Duration
	for index, s := range c.segments[c.countCompleteSegments():] {
		if lead += s.Info.Duration; s.variants != nil || view == ViewFilled && index > 0 && lead > maxSourceLead {
			return s.sequence
		}
	}
	return c.GetNextSequence()
}

// hasEndTag reports whether the playlists have ended. They end together, after the last entry of the
// slowest, and never get another entry.
func (c *Channel) hasEndTag() bool { return c.isEnded && c.countCompleteSegments() == len(c.segments) }

// IsChangedBy reports whether an applied record may have advanced, ended or removed the playlist of a
// rendition or of SourceIndex, in ViewGaps and ViewFilled. It omits the end of maxSourceLead; see IsWithholding.
func (c *Channel) IsChangedBy(record *Record, rendition int) bool {
	switch record.Kind {
	case KindWithdraw, KindVariantPart:
		return true
	case KindSource, KindPart:
		return rendition == SourceIndex || c.hasVariantParts()
	case KindEntry:
		return (rendition == record.Rendition && record.Sequence < c.nextDueSequence) || c.isEnded || c.hasVariantParts()
	case KindDue:
		return rendition != SourceIndex || c.isEnded || c.hasVariantParts()
	}
	return record.Kind == KindDelete || c.isEnded
}

// IsWithholding reports whether the playlist lacks a saved source segment, until the renditions advance.
func (p PartPlaylist) IsWithholding() bool {
	return p.Rendition == SourceIndex && p.GetPosition().NextSequence < p.GetNextSequence()
}

// IsReady reports whether a player may have the playlist, whose Rendition may also be MultivariantIndex.
// Otherwise its request should wait; any record can end that.
//
// A player never gains buffer except by stalling. One that is given a broadcast's first entry at once
// stalls at the first missed deadline, and at its first switch from the source to a rendition.
func (p PartPlaylist) IsReady() bool {
	c, rendition, view := p.Channel, p.Rendition, p.View
	isStarting := c.isHeld && c.heldSequence == c.firstSequence
	switch {
	case c.hasEndTag():
		return true
	case rendition == MultivariantIndex:
		return !isStarting || view <= ViewFilled && c.GetPartPlaylist(SourceIndex, c.windowID).HasParts()
	case view == ViewGaps:
		return true
	}
	position := p.GetPosition()
	isStarting = isStarting && position.FirstSequence == c.firstSequence
	entryCount := position.NextSequence - position.FirstSequence
	isHeld := isStarting || c.isHeld && c.heldSequence != c.firstSequence && position.NextSequence > c.heldSequence && p.isHeldAfterReconnect()
	hasStartBuffer := entryCount >= startEntryCount || position.NextSequence == c.GetNextSequence() // The source may have stopped.
	return !isHeld && hasStartBuffer && !p.awaitsLateEntry()
}

// awaitsLateEntry reports whether a request should wait for an entry that is due. A player that polls once per target duration
// would get it that much later, which Chromium's buffer does not cover, nor one of startEntryCount short segments.
// The next due segment also ends this wait.
func (p PartPlaylist) awaitsLateEntry() bool {
	late := p.findSegment(p.nextDueSequence - 1)
	switch {
	case late == nil || p.GetCompleteSequence() != late.sequence:
		return false
	case p.View > ViewFilled:
		return p.countAlignedSegments() == p.countCompleteSegments()
	case late.Info.Duration < minShortSegment || late.Info.Duration > maxShortSegment:
		return false
	}
	return p.IsWithholding() || p.GetPosition().NextSequence == late.sequence
}

// isHeldAfterReconnect reports whether the channel's hold applies to the playlist.
func (p PartPlaylist) isHeldAfterReconnect() bool {
	switch {
	case p.View > ViewFilled:
		// Chromium's buffer outlasts a short absence, and a delayed answer could have more than startEntryCount new entries.
		held := p.findSegment(p.heldSequence)
		return held != nil && p.followsLongAbsence(held)
	case p.Rendition == SourceIndex:
		return p.isSourceHeld(p.getSourceHold())
	}
	return true
}

// getSourceHold returns the hold of a playlist of the source. A window without an ID has only one, which is a variant.
func (p PartPlaylist) getSourceHold() time.Duration {
	if p.IsVariant || p.windowID == 0 {
		return sourceVariantHold
	}
	return sourceHold
}

// isSourceHeld reports whether a hold of the source after a reconnect is still running. After a short absence
// its viewers still have a buffer, and a hold would make their blocking reloads time out.
func (c *Channel) isSourceHeld(hold time.Duration) bool {
	held := c.findSegment(c.heldSequence)
	return held != nil && held.elapsedHold < hold && c.followsLongAbsence(held)
}

func (c *Channel) followsLongAbsence(s *segment) bool {
	previous := c.findSegment(s.sequence - 1)
	return previous != nil && s.savedAt-s.Info.Duration-(previous.savedAt-previous.sealDelay+previous.savedAtError) >= minLongAbsence
}

// proposeRelease ends the hold of a broadcast's first segment. A new window is held until
// it has startDuration. After a reconnect, the hold lasts until the deadline. After a long absence it is
// a player's whole buffer, so it lasts one segment longer: a player that polls can see a gap that much later.
func (c *Channel) proposeRelease(records []Record, now time.Duration) []Record {
	if !c.isHeld {
		return records
	}
	if held := c.findSegment(c.heldSequence); held != nil {
		for _, hold := range [...]time.Duration{sourceHold, sourceVariantHold} {
			if !c.isSourceHeld(hold) || !c.hasReached(held.savedAt+hold, now) {
				continue
			}
			held.elapsedHold = hold
			if len(records) == 0 || records[len(records)-1].Channel != c.id { // Only a record wakes the waiting requests.
				records = append(records, Record{Kind: KindDue, Channel: c.id, Sequence: c.nextDueSequence})
			}
		}
		releaseAt, maxHeldDuration := c.getDeadline(held), startDuration
		if c.followsLongAbsence(held) {
			releaseAt, maxHeldDuration = releaseAt+media.MaxSegmentDuration, startDuration+media.TargetDuration
		} else if c.heldSequence == c.firstSequence {
			releaseAt = held.savedAt + maxStartHold
			if len(c.segments) == startEntryCount-1 {
				releaseAt = held.savedAt + maxEntryHold
			}
		}
		if sumDurations(c.segments[c.heldSequence-c.firstSequence:]) < maxHeldDuration && !c.hasReached(releaseAt, now) {
			return records
		}
	}
	return append(records, Record{Kind: KindRelease, Channel: c.id})
}

func sumDurations(segments []*segment) (sum time.Duration) {
	for _, s := range segments {
		sum += s.Info.Duration
	}
	return sum
}
