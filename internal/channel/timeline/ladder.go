package timeline

import (
	"encoding/json"
	"slices"
	"time"

	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/protocols/wire"
)

// A player reads the multivariant playlist once, and follows its window through reconnects and takeovers. So the
// ladder belongs to the window: KindOpenWindow stores it, and no later setting or owner changes it.

// GetNamedLadder returns the window's ladder. That of a window without an ID is the configured one.
func (c *Channel) GetNamedLadder() *media.NamedLadder {
	if c.ladder.Video == nil {
		return &media.NamedLadder{Video: c.settings.Ladder}
	}
	return &c.ladder
}

// GetLadder returns the window's video renditions, lowest first.
func (c *Channel) GetLadder() media.Ladder { return c.GetNamedLadder().Video }

// GetAudioName returns the name of the window's audio-only variant, or "".
func (c *Channel) GetAudioName() string { return c.ladder.AudioName }

// SelectLadder returns the ladder that source would get.
func (c *Channel) SelectLadder(source *Source) *media.NamedLadder {
	// An owner of release 0.4 would give a resumed broadcast's new ladder the old one's peak bitrates.
	if !c.hasEndTag() || source.Broadcast == c.broadcast.name && c.settings.Format.GetVersion() < 5 {
		return c.GetNamedLadder()
	}
	return c.getNextLadder(source)
}

func (c *Channel) getNextLadder(source *Source) *media.NamedLadder {
	if source.NextLadder == nil || !c.hasSessions() {
		return &media.NamedLadder{Video: c.settings.Ladder}
	}
	return source.NextLadder
}

// waitsForEndTag reports whether source starts a broadcast while the last entries of an ended one are open, and either has other variants
// or finds them open only because of an outage. It would otherwise continue that window. A standby from before the end does, since it is there to keep the viewers.
func (c *Channel) waitsForEndTag(source *Source, now time.Duration) bool {
	if !c.isEnded || c.hasEndTag() || source.Broadcast == c.broadcast.name {
		return false
	}
	last := c.segments[len(c.segments)-1]
	if now < max(c.getDeadline(last), last.savedAt+MaxResultTimeout) && c.getNextLadder(source).HasVariantsOf(c.GetNamedLadder()) {
		return false
	}
	standby := c.findStandby(source.Broadcast)
	return standby == nil || standby.Epoch > c.endedRevision
}

func (c *Channel) setLadder(ladder media.NamedLadder) {
	if slices.Equal(ladder.Video, c.settings.Ladder) {
		ladder.Video = c.settings.Ladder // The channels share one copy.
	}
	if c.ladder = ladder; len(c.broadcast.peakBitrates) != len(c.GetLadder())+1 {
		c.broadcast.peakBitrates = make([]int, len(c.GetLadder())+1)
	}
}

// codeJSON codes a value that can gain fields without a new format version.
func codeJSON(codec *wire.Codec, value any) {
	var text []byte
	if !codec.IsDecoding() {
		text, _ = json.Marshal(value) // A validated ladder has only finite numbers.
	}
	if wire.Bytes(codec, &text); codec.IsDecoding() {
		if err := json.Unmarshal(text, value); err != nil {
			codec.Fail("%T: %v", value, err)
		}
	}
}

// GetLadder returns the ladder of the window in which a KindSource or KindEntry record was applied.
func (r *Record) GetLadder() media.Ladder { return r.appliedLadder }
