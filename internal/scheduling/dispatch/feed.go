package dispatch

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/pocket-arena/sparecast/internal/encoding/encoder"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
	"github.com/pocket-arena/sparecast/internal/platform/notify"
	"github.com/pocket-arena/sparecast/internal/scheduling/job"
	"github.com/pocket-arena/sparecast/internal/storage/object"
)

// feed is a segment whose renditions have parts. Its streams share one reading of each source part.
type feed struct {
	latest atomic.Pointer[job.Feed]
	// parts holds the parts that have been opened, and is a lock: its holder reads from the store, which no mutex may wait for.
	parts chan []sourcePart

	// Dispatcher.mutex guards these fields.
	runs []*streamRun // Ended ones included, whose results a new owner may lack.
	// isOwn is set if this server owns the channel, and isScheduled once its scheduler or its delegate has the latest state.
	isOwn, isScheduled bool
}

// sourcePart is a saved part without its bytes.
type sourcePart struct {
	encoder.SourcePart
	location object.Chunk
	checksum uint64
	mux      encoder.PartMuxer
}

// FeedSegment opens or updates the jobs of a segment whose renditions have parts.
func (d *Dispatcher) FeedSegment(update job.Feed) {
	d.mutex.post(func() {
		delete(d.releasedChannels, update.Channel)
		if f := d.updateFeed(update); f != nil {
			f.isOwn, f.isScheduled = true, false
			d.dueFeeds = append(d.dueFeeds, f)
		}
	})
}

// updateFeed returns nil if update is outdated or has no job. The caller holds the mutex.
func (d *Dispatcher) updateFeed(update job.Feed) *feed {
	f := d.feeds[update.SegmentID]
	switch {
	case len(update.Outputs) == 0 || f != nil && update.Precedes(f.latest.Load()):
		return nil
	case f == nil:
		f = &feed{parts: make(chan []sourcePart, 1)}
		f.parts <- nil
		d.feeds[update.SegmentID] = f
	}
	previous := f.latest.Swap(&update)
	for _, run := range f.runs {
		if notify.Send(run.changed); previous.Epoch != update.Epoch {
			d.dueOffers = append(d.dueOffers, run)
		}
	}
	if update.IsComplete {
		d.trialJobs.latest[update.Channel] = job.Job{
			ID: update.GetJob(0), Source: update.Source, Preroll: update.Preroll, Info: update.Info, Output: update.Outputs[0],
			Deadline: update.Deadlines[len(update.Deadlines)-1],
		}
	}
	return f
}

// takeDueFeeds returns the states that neither the scheduler nor the delegate has. The caller holds the mutex.
func (d *Dispatcher) takeDueFeeds() (updates []job.Feed) {
	for _, f := range d.dueFeeds {
		if !f.isScheduled && d.feeds[f.latest.Load().SegmentID] == f { // An overdue feed may have been removed since its update.
			f.isScheduled, updates = true, append(updates, *f.latest.Load())
		}
	}
	d.dueFeeds = slices.Delete(d.dueFeeds, 0, len(d.dueFeeds))
	return updates
}

// recallFeeds is scheduler.RecallJobs for the feeds. The caller holds the mutex.
func (d *Dispatcher) recallFeeds() {
	for id, f := range d.feeds {
		if f.isOwn && f.isScheduled {
			f.isScheduled, d.dueFeeds = false, append(d.dueFeeds, f)
			d.scheduler.DropFeed(monotonic.Now(), id)
		}
	}
}

// dropReleasedFeeds ends the streams of the channels whose shards have moved, unless their new owner will
// delegate them to this server. The caller holds the mutex.
func (d *Dispatcher) dropReleasedFeeds(now time.Duration) {
	if len(d.releasedChannels) == 0 {
		return
	}
	isSole := d.getAssignment().IsSole
	for id, f := range d.feeds {
		if f.isOwn && d.releasedChannels[id.Channel] {
			if f.isOwn, f.isScheduled = false, true; !isSole {
				d.scheduler.DropFeed(now, id)
				d.dueOffers = append(d.dueOffers, f.runs...) // Results that waited for a slower rendition are not in the log.
			}
		}
	}
	clear(d.releasedChannels)
}

// removeExpiredFeeds requires the mutex.
func (d *Dispatcher) removeExpiredFeeds(now time.Duration) {
	maps.DeleteFunc(d.feeds, func(id job.SegmentID, f *feed) bool {
		return now > slices.Max(f.latest.Load().Deadlines)+job.PartResultTimeout && !d.scheduler.HasFeed(id)
	})
}

// addDelegatedFeeds takes deadlines that are clockOffset behind this server's clock. The caller holds the mutex.
func (d *Dispatcher) addDelegatedFeeds(updates []job.Feed, clockOffset time.Duration) {
	for _, update := range updates {
		for index := range update.Deadlines {
			update.Deadlines[index] += clockOffset
		}
		if f := d.updateFeed(update); f != nil {
			f.isOwn = false
			d.scheduler.FeedSegment(monotonic.Now(), update)
		}
	}
}

// openParts returns at least the parts of update.
func (d *Dispatcher) openParts(ctx context.Context, f *feed, update *job.Feed) (parts []sourcePart, err error) {
	select {
	case parts = <-f.parts:
		defer func() { f.parts <- parts }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	if len(parts) >= len(update.Parts) {
		return parts, nil
	}
	chunks, err := d.listChunks(ctx, update.Source)
	if err != nil {
		return parts, err
	}
	for index := len(parts); index < len(update.Parts); index++ {
		part := sourcePart{SourcePart: encoder.SourcePart{Index: index, Duration: update.Parts[index].Duration}}
		if index > 0 {
			part.Frames.Start = parts[index-1].Frames.End
		}
		var isInChunk bool
		offset, size := media.SumParts(update.Parts[:index]).Size, update.Parts[index].Size
		if part.location, isInChunk = object.NarrowChunk(chunks, offset, size); !isInChunk {
			part.location = object.Chunk{Object: update.Source, Offset: offset, DataSize: size}
		}
		err := d.readPart(ctx, &part, func(read encoder.SourcePart) (err error) {
			var frameCount int
			part.mux, frameCount, err = d.options.Results.OpenPart(update.Info, read)
			part.Frames.End, part.checksum = part.Frames.Start+frameCount, object.ComputeChecksum(read.Data)
			return err
		})
		if err != nil {
			return parts, fmt.Errorf("open part %d: %w", index, err)
		}
		parts = append(parts, part)
	}
	return parts, nil
}

// listChunks returns no chunk for a Ref that is not chained.
func (d *Dispatcher) listChunks(ctx context.Context, ref object.Ref) ([]object.Chunk, error) {
	if !ref.IsChained() {
		return nil, nil
	}
	last, err := d.options.Objects.ReadInput(ctx, ref.GetLastChunk())
	if err != nil {
		return nil, err
	}
	defer last.Release()
	return ref.ListChunks(last.Bytes())
}

// readPart calls use with the part's bytes, which are usually in memory, and which use must not retain.
func (d *Dispatcher) readPart(ctx context.Context, part *sourcePart, use func(encoder.SourcePart) error) error {
	content, err := d.options.Objects.ReadInput(ctx, part.location.Object)
	if err != nil {
		return err
	}
	defer content.Release()
	read := part.SourcePart
	read.Data = content.Bytes()[part.location.Offset:][:part.location.DataSize]
	return use(read)
}

// findDecodingStart returns the index of the part with the last keyframe that does not follow the start of the part
// at firstIndex, which may be the one after parts.
func findDecodingStart(info *media.SegmentInfo, parts []sourcePart, firstIndex int) int {
	keyframe := 0
	for _, other := range info.Keyframes {
		if firstIndex > 0 && int(other) <= parts[firstIndex-1].Frames.End {
			keyframe = max(keyframe, int(other))
		}
	}
	if index := slices.IndexFunc(parts, func(part sourcePart) bool { return keyframe < part.Frames.End }); index >= 0 {
		return index
	}
	return len(parts) // The keyframe starts the next part.
}
