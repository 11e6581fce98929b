package recording

import (
	"slices"
	"time"

	"github.com/pocket-arena/sparecast/internal/channel/timeline"
	"github.com/pocket-arena/sparecast/internal/protocols/wire"
)

// Bounds on the pending segments in a snapshot, in bytes. At its bound a recording drops its oldest pending segments.
// If those are listed, it ends instead, and a new recording continues.
const (
	// maxChannelPendingSize is for all recordings of a channel together. It holds 4 minutes of the widest ladder at the highest
	// segment rate, or 3 hours of usual segments. A segment leaves sooner, when it is stored or has expired.
	maxChannelPendingSize = 2 << 20
	// MaxPendingSize is for each recording that was started below HistoryVersion.
	MaxPendingSize = 64 << 10
)

// Recording is a run of consecutive segments of one window: first those of Pages, then Pending.
// Its slices are never modified in place, so a copy is a snapshot.
type Recording struct {
	ID            ID
	Window        timeline.WindowID
	Broadcast     string // The first one.
	Date          int64  // Of the first segment, in Unix nanoseconds.
	FirstSequence int64
	FirstRevision int64 // Covers the first source and its preroll. It is stored from HistoryVersion on, and 0 in earlier recordings.
	EndSequence   int64 // Follows the last segment. It is 0 until that is known.
	Variants      []timeline.Variant
	Pages         []PageRef
	// Pending has the complete segments that no page has yet. They do not hold the shard's floor.
	Pending []Segment
	// StoredSequence follows the pending segments whose files are all in the archive or the spool.
	StoredSequence int64
	// IsEvidence recordings have the sources before a ban, of all its windows. Window is then the last of those.
	IsEvidence bool
	// Ban has the windows of the ban that includes Window. It is empty without one.
	Ban WindowRange
	// FormerIDs, oldest first, are those of the recordings that all its segments belonged to before recoveries split them off.
	FormerIDs []ID

	sharesLimit bool // maxChannelPendingSize applies, and not MaxPendingSize.
}

// CodeFields implements wire.Message.
func (r *Recording) CodeFields(c *wire.Codec) {
	wire.Fixed(c, &r.ID)
	wire.Int(c, &r.Window)
	wire.Bytes(c, &r.Broadcast)
	wire.Int(c, &r.Date)
	wire.Int(c, &r.FirstSequence)
	wire.Int(c, &r.EndSequence)
	codeVariants(c, &r.Variants)
	wire.Slice(c, &r.Pages, (*PageRef).CodeFields)
	wire.Slice(c, &r.Pending, (*Segment).CodeFields)
	wire.Int(c, &r.StoredSequence)
	if c.Version() >= HistoryVersion {
		wire.Bool(c, &r.IsEvidence)
		r.Ban.codeFields(c)
		wire.Bool(c, &r.sharesLimit)
		wire.Int(c, &r.FirstRevision)
		wire.Slice(c, &r.FormerIDs, func(id *ID, c *wire.Codec) { wire.Fixed(c, id) })
	}
}

// GetPendingSequence returns the sequence number that follows the pages.
func (r *Recording) GetPendingSequence() int64 {
	return r.FirstSequence + int64(SumPages(r.Pages).Count)
}

// GetNextSequence returns the sequence number that follows Pending.
func (r *Recording) GetNextSequence() int64 { return r.GetPendingSequence() + int64(len(r.Pending)) }

// CountStored returns the number of pending segments before StoredSequence.
func (r *Recording) CountStored() int { return int(max(0, r.StoredSequence-r.GetPendingSequence())) }

// SelectListed returns the part that playlists list, which only grows. It lacks the pending segments
// that may still be lost, and a run of lost ones whose mean duration may still change.
func (r *Recording) SelectListed() Recording {
	listed := *r
	listed.Pending = r.Pending[:r.CountStored()]
	if last := len(r.Pages) - 1; last >= 0 && r.Pages[last].Checksum == 0 && !r.IsIndexed() && len(listed.Pending) == 0 {
		listed.Pages = r.Pages[:last]
	}
	return listed
}

// IsComplete reports whether the recording gets no further segment.
func (r *Recording) IsComplete() bool {
	return r.EndSequence != 0 && r.GetNextSequence() == r.EndSequence
}

// IsIndexed reports whether the pages are final.
func (r *Recording) IsIndexed() bool { return r.IsComplete() && len(r.Pending) == 0 }

// GetDuration returns that of all segments so far.
func (r *Recording) GetDuration() time.Duration {
	duration := SumPages(r.Pages).Duration
	for _, segment := range r.Pending {
		duration += segment.Duration
	}
	return duration
}

// EstimatePendingSize returns at least the size of the encoded Pending.
func (r *Recording) EstimatePendingSize() (size int) {
	for index := range r.Pending {
		size += r.Pending[index].estimateSize()
	}
	return size
}

func (r *Recording) dropOldestPending() {
	duration := r.Pending[0].Duration
	lost := PageRef{Count: 1, Duration: duration, LostDuration: duration}
	if last := len(r.Pages) - 1; last >= 0 && r.Pages[last].Checksum == 0 {
		lost, r.Pages = SumPages([]PageRef{r.Pages[last], lost}), r.Pages[:last]
	}
	r.Pages, r.Pending = append(slices.Clip(r.Pages), lost), r.Pending[1:]
}

// applyPage adds a page that starts at firstSequence, or replaces the last stored page with a longer one.
// Any other page was prepared before segments were dropped, and is ignored.
func (r *Recording) applyPage(firstSequence int64, page PageRef) {
	pages, pendingSequence := r.Pages, r.GetPendingSequence()
	addedCount := firstSequence + int64(page.Count) - pendingSequence
	if last := len(pages) - 1; last >= 0 && pages[last].Checksum != 0 && firstSequence == pendingSequence-int64(pages[last].Count) {
		pages = pages[:last]
	} else if firstSequence != pendingSequence {
		return
	}
	if addedCount > 0 && addedCount <= int64(len(r.Pending)) {
		r.Pages, r.Pending = append(slices.Clip(pages), page), r.Pending[addedCount:]
	}
}
