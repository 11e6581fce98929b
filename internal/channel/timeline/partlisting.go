package timeline

import (
	"errors"
	"time"

	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/protocols/wire"
	"github.com/pocket-arena/sparecast/internal/storage/object"
)

// Only the source has parts. A player stalls when it switches between variants with and without them, so they are
// listed only in the source's playlists that no multivariant playlist refers to.

const (
	// PartHoldBack is how far behind the last part players stay. It covers the takeover of a failed server's shards.
	PartHoldBack = 4 * time.Second
	// partListingDuration is how far from its end a playlist lists parts.
	partListingDuration = 3 * media.TargetDuration
	// maxPartLead is the Advance Part Limit of HLS.
	maxPartLead = int(3*time.Second/media.PartTargetDuration) + 1
)

// Results of FindPart.
var (
	ErrPartPending  = errors.New("part is not committed yet")
	ErrPartNotFound = errors.New("part has expired or never existed")
)

// PartPosition names a part in a channel's window.
type PartPosition struct {
	Sequence int64
	Index    int
}

// PartLocation is the range of a part in the object of its segment.
type PartLocation struct {
	Object       object.Ref
	Offset, Size int
}

// CodeFields implements wire.Message.
func (l *PartLocation) CodeFields(codec *wire.Codec) {
	l.Object.CodeFields(codec)
	wire.Int(codec, &l.Offset)
	wire.Int(codec, &l.Size)
}

// HasParts reports whether the playlist of a rendition, or of SourceIndex, can list parts up to its end. A segment
// that ends inside a GOP is followed by one without parts.
func (c *Channel) HasParts(rendition int) bool {
	if rendition != SourceIndex || c.windowID == 0 {
		return false
	}
	newest := c.findSegment(c.GetNextSequence() - 1)
	return c.open != nil || newest != nil && len(newest.Parts) > 0 && !newest.Info.EndsInGOP
}

// FindFirstPartSequence returns the first of the segments whose parts a playlist with HasParts lists.
func (c *Channel) FindFirstPartSequence() int64 {
	sequence, duration := c.GetNextSequence(), time.Duration(0)
	if c.open != nil {
		duration = c.open.Info.Duration
	}
	for s := c.findSegment(sequence - 1); s != nil && len(s.Parts) > 0 && duration < partListingDuration; s = c.findSegment(sequence - 1) {
		sequence, duration = sequence-1, duration+s.Info.Duration
	}
	return sequence
}

// GetOpenEntry returns the open segment. It has no Parts if there is none.
func (c *Channel) GetOpenEntry() ListedEntry {
	if c.open == nil {
		return ListedEntry{}
	}
	return ListedEntry{Discontinuity: c.open.Discontinuity, Date: c.open.date, Parts: c.open.Parts}
}

// GetNextPart returns the position of the part that will be committed next, unless the open segment is sealed.
func (c *Channel) GetNextPart() PartPosition {
	return PartPosition{Sequence: c.GetNextSequence(), Index: len(c.GetOpenEntry().Parts)}
}

// ComparePart reports whether a blocking reload of a playlist with HasParts has what it waits for, and otherwise
// whether it asks for more than HLS allows. An index past a segment's end stands for the next segment's first part.
func (c *Channel) ComparePart(awaited PartPosition) (isListed, isTooFar bool) {
	if s := c.findSegment(awaited.Sequence); s != nil && awaited.Index >= len(s.Parts) {
		awaited = PartPosition{Sequence: awaited.Sequence + 1}
	}
	next := c.GetNextPart()
	if awaited.Sequence == next.Sequence {
		return awaited.Index < next.Index, awaited.Index >= next.Index+maxPartLead
	}
	return awaited.Sequence < next.Sequence, awaited.Sequence > next.Sequence+1
}

// FindPart returns where a part of the source is stored. Only the part that a playlist hints at gets ErrPartPending.
func (c *Channel) FindPart(position PartPosition) (PartLocation, error) {
	var source *sourceRecord
	if s := c.findSegment(position.Sequence); s != nil {
		source = &s.sourceRecord
	} else if c.open != nil && position.Sequence == c.GetNextSequence() {
		source = &c.open.sourceRecord
	}
	switch {
	case source != nil && position.Index >= 0 && position.Index < len(source.Parts):
		return PartLocation{Object: source.Object, Offset: media.SumParts(source.Parts[:position.Index]).Size, Size: source.Parts[position.Index].Size}, nil
	case position == c.GetNextPart() && c.HasParts(SourceIndex) && !c.hasEndTag():
		return PartLocation{}, ErrPartPending
	}
	return PartLocation{}, ErrPartNotFound
}
