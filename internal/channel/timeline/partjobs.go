package timeline

import (
	"fmt"
	"slices"

	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/scheduling/job"
)

// GetFeed returns the state of a segment whose renditions have parts and open entries.
func (c *Channel) GetFeed(sequence int64) (feed job.Feed, exists bool) {
	source, isComplete := c.findSourceRecord(sequence), sequence < c.GetNextSequence()
	if source == nil || source.variants == nil || isComplete && source.variants.getCount() == len(source.Parts) {
		return feed, false
	}
	return job.Feed{
		SegmentID: job.SegmentID{Channel: c.id, Sequence: sequence}, Source: source.Object, Info: source.Info, Parts: source.Parts, IsComplete: isComplete,
		Outputs: c.listSelectedOutputs(source), IsProtected: source.isProtected, IsBroadcastStart: source.Index == 0,
		NextIndex: source.variants.getCount(), Deadlines: slices.Clone(source.variants.deadlines),
	}, true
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

// CountVariantParts returns job.Feed.NextIndex, or media.MaxPartCount if the segment takes no parts.
func (c *Channel) CountVariantParts(sequence int64) int {
	if source := c.findSourceRecord(sequence); source != nil && source.variants != nil {
		return source.variants.getCount()
	}
	return media.MaxPartCount
}

// AcceptPartResult keeps a result until its parts are decided. It is not stored before that, so an attempt repeats its
// latest result to a new owner. An error that wraps job.ErrClosed ends the attempt.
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
	switch {
	case !r.canCommit(result):
		return fmt.Errorf("%w: %s has missed a part; an attempt can start at part %d", job.ErrClosed, result.ID, len(r.suppliers))
	case index < 0 && len(r.accepted) >= maxAttemptCount:
		return fmt.Errorf("%w: %s has %d attempts", job.ErrClosed, result.ID, maxAttemptCount)
	case index < 0:
		r.accepted = append(r.accepted, result)
	case len(result.Sizes) > len(r.accepted[index].Sizes):
		r.accepted[index] = result
	}
	c.wakeAt = 0
	return nil
}
