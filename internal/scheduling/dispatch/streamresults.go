package dispatch

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/pocket-arena/sparecast/internal/encoding/encoder"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
	"github.com/pocket-arena/sparecast/internal/protocols/workerproto"
	"github.com/pocket-arena/sparecast/internal/scheduling/job"
	"github.com/pocket-arena/sparecast/internal/scheduling/scheduler"
	"github.com/pocket-arena/sparecast/internal/storage/object"
	"github.com/pocket-arena/sparecast/internal/storage/replica"
)

var chunkBuffers = sync.Pool{New: func() any { return new([]byte) }}

// publisher holds what a stream has stored. Each of its renditions is a track of one chain.
type publisher struct {
	run   *streamRun
	chain object.Chain
	// results has an element for each track. open are the renditions that the owner has not refused.
	results []job.PartResult
	open    job.RenditionSet
}

// runPublisher keeps the order of receiveResults: a part is validated, stored twice, and only then offered to the owner.
// One write takes all parts that wait, so a slow disk gets fewer writes and no backlog.
func (d *Dispatcher) runPublisher(ctx context.Context, run *streamRun) {
	p := &publisher{run: run, open: run.stream.Renditions}
	for rendition := range p.open.All() {
		p.results = append(p.results, job.PartResult{
			ID: run.stream.GetJob(rendition), AttemptID: run.attemptID, FirstIndex: run.stream.FirstIndex, Pool: run.session.identity.Pool, Worker: run.session.identity.Name,
		})
	}
	for p.open != 0 {
		var batch []deliveredPart
		select {
		case part, isOpen := <-run.delivered:
			if !isOpen {
				d.queueStreamCheck(p)
				return
			}
			batch = append(batch, part)
		case <-ctx.Done():
			return
		}
		for range len(run.delivered) {
			batch = append(batch, <-run.delivered)
		}
		if err := d.publishParts(ctx, p, batch); err != nil {
			d.failRun(run, batch[0].index, err)
			return
		}
	}
}

func (d *Dispatcher) publishParts(ctx context.Context, p *publisher, batch []deliveredPart) error {
	ctx, cancel := context.WithTimeout(ctx, workerproto.TransferTimeout)
	defer cancel()
	pooled := chunkBuffers.Get().(*[]byte)
	defer chunkBuffers.Put(pooled)
	data, sizes, err := p.muxParts((*pooled)[:0], batch)
	if err != nil || len(data) == 0 {
		return err
	}
	*pooled = data
	err = p.chain.ExtendTracks(data, sizes, func(content []byte) (object.Ref, error) {
		return d.options.Objects.Write(ctx, replica.WriteRequest{
			Channel: p.run.stream.Channel, Body: bytes.NewReader(content), Size: len(content), Rendition: p.open.GetFirst(), IsResult: true,
			SourceRevision: p.run.feed.latest.Load().Source.Revision,
		})
	})
	if err != nil {
		return fmt.Errorf("store a part: %s", err.Error()) // Not wrapped: it is no fault of the worker.
	}
	for track := range p.results {
		p.results[track].Object = p.chain.GetTrackRef(track)
	}
	p.run.stored.Store(new(slices.DeleteFunc(slices.Clone(p.results), func(result job.PartResult) bool {
		return len(result.Sizes) == 0 || !p.open.Contains(result.ID.Rendition)
	})))
	p.open &^= d.offerResults(ctx, p.run)
	return nil
}

// offerResults offers what a stream has stored, and returns the renditions that the owner has closed.
// A later offer makes up for a failed one, and a new owner gets another.
func (d *Dispatcher) offerResults(ctx context.Context, run *streamRun) job.RenditionSet {
	stored := run.stored.Load()
	if stored == nil {
		return 0
	}
	results, epoch := slices.Clone(*stored), run.feed.latest.Load().Epoch
	for index := range results {
		results[index].Epoch = epoch
	}
	receipt, err := d.owner.AcceptPartResults(ctx, results)
	if errors.Is(err, job.ErrClosed) {
		d.mutex.post(func() { d.scheduler.DropFeed(monotonic.Now(), run.stream.SegmentID) })
		return run.stream.Renditions
	} else if err != nil {
		d.logger.Debug("offering a part failed", "bundle", run.lease.Bundle, "error", err)
	}
	if receipt.Closed != 0 {
		d.mutex.post(func() { d.refuseParts(run, receipt.Closed, run.stream.FirstIndex, receipt.Taken) })
	}
	return receipt.Closed
}

// muxParts appends the bytes to publish of each track in turn, and returns their sizes.
func (p *publisher) muxParts(data []byte, batch []deliveredPart) (_ []byte, sizes []int, err error) {
	run, parts := p.run, *p.run.opened.Load()
	description := encoder.PartDescription{FirstIndex: run.stream.FirstIndex, FirstFrame: parts[run.stream.FirstIndex].Frames.Start}
	description.Info, sizes = run.lease.Info, make([]int, len(p.results))
	for track := range p.results {
		result := &p.results[track]
		for _, delivered := range batch {
			if !(delivered.renditions & p.open).Contains(result.ID.Rendition) {
				break
			}
			source, previousSize := &parts[delivered.index], len(data)
			description.Index, description.Output = delivered.index, run.lease.Outputs[track]
			description.SourceChecksum, description.SourceSize = source.checksum, source.location.DataSize
			if data, err = source.mux(data, description, delivered.results[track]); errors.Is(err, encoder.ErrOversized) {
				return nil, nil, err
			} else if err != nil {
				return nil, nil, fmt.Errorf("%w: part %d of job %v: %w", replica.ErrInvalid, delivered.index, result.ID, err)
			}
			// The owner keeps the slice that it was offered.
			result.Sizes, sizes[track] = append(slices.Clip(result.Sizes), len(data)-previousSize), sizes[track]+len(data)-previousSize
		}
	}
	return data, sizes, nil
}

// failRun ends a stream whose part at index could not be published.
func (d *Dispatcher) failRun(run *streamRun, index int, cause error) {
	_, outcome := classifyError(cause)
	d.metrics.results.WithLabelValues(outcome).Inc()
	d.logger.Debug("publishing a part failed", "bundle", run.lease.Bundle, "part", index, "error", cause)
	d.mutex.post(func() {
		if errors.Is(cause, replica.ErrInvalid) {
			d.quarantineWorker(run.session.identity, cause)
		} else if errors.Is(cause, encoder.ErrOversized) {
			d.scheduler.FailStream(monotonic.Now(), run.stream.ID, scheduler.FailureInput)
		}
		d.refuseParts(run, run.stream.Renditions, index, job.PartMasks{})
	})
}

// queueStreamCheck offers one rendition of an ended stream to the policy, as a segment that consists of its parts.
func (d *Dispatcher) queueStreamCheck(p *publisher) {
	track := rand.N(len(p.results))
	run, result, output := p.run, &p.results[track], p.run.lease.Outputs[track]
	if len(result.Sizes) == 0 || !p.open.Contains(result.ID.Rendition) {
		return
	}
	d.metrics.acceptedResults.Add(float64(p.open.Count()))
	update, parts := run.feed.latest.Load(), (*run.opened.Load())[result.FirstIndex:][:len(result.Sizes)]
	// A stream that was cut short may end inside a run of B-frames. One from another frame has other pictures than that segment.
	// A check has no preroll from earlier segments.
	if endIndex := result.FirstIndex + len(parts); update.Info.Dependent || endIndex < min(int(run.endIndex.Load()), len(update.Parts)) || endIndex < int(run.sentEnd.Load()) ||
		parts[0].Frames.Start%output.FrameDivisor != 0 {
		return
	}
	grant := workerproto.Grant{
		Source: update.Source, Outputs: []media.Output{output}, Threads: 1, Result: result.Object,
		Parts: workerproto.CheckedParts{Offset: media.SumParts(update.Parts[:result.FirstIndex]).Size},
		Info: media.SegmentInfo{
			Format: run.lease.Info.Format, Opaque: update.Info.Opaque, Dependent: result.FirstIndex > 0,
			FrameCount: parts[len(parts)-1].Frames.End - parts[0].Frames.Start,
		},
	}
	for _, part := range parts {
		grant.Info.Duration, grant.Parts.Sizes = grant.Info.Duration+part.Duration, append(grant.Parts.Sizes, part.location.DataSize)
	}
	d.mutex.post(func() {
		d.trialJobs.publishedChannel = result.ID.Channel
		if check := d.startCheck(&run.session.identity); check != nil {
			grant.Bundle = job.NewBundle(job.ID{Sequence: check.Seed})
			d.dueChecks = append(d.dueChecks, dueCheck{Check: check, suspect: run.session.identity, grant: grant})
		}
	})
}
