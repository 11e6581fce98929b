package timeline

import (
	"time"

	"github.com/pocket-arena/sparecast/internal/storage/object"
)

// ListedEntry is what a media playlist says about one segment.
type ListedEntry struct {
	Duration      time.Duration
	Discontinuity bool
	Date          int64 // Unix nanoseconds, or 0.
	Gap           GapReason
	Object        *object.Ref  // For a gap, its fallback.
	Preroll       []object.Ref // Must be joined with Object, oldest first.
	Pieces        []Piece      // If set, they replace Object.
	NeedsIDR      bool         // The joined segment may start at a recovery point, at which browsers cannot start decoding.
}

// GetListingVersion returns a number that changes whenever a media playlist may have.
func (c *Channel) GetListingVersion() uint64 { return c.listingVersion }

// GetListedEntry returns the entry of a rendition, or of SourceIndex. sequence must be within its Position.
func (c *Channel) GetListedEntry(sequence int64, rendition int) ListedEntry {
	s := c.findSegment(sequence)
	listed := ListedEntry{Duration: s.Info.Duration, Discontinuity: s.Discontinuity, Date: s.date, Object: s.getObject(rendition)}
	if rendition == SourceIndex {
		return listed
	}
	listed.Gap = s.entries[rendition].gap
	if s.variants != nil {
		pieces := c.listPieces(s, rendition)
		if listed.Object = &pieces[0].Object; len(pieces) > 1 || pieces[0].Size != listed.Object.Size || pieces[0].JoinSize > 0 {
			listed.Pieces = pieces
		}
	} else if listed.Object == &s.Object {
		listed.Preroll = c.listFallbackPreroll(s)
		listed.NeedsIDR = c.windowID != 0 && (len(listed.Preroll) > 0 || s.Info.Recovers)
	}
	return listed
}
