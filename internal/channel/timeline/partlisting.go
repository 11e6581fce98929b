package timeline

import (
	"errors"
	"slices"
	"time"

	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/protocols/wire"
	"github.com/pocket-arena/sparecast/internal/storage/object"
)

const (
	// PartHoldBack is how far behind the last part players stay. It covers job.PartResultTimeout or the takeover of a
	// failed server's shards, and a player's reload and download.
	PartHoldBack = 3250 * time.Millisecond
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

// Piece is a range of an object that holds consecutive parts.
type Piece struct {
	Object       object.Ref
	Offset, Size int
	// JoinSize, unless it is 0, is the size of the first part. A player has not decoded the bytes before Offset,
	// so those are that part's preroll.
	JoinSize int
	// Preroll, with a JoinSize, holds the earlier segments that are also part of that preroll, oldest first.
	Preroll []object.Ref
}

// ListObjects returns Preroll followed by Object.
func (p *Piece) ListObjects() []object.Ref { return append(slices.Clip(p.Preroll), p.Object) }

// CodeFields implements wire.Message.
func (p *Piece) CodeFields(codec *wire.Codec) {
	p.Object.CodeFields(codec)
	wire.Int(codec, &p.Offset)
	wire.Int(codec, &p.Size)
	wire.Int(codec, &p.JoinSize)
	wire.Slice(codec, &p.Preroll, (*object.Ref).CodeFields)
}

// locatePart returns the bytes that a rendition, or SourceIndex, lists for a committed part.
func (c *Channel) locatePart(rendition int, position PartPosition) Piece {
	s, index, supplier := c.findSourceRecord(position.Sequence), position.Index, rendition
	if rendition != SourceIndex {
		supplier = s.variants.renditions[rendition].suppliers[index]
	}
	piece := Piece{Object: s.Object, Offset: media.SumParts(s.Parts[:index]).Size, Size: s.Parts[index].Size}
	if supplier != SourceIndex {
		for _, run := range s.variants.renditions[supplier].runs {
			if run.FirstIndex <= index && index < run.FirstIndex+len(run.Sizes) {
				piece = Piece{Object: run.Object, Size: run.Sizes[index-run.FirstIndex]}
				for _, size := range run.Sizes[:index-run.FirstIndex] {
					piece.Offset += size
				}
			}
		}
	}
	switch {
	case rendition == SourceIndex || s.Info.Opaque || index > 0 && s.variants.renditions[rendition].suppliers[index-1] == supplier:
	case supplier == SourceIndex && s.Info.Dependent:
		if piece.Preroll = c.listFallbackPreroll(c.findDependentSegment(position.Sequence)); len(piece.Preroll) > 0 {
			piece.JoinSize = piece.Size
		}
	case piece.Offset > 0:
		piece.JoinSize = piece.Size
	}
	return piece
}

// listPieces returns the bytes of a complete rendition with parts.
func (c *Channel) listPieces(s *segment, rendition int) (pieces []Piece) {
	for index := range s.Parts {
		piece := c.locatePart(rendition, PartPosition{Sequence: s.sequence, Index: index})
		if last := len(pieces) - 1; last >= 0 && pieces[last].Object == piece.Object && pieces[last].Offset+pieces[last].Size == piece.Offset {
			pieces[last].Size += piece.Size
		} else {
			pieces = append(pieces, piece)
		}
	}
	return pieces
}

// PartPlaylist is a media playlist that may have parts. A player stalls when it switches between variants with and
// without them, so a variant of the multivariant playlist lists a part only once all of them have it. The source's own
// playlist lists each as soon as it is saved, or in ViewFilled once the next one is.
type PartPlaylist struct {
	*Channel
	Rendition     int // A ladder index or SourceIndex.
	IsVariant     bool
	HasNoWindowID bool // See newest.go.
	View          View
}

// GetPartPlaylist returns the playlist whose URL has a window's ID, or else 0. A rendition's is always a variant.
func (c *Channel) GetPartPlaylist(rendition int, window WindowID) PartPlaylist {
	return PartPlaylist{Channel: c, Rendition: rendition, IsVariant: rendition != SourceIndex || window != 0, HasNoWindowID: window == 0}
}

// GetPosition returns the playlist's complete segments.
func (p PartPlaylist) GetPosition() Position {
	position := p.Channel.GetPosition(p.Rendition, p.View)
	if p.Rendition == SourceIndex && p.IsVariant && p.View <= ViewFilled {
		position.NextSequence = p.findSourceVariantEnd(p.View)
	} else if p.followsNewestWindow() {
		position.FirstSequence, position.IsEnded = p.findEarlierPlaylist(0).firstSequence, position.IsEnded && !p.isEndDeferred
	}
	return position
}

// findSource returns the segment at sequence if the playlist lists its parts, or will. Otherwise it returns nil.
func (p PartPlaylist) findSource(sequence int64) *sourceRecord {
	if source := p.findSourceRecord(sequence); source != nil && len(source.Parts) > 0 && p.windowID != 0 && (source.variants != nil || !p.IsVariant) {
		return source
	}
	return nil
}

// ListParts returns the committed parts of the segment at sequence. Their sizes are the source's.
func (p PartPlaylist) ListParts(sequence int64) []media.Part {
	source := p.findSource(sequence)
	if source == nil {
		return nil
	}
	count := len(source.Parts)
	// Any part may turn out to precede a last one under minSinglePartDuration. In a variant, the encoders wait for the next one.
	if p.View == ViewFilled && !p.IsVariant && sequence == p.GetNextSequence() {
		count--
	}
	if p.IsVariant {
		count = min(count, source.variants.getCount())
	}
	return source.Parts[:count]
}

// HasParts reports whether the playlist can list parts up to its end.
func (p PartPlaylist) HasParts() bool {
	if p.View > ViewFilled || p.Rendition == MultivariantIndex || p.IsVariant && !p.hasVariantParts() {
		return false
	}
	// The source is ahead of the renditions while they have whole segments to list, for which its parts would wait.
	if lowest := (PartPlaylist{Channel: p.Channel, IsVariant: true, View: p.View}); p.IsVariant && p.Rendition == SourceIndex && !lowest.HasParts() {
		return false
	}
	sequence := p.GetPosition().NextSequence
	return p.findSource(sequence) != nil || p.findSource(sequence-1) != nil && p.findSourceRecord(sequence) == nil
}

// IsIndependent reports whether decoding can start at the first part of a segment with parts.
func (p PartPlaylist) IsIndependent(sequence int64) bool {
	return p.Rendition != SourceIndex || !p.findSource(sequence).Info.Dependent
}

// HadParts reports whether any segment of the window has had parts, also one that is no longer listed.
func (c *Channel) HadParts() bool { return c.hadParts }

func (c *Channel) hasVariantParts() bool { return c.findNewestVariants() != nil }

// findNewestVariants returns the state of the newest segment whose renditions have parts, or nil.
func (c *Channel) findNewestVariants() *variantParts {
	if c.open != nil && c.open.variants != nil {
		return c.open.variants
	}
	for _, s := range slices.Backward(c.segments) {
		if s.variants != nil {
			return s.variants
		}
	}
	return nil
}

// GetHoldBack returns the playlist's PART-HOLD-BACK.
func (p PartPlaylist) GetHoldBack() time.Duration {
	if variants := p.findNewestVariants(); variants != nil && p.IsVariant {
		return PartHoldBack + variants.extension
	}
	return PartHoldBack
}

// FindFirstPartSequence returns the first of the segments whose parts a playlist with HasParts lists.
func (p PartPlaylist) FindFirstPartSequence() int64 {
	sequence := p.GetPosition().NextSequence
	duration := media.SumParts(p.ListParts(sequence)).Duration
	for s := p.findSource(sequence - 1); s != nil && duration < partListingDuration; s = p.findSource(sequence - 1) {
		sequence, duration = sequence-1, duration+s.Info.Duration
	}
	return sequence
}

// GetOpenEntry returns the tags of the segment that follows the complete ones. It is zero until a part of that is listed.
func (p PartPlaylist) GetOpenEntry() ListedEntry {
	next := p.GetNextPart()
	if next.Index == 0 {
		return ListedEntry{}
	}
	source := p.findSource(next.Sequence)
	return ListedEntry{Discontinuity: source.Discontinuity, Date: source.date}
}

// GetNextPart returns the position of the part that will be listed next, unless its segment is sealed.
func (p PartPlaylist) GetNextPart() PartPosition {
	sequence := p.GetPosition().NextSequence
	return PartPosition{Sequence: sequence, Index: len(p.ListParts(sequence))}
}

// ComparePart reports whether a blocking reload of a playlist with HasParts has what it waits for, and otherwise
// whether it asks for more than HLS allows. An index past a segment's end stands for the next segment's first part.
func (p PartPlaylist) ComparePart(awaited PartPosition) (isListed, isTooFar bool) {
	next := p.GetNextPart()
	if awaited.Sequence < next.Sequence && awaited.Index >= len(p.ListParts(awaited.Sequence)) {
		awaited = PartPosition{Sequence: awaited.Sequence + 1}
	}
	if awaited.Sequence == next.Sequence {
		return awaited.Index < next.Index, awaited.Index >= next.Index+maxPartLead
	}
	return awaited.Sequence < next.Sequence, awaited.Sequence > next.Sequence+1
}

// FindPart returns where a part of a rendition, or of SourceIndex, is stored. Only the part that a playlist hints at gets ErrPartPending.
//
// Shaka reports an error if a hinted part is not found. So the one after a sealed segment's last is the next segment's
// first, as in a blocking reload. No playlist lists it under that name.
func (c *Channel) FindPart(rendition int, position PartPosition) (Piece, error) {
	p := c.GetPartPlaylist(rendition, 0)
	isHinted := position == p.GetNextPart() // A rendition hints at it until the sealed segment's entry is listed.
	if s := c.findSegment(position.Sequence); s != nil && position.Index > 0 && position.Index == len(s.Parts) && position.Index == len(p.ListParts(s.sequence)) {
		position = PartPosition{Sequence: s.sequence + 1}
	}
	switch {
	case position.Index >= 0 && position.Index < len(p.ListParts(position.Sequence)):
		return c.locatePart(rendition, position), nil
	case (isHinted || position == p.GetNextPart()) && p.HasParts() && !c.hasEndTag():
		return Piece{}, ErrPartPending
	}
	return Piece{}, ErrPartNotFound
}
