package timeline

import (
	"fmt"
	"slices"
	"time"

	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/scheduling/job"
)

// GetFeed returns the state of a segment whose renditions have parts and open entries.
func (c *Channel) GetFeed(sequence int64) (feed job.Feed, exists bool) {
	source, isComplete := c.findSourceRecord(sequence), sequence < c.GetNextSequence()
	if source == nil || source.variants == nil || isComplete && source.variants.getCount() == len(source.Parts) {
		return feed, false
	}
	feed = job.Feed{
		SegmentID: job.SegmentID{Channel: c.id, Sequence: sequence}, Source: source.Object, Info: source.Info, Parts: source.Parts, IsComplete: isComplete,
		Outputs: c.listSelectedOutputs(source), IsProtected: source.isProtected, IsBroadcastStart: source.Index == 0,
		Taken: c.ListTakenParts(sequence), Deadlines: slices.Clone(source.variants.deadlines),
		Extension: source.variants.extension, Rank: c.rank,
	}
	if s := c.findDependentSegment(sequence); s != nil {
		for _, earlier := range c.findJobPreroll(s) {
			feed.Preroll, feed.PrerollFrameCount = append(feed.Preroll, earlier.Object), feed.PrerollFrameCount+earlier.Info.FrameCount-int(slices.Max(earlier.Info.Keyframes[:]))
		}
	}
	return feed, true
}

// ListFeeds returns the result of GetFeed for every segment. It follows Recover.
func (c *Channel) ListFeeds() (feeds []job.Feed) {
	for sequence := c.firstSequence; sequence <= c.GetNextSequence(); sequence++ {
		if feed, exists := c.GetFeed(sequence); exists {
			feeds = append(feeds, feed)
		}
	}
	return feeds
}

// ListTakenParts returns job.Feed.Taken. It has all parts if the segment takes none.
func (c *Channel) ListTakenParts(sequence int64) (taken job.PartMasks) {
	source := c.findSourceRecord(sequence)
	for rendition := range taken {
		if source == nil || source.variants == nil || rendition >= source.selectedCount {
			taken[rendition] = job.NewPartMask(0, media.MaxPartCount)
			continue
		}
		r := &source.variants.renditions[rendition]
		taken[rendition] = job.NewPartMask(0, len(r.suppliers)) | r.proposed | maskParts(r.accepted...)
	}
	return taken
}

func maskParts(results ...job.PartResult) (parts job.PartMask) {
	for _, result := range results {
		parts |= job.NewPartMask(result.FirstIndex, result.FirstIndex+len(result.Sizes))
	}
	return parts
}

// AcceptPartResult keeps a result until its parts are decided. It is not stored before that, so an attempt repeats its
// latest result to a new owner. Each part goes to the first attempt that offers it, so all that are accepted get listed,
// however many schedulers have leased the job. An error that wraps job.ErrClosed ends the attempt.
func (c *Channel) AcceptPartResult(result job.PartResult) error {
	source, size := c.findSourceRecord(result.ID.Sequence), 0
	if source == nil || source.variants == nil || result.ID.Rendition < 0 || result.ID.Rendition >= source.selectedCount {
		return fmt.Errorf("%w: %s has expired or takes no parts", job.ErrClosed, result.ID)
	}
	for _, partSize := range result.Sizes {
		size += partSize
	}
	if result.FirstIndex < 0 || len(result.Sizes) == 0 || result.FirstIndex > len(source.Parts)-len(result.Sizes) || slices.Min(result.Sizes) <= 0 || size != result.Object.Size {
		return fmt.Errorf("%w: result of %s has %d bytes and the sizes %v from part %d, and the source has %d parts",
			job.ErrClosed, result.ID, result.Object.Size, result.Sizes, result.FirstIndex, len(source.Parts))
	}
	r := &source.variants.renditions[result.ID.Rendition]
	index := slices.IndexFunc(r.accepted, func(other job.PartResult) bool { return other.AttemptID == result.AttemptID })
	if !r.canCommit(result) {
		return fmt.Errorf("%w: %s has missed a part; an attempt can start at part %d", job.ErrClosed, result.ID, len(r.suppliers))
	}
	contested := maskParts(result) & (r.proposed&^job.NewPartMask(0, len(r.suppliers)) | maskParts(r.accepted...))
	if index >= 0 {
		contested &^= maskParts(r.accepted[index])
	}
	result.Sizes = result.Sizes[:min(len(result.Sizes), contested.GetFirst()-result.FirstIndex)]
	if index < 0 && len(result.Sizes) > 0 {
		r.accepted = append(r.accepted, result)
	} else if index >= 0 && len(result.Sizes) > len(r.accepted[index].Sizes) {
		r.accepted[index] = result
	}
	if c.wakeAt = 0; contested != 0 {
		return fmt.Errorf("%w: part %d of %s is taken", job.ErrClosed, contested.GetFirst(), result.ID)
	}
	return nil
}

// recoverPartDeadlines gives new attempts time for the parts that are not listed. After a failover that is short, because
// viewers have used some of their buffer. A handover is no failure, so the parts keep the time of their save.
func (s *sourceRecord) recoverPartDeadlines(now time.Duration, isFailover bool, findInstant FindInstantFunc) {
	savedAt, count := now, s.variants.getCount()
	if firstSavedAt, isKnown := findInstant(s.Object.Revision); isFailover {
		savedAt -= job.PartResultTimeout * 2 / 3
	} else if isKnown { // The revision is that of the first chunk, and later parts have followed in real time.
		savedAt = min(now, firstSavedAt+media.SumParts(s.Parts[:count]).Duration)
	}
	s.variants.deadlines, s.variants.newestDueAt = slices.Repeat([]time.Duration{savedAt + s.variants.extension}, count), 0
	s.variants.addDeadlines(s.Parts, savedAt)
}
