package job

import (
	"time"

	"github.com/pocket-arena/sparecast/internal/media"
)

const (
	// PartResultTimeout is the time from a part's save to the deadline of its results.
	PartResultTimeout = 1500 * time.Millisecond
	// LookaheadShare is the share of a part's work that an encoder does only once it has the next part, or knows that there is none.
	LookaheadShare = 0.4
	// LookaheadTimeout is the least time from then to the part's deadline.
	LookaheadTimeout = time.Second
	// MaxSourceStall is how much later than its deadline a part may be decided, because the next one is late.
	MaxSourceStall = 2500 * time.Millisecond
	// LowestPartGrace is the further time for the lowest rendition, whose fallback stalls the viewers with slow links.
	// With the commit, it must stay within the buffer that timeline.PartHoldBack gives players.
	LowestPartGrace = 700 * time.Millisecond
)

// StreamID names a Stream among those of one scheduler. It is never 0 and never reused.
type StreamID uint64

// Stream is what a worker is leased of a Feed: consecutive parts of some jobs, which share one decode. The worker
// is sent each part once that is saved, and starts its results with an IDR picture.
type Stream struct {
	ID StreamID
	SegmentID
	Renditions RenditionSet
	// The stream has the parts from FirstIndex to EndIndex-1, or to the segment's end if that is earlier.
	FirstIndex, EndIndex int
	Threads              int
}

// GetBundle returns the stream's jobs.
func (s *Stream) GetBundle() Bundle {
	return Bundle{SegmentID: s.SegmentID, Renditions: s.Renditions, Slice: media.Slice{End: media.SliceUnitCount}}
}
