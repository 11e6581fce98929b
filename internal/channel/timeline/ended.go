package timeline

import (
	"slices"
	"time"

	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/protocols/wire"
	"github.com/pocket-arena/sparecast/internal/storage/object"
)

// A window is one run of a channel's playlists, from their first entry to their end tag. It includes reconnects and
// takeovers. A playlist with an end tag cannot grow, so the next source opens a new window. The ended one stays
// readable by its ID for endedListingDuration, as if it had no successor.

// WindowID names a window for all time. It is 0 for a window that was opened before format version 4.
type WindowID int64

// GetWindowID returns the ID of the newest window.
func (c *Channel) GetWindowID() WindowID { return c.windowID }

// FindWindow returns the window with an ID, or nil if it is no longer listed. ID 0 selects the newest, which is c.
// An ended window supports only the methods that read playlists.
func (c *Channel) FindWindow(id WindowID) *Channel {
	if id == 0 || id == c.windowID {
		return c
	}
	for _, ended := range c.endedWindows {
		if ended.windowID == id && !ended.isOnlyContinued {
			return ended
		}
	}
	return nil
}

// proposeWindow returns the records that precede the first source of a window.
func (c *Channel) proposeWindow(first *Source) []Record {
	switch {
	case c.settings.Format.GetVersion() >= 4:
		// The revision also exceeds the IDs of a deleted channel with the same name.
		return []Record{{Kind: KindOpenWindow, Channel: c.id, Sequence: max(first.Object.Revision, int64(c.windowID)+1), ladder: new(*c.SelectLadder(first))}}
	case c.IsOffline():
		return nil
	}
	return []Record{{Kind: KindTrim, Channel: c.id, Sequence: c.GetNextSequence()}}
}

func (c *Channel) applyOpenWindow(id WindowID, ladder media.NamedLadder) {
	if !c.IsOffline() && c.windowID != 0 {
		ended := NewChannel(c.settings, c.id)
		ended.windowID, ended.segments, ended.firstPreroll, ended.activeAt = c.windowID, slices.Clone(c.segments), c.firstPreroll, c.activeAt
		ended.firstSequence, ended.discontinuitySequence, ended.nextDueSequence = c.firstSequence, c.discontinuitySequence, c.GetNextSequence()
		ended.hadParts, ended.endedRevision, ended.isEndDeferred = c.hadParts, c.endedRevision, c.isEndDeferred
		ended.setLadder(c.ladder)
		c.endedWindows = append(c.endedWindows, ended)
	}
	c.applyTrim(c.GetNextSequence())
	if !slices.Equal(ladder.Video, c.GetLadder()) {
		clear(c.broadcast.peakBitrates)
	}
	c.windowID, c.hadParts = id, false
	c.setLadder(ladder)
}

// getDropInstant returns when an ended window, which has segments, expires. It keeps the last parts readable for
// minListingDuration, since only their window can find them.
func (c *Channel) getDropInstant() time.Duration {
	if c.hadParts {
		return max(c.activeAt+MaxResultTimeout, c.segments[len(c.segments)-1].listedAt) + minListingDuration
	}
	return c.activeAt + endedListingDuration
}

// proposeWindowDrops removes the ended windows whose time has passed. After an outage or a takeover, viewers get reloadGrace.
func (c *Channel) proposeWindowDrops(records []Record, now time.Duration) []Record {
	for _, ended := range c.endedWindows {
		dropAt := ended.getDropInstant()
		if ended.isOnlyContinued {
			dropAt += minListingDuration
		}
		if c.hasReached(max(dropAt, c.trimmableAt), now) {
			records = append(records, Record{Kind: KindDropWindow, Channel: c.id, Sequence: int64(ended.windowID)})
		}
	}
	return records
}

// applyDropWindow removes a window that newer playlists continue in two steps, so that those keep their length.
func (c *Channel) applyDropWindow(id WindowID) {
	if ended := c.FindWindow(id); ended != nil && ended.isEndDeferred {
		ended.isOnlyContinued = true
		return
	}
	c.endedWindows = slices.DeleteFunc(c.endedWindows, func(ended *Channel) bool { return ended.windowID == id })
}

// codeWindows is the part of CodeFields that format version 4 has added for windows.
func (c *Channel) codeWindows(codec *wire.Codec) {
	wire.Int(codec, &c.windowID)
	wire.Bool(codec, &c.hadParts)
	if codeJSON(codec, &c.ladder); codec.IsDecoding() && c.ladder.Video != nil {
		c.setLadder(c.ladder)
	}
	wire.Slice(codec, &c.firstPreroll, (*object.Ref).CodeFields)
	wire.Slice(codec, &c.endedWindows, func(ended **Channel, codec *wire.Codec) {
		if codec.IsDecoding() {
			*ended = NewChannel(c.settings, c.id)
		}
		(*ended).CodeFields(codec)
	})
}
