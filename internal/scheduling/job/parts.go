package job

import (
	"math/bits"
	"time"

	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/storage/object"
)

// PartMask has one bit for each of media.MaxPartCount parts.
type PartMask uint32

// PartMasks has a PartMask for each ladder index.
type PartMasks [media.MaxRenditionCount]PartMask

// NewPartMask returns the parts from firstIndex to endIndex-1.
func NewPartMask(firstIndex, endIndex int) PartMask {
	return PartMask(uint64(1)<<endIndex-1) &^ PartMask(uint64(1)<<firstIndex-1)
}

// GetFirst returns the lowest index, or media.MaxPartCount for an empty mask.
func (m PartMask) GetFirst() int { return bits.TrailingZeros32(uint32(m)) }

// Feed is the state of a segment whose jobs deliver a result for each part. Each Feed of a segment replaces the previous one.
type Feed struct {
	SegmentID
	// Epoch is that of the shard's owner, which has none of the results that its predecessor had not committed.
	Epoch int64
	// Source and Info cover the saved parts. IsComplete is set if no more will follow.
	Source     object.Ref
	Info       media.SegmentInfo
	Parts      []media.Part
	IsComplete bool
	// Preroll is as in Job. Decoding starts PrerollFrameCount frames before its end.
	Preroll           []object.Ref `json:",omitempty"`
	PrerollFrameCount int          `json:",omitempty"`
	// Outputs holds the renditions that have a job, lowest first.
	Outputs []media.Output
	// IsProtected and IsBroadcastStart are as in Job.
	IsProtected, IsBroadcastStart bool
	// Rank is that of the latest Selection. It is zero from a takeover to the next segment, and in a feed of release 0.4.
	Rank Rank `json:",omitzero"`
	// Taken holds, by ladder index, the parts that are listed or have an accepted result. A new attempt can start at any other.
	Taken PartMasks
	// Deadlines holds, for each part, the instant on the owner's monotonic clock from which a missing result is a gap.
	// That of the newest part of an incomplete segment may still move, by up to MaxSourceStall.
	Deadlines []time.Duration
	Extension time.Duration // Selection.PartExtension, which Deadlines includes.
}

// Precedes reports whether f is an earlier state of the segment than other.
func (f *Feed) Precedes(other *Feed) bool {
	return f.Epoch < other.Epoch || len(f.Parts) < len(other.Parts) || other.IsComplete && !f.IsComplete
}

// PartResult is all that one attempt has stored of a rendition so far, so a later one replaces a lost or delayed one.
// The attempt's first part starts with an IDR picture, and each has the timestamps and the layout of the source's part.
type PartResult struct {
	ID ID
	// Epoch is that of the latest Feed. An owner ignores another one, whose scheduler would compete with its own, except after a handover.
	Epoch int64
	// AttemptID is unique among the job's attempts. All results with one AttemptID extend the same bytes.
	AttemptID  uint64
	FirstIndex int
	Sizes      []int // Of the consecutive parts in Object.
	// Object is durable on two servers. From the second part on it is a chained Ref.
	Object       object.Ref
	Pool, Worker string
}

// PartReceipt is the owner's answer to some results of one segment.
type PartReceipt struct {
	// Closed are the renditions whose further parts are refused, and possibly some of these.
	Closed RenditionSet
	Taken  PartMasks // As in Feed.
}
