package job

import (
	"fmt"
	"iter"
	"math/bits"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/protocols/wire"
)

// SegmentID names the source segment that a group of jobs shares.
type SegmentID struct {
	Channel  channel.ID
	Sequence int64
}

// GetSegment returns the job's source segment.
func (id ID) GetSegment() SegmentID { return SegmentID{Channel: id.Channel, Sequence: id.Sequence} }

// GetJob returns the segment's job for a rendition.
func (id SegmentID) GetJob(rendition int) ID {
	return ID{Channel: id.Channel, Sequence: id.Sequence, Rendition: rendition}
}

// RenditionSet has one bit per ladder index.
type RenditionSet uint8

// LowestRendition is the set of the rendition that is never shed.
const LowestRendition RenditionSet = 1

// NewRenditionSet returns the set of one rendition.
func NewRenditionSet(rendition int) RenditionSet { return 1 << rendition }

// Contains reports whether rendition is in the set.
func (s RenditionSet) Contains(rendition int) bool { return s&NewRenditionSet(rendition) != 0 }

// Count returns the number of renditions.
func (s RenditionSet) Count() int { return bits.OnesCount8(uint8(s)) }

// GetFirst returns the lowest rendition of a set that is not empty.
func (s RenditionSet) GetFirst() int { return bits.TrailingZeros8(uint8(s)) }

// GetLast returns the highest rendition of a set that is not empty.
func (s RenditionSet) GetLast() int { return bits.Len8(uint8(s)) - 1 }

// All yields the renditions, lowest first.
func (s RenditionSet) All() iter.Seq[int] {
	return func(yield func(int) bool) {
		for rest := s; rest != 0; rest &= rest - 1 {
			if !yield(rest.GetFirst()) {
				return
			}
		}
	}
}

// Bundle is what a worker is leased: the same time slice of some jobs of one segment, which share
// one fetch and one decode. Each of the jobs still has its own result, retry and cancellation.
type Bundle struct {
	SegmentID
	Renditions RenditionSet
	Slice      media.Slice // Normalized.
}

// NewBundle returns the bundle that is one whole job.
func NewBundle(id ID) Bundle {
	return Bundle{SegmentID: id.GetSegment(), Renditions: NewRenditionSet(id.Rendition), Slice: media.Slice{End: media.SliceUnitCount}}
}

// CodeFields implements wire.Message.
func (b *Bundle) CodeFields(c *wire.Codec) {
	wire.Fixed(c, &b.Channel)
	wire.Int(c, &b.Sequence)
	wire.Int(c, &b.Renditions)
	b.Slice.CodeFields(c)
	if c.IsDecoding() && (b.Renditions == 0 || b.Slice.End == 0) {
		c.Fail("bundle %v has no rendition or an empty slice", b)
	}
}

func (b Bundle) String() string {
	return fmt.Sprintf("%s/%d/%b/%d-%d", b.Channel, b.Sequence, b.Renditions, b.Slice.Start, b.Slice.End)
}
