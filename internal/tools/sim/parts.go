package sim

import (
	"slices"
	"time"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/channel/timeline"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/scheduling/job"
	"github.com/pocket-arena/sparecast/internal/storage/object"
	"github.com/pocket-arena/sparecast/internal/tools/scenario"
)

// partCount parts make a segment of a low-latency channel, as in the load tool.
const partCount = 8

// hasParts is false under a baseline, which has no jobs that are fed parts.
func (c *simulatedChannel) hasParts() bool { return c.HasLowLatency && c.sim.Policy == PolicySparecast }

// addParts returns source as the first count parts of its segment, if the channel has parts.
func (c *simulatedChannel) addParts(source timeline.Source, count int) timeline.Source {
	if !c.hasParts() {
		return source
	}
	part := media.Part{Duration: media.TargetDuration / partCount, Size: source.Object.Size / partCount}
	source.LatencyMode, source.Parts, source.IsOpen = channel.LatencyLow, slices.Repeat([]media.Part{part}, count), count < partCount
	source.Object.Size, source.Object.Revision = count*part.Size, int64(c.home.now)
	source.Info.Duration, source.Info.FrameCount = time.Duration(count)*part.Duration, source.Info.FrameCount*count/partCount
	keyframes := source.Info.Keyframes
	source.Info.Keyframes = media.SelectKeyframes(source.Info.FrameCount, func(frame int) bool { return frame == 0 || slices.Contains(keyframes[:], uint16(frame)) })
	return source
}

// scheduleParts uploads the open states of a segment from count parts on, and then calls sendSegment.
func (c *simulatedChannel) scheduleParts(source timeline.Source, upload scenario.Upload, count int, sendSegment func()) {
	if !c.hasParts() || upload.Index == 0 || count == partCount {
		sendSegment()
		return
	}
	c.scheduleEvent(upload.At-media.TargetDuration*time.Duration(partCount-count)/partCount+c.sim.model.StoreTime, func() {
		c.home.runOnCPU(&c.member, c.sim.Parameters.CPU.Part, func() {
			c.queueUpload(c.addParts(source, count))
			c.scheduleParts(source, upload, count+1, sendSegment)
		})
	})
}

// queueUpload replaces an open state that still waits, because one commit takes all parts that have arrived.
func (c *simulatedChannel) queueUpload(source timeline.Source) {
	c.uploads = append(slices.DeleteFunc(c.uploads, func(waiting timeline.Source) bool { return waiting.IsOpen }), source)
	c.requestBatch(c.home.now)
}

// feedOpenSegments follows a change of the channel's owner or of its scheduler.
func (c *simulatedChannel) feedOpenSegments() {
	for _, update := range c.log.ListFeeds() {
		c.feedSegment(update)
	}
}

func (c *simulatedChannel) feedSegment(update job.Feed) {
	update.Epoch = c.epoch
	c.getOwner().feedSegment(update)
}

// offerPartResults gives the owner the parts in the range of s, and returns the renditions that it refuses.
func (c *simulatedChannel) offerPartResults(s job.Stream, attemptID uint64) (refused job.RenditionSet) {
	resultCount := s.EndIndex - s.FirstIndex
	for rendition := range s.Renditions.All() {
		err := c.log.AcceptPartResult(job.PartResult{
			ID: s.GetJob(rendition), AttemptID: attemptID, FirstIndex: s.FirstIndex, Sizes: slices.Repeat([]int{1}, resultCount),
			Object: object.Ref{Key: object.Key{Channel: c.id, Nonce: uint64(rendition + 1)}, Size: resultCount},
		})
		if err != nil {
			refused |= job.NewRenditionSet(rendition)
		}
	}
	c.requestBatch(c.home.now)
	return refused
}

// computePublishedShare returns the share of a complete entry's parts that are the rendition's own.
func (c *simulatedChannel) computePublishedShare(id job.ID) (share float64) {
	for index := range partCount {
		if piece, err := c.log.FindPart(id.Rendition, timeline.PartPosition{Sequence: id.Sequence, Index: index}); err == nil && piece.Object.Nonce == uint64(id.Rendition+1) {
			share += 1.0 / partCount
		}
	}
	return share
}
