package dispatch

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pocket-arena/sparecast/internal/encoding/encoder"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
	"github.com/pocket-arena/sparecast/internal/platform/notify"
	"github.com/pocket-arena/sparecast/internal/protocols/workerproto"
	"github.com/pocket-arena/sparecast/internal/scheduling/job"
	"github.com/pocket-arena/sparecast/internal/scheduling/scheduler"
	"github.com/pocket-arena/sparecast/internal/storage/object"
)

// streamRun is one job.Stream. One goroutine sends it the source's parts, and another publishes its results.
type streamRun struct {
	stream    job.Stream
	lease     workerproto.StreamLease
	attemptID uint64
	feed      *feed
	session   *session

	endIndex atomic.Int64
	// opened has the source parts up to the last one that has been sent, and sentEnd is the index after that.
	opened  atomic.Pointer[[]sourcePart]
	sentEnd atomic.Int64
	// stored has the newest result of each rendition that has been stored.
	stored  atomic.Pointer[[]job.PartResult]
	changed chan struct{} // Signals a change of the feed or of endIndex.
	// delivered has room for a whole segment. It is closed with ended, once the scheduler takes no further part.
	delivered chan deliveredPart
	ended     chan struct{}
	nextIndex int // Dispatcher.mutex guards it until ended is closed.
}

// deliveredPart is a part of which the scheduler has taken some renditions.
type deliveredPart struct {
	index      int
	renditions job.RenditionSet
	results    [][]byte // Of all renditions of the stream.
}

// applyStreamAction requires the mutex.
func (d *Dispatcher) applyStreamAction(action *scheduler.Action) {
	s, run := d.sessions[action.Worker], d.runs[action.Stream.ID]
	switch {
	case action.Kind == scheduler.ActionStartStream && s != nil:
		d.dueRuns = append(d.dueRuns, d.addRun(s, action.Stream))
	case run == nil:
	case action.Kind == scheduler.ActionShortenStream:
		run.endIndex.Store(int64(action.Stream.EndIndex))
		notify.Send(run.changed)
	case action.Kind == scheduler.ActionCancelStream:
		d.endRun(run)
	}
}

func (d *Dispatcher) addRun(s *session, stream job.Stream) *streamRun {
	f := d.feeds[stream.SegmentID]
	update := f.latest.Load()
	run := &streamRun{
		stream: stream, attemptID: rand.Uint64(), feed: f, session: s, nextIndex: stream.FirstIndex,
		lease:   workerproto.StreamLease{Bundle: stream.GetBundle(), Info: update.Info, FirstIndex: stream.FirstIndex, Threads: stream.Threads},
		changed: make(chan struct{}, 1), delivered: make(chan deliveredPart, media.MaxPartCount), ended: make(chan struct{}),
	}
	for rendition := range stream.Renditions.All() {
		run.lease.Outputs = append(run.lease.Outputs, update.Outputs[rendition])
	}
	if stream.FirstIndex == 0 && d.needsThumbnail(run.lease.Bundle, update.IsProtected, update.IsBroadcastStart) {
		run.lease.ThumbnailCapability = d.signer.Sign(&workerproto.Grant{Bundle: run.lease.Bundle, Source: update.Source, Info: update.Info, Holder: s.identity})
	}
	run.endIndex.Store(int64(stream.EndIndex))
	d.runs[stream.ID], f.runs = run, append(f.runs, run)
	return run
}

func (d *Dispatcher) startDueRuns(ctx context.Context, routines *sync.WaitGroup) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, run := range d.dueRuns {
		routines.Go(func() { d.runFeeder(ctx, run) })
		routines.Go(func() { d.runPublisher(ctx, run) })
	}
	for _, run := range d.dueOffers {
		routines.Go(func() { d.offerResults(ctx, run) })
	}
	d.dueRuns, d.dueOffers = nil, nil
}

// endRun lets the parts that the scheduler has taken be published. The caller holds the mutex.
func (d *Dispatcher) endRun(run *streamRun) {
	delete(d.runs, run.stream.ID)
	close(run.delivered)
	close(run.ended)
}

// runFeeder sends the lease and the parts, and a cancellation unless the worker has delivered all of them.
func (d *Dispatcher) runFeeder(ctx context.Context, run *streamRun) {
	hasSentLast, err := d.sendParts(ctx, run)
	if err != nil {
		d.logger.Debug("feeding a stream failed", "bundle", run.lease.Bundle, "error", err)
		d.mutex.post(func() { d.refuseParts(run, run.stream.Renditions, run.nextIndex, job.PartMasks{}) })
	}
	select {
	case <-run.ended:
		if !hasSentLast || run.nextIndex < int(run.sentEnd.Load()) {
			_ = run.session.sendMessage(&workerproto.Update{Stream: workerproto.StreamInput{ID: run.stream.ID, IsCancelled: true}}) // A failure ends the session.
		}
	case <-ctx.Done():
	}
}

func (d *Dispatcher) sendParts(ctx context.Context, run *streamRun) (hasSentLast bool, err error) {
	input := workerproto.StreamInput{ID: run.stream.ID, Lease: &run.lease}
	for _, ref := range run.feed.latest.Load().Preroll {
		earlier := sourcePart{SourcePart: encoder.SourcePart{Index: encoder.PrerollIndex}, location: object.Chunk{Object: ref, DataSize: ref.Size}}
		if err := d.sendPart(ctx, run, &input, &earlier); err != nil {
			return false, err
		}
	}
	for index := 0; ; {
		update, endIndex := run.feed.latest.Load(), int(run.endIndex.Load())
		if update.IsComplete {
			endIndex = min(endIndex, len(update.Parts))
		}
		parts, err := d.openParts(ctx, run.feed, update)
		if err != nil {
			return false, err
		}
		if run.opened.Store(&parts); input.Lease != nil {
			index = findDecodingStart(&update.Info, parts, run.stream.FirstIndex)
		}
		if index >= endIndex {
			return true, run.session.sendMessage(&workerproto.Update{Stream: workerproto.StreamInput{ID: input.ID, IsLast: true}})
		}
		for ; index < min(endIndex, len(update.Parts)); index++ {
			input.IsLast = index == endIndex-1
			run.sentEnd.Store(int64(index + 1))
			run.session.expectResults(run.lease.Outputs, parts[index].location.DataSize)
			if err := d.sendPart(ctx, run, &input, &parts[index]); err != nil || input.IsLast {
				return input.IsLast, err
			}
		}
		select {
		case <-run.changed:
		case <-run.ended:
			return false, nil
		case <-ctx.Done():
			return false, nil
		}
	}
}

// sendPart sends input with part, and removes its lease.
func (d *Dispatcher) sendPart(ctx context.Context, run *streamRun, input *workerproto.StreamInput, part *sourcePart) error {
	message := *input
	input.Lease = nil
	return d.readPart(ctx, part, func(read encoder.SourcePart) error {
		message.Part = read
		return run.session.sendMessage(&workerproto.Update{Stream: message})
	})
}

// expectResults lets the worker send one message with the results of a part. Its limit is far above what a PartMuxer accepts.
func (s *session) expectResults(outputs []media.Output, sourceSize int) {
	size := workerproto.MaxHeartbeatSize
	for _, output := range outputs {
		size += output.Bitrate/2 + output.Width*output.Height + 4*sourceSize
	}
	s.expectedOutputCount.Add(1)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.maxMessageSize = max(s.maxMessageSize, min(size, workerproto.MaxPartMessageSize))
	s.stream.SetMaxReceiveSize(int64(s.maxMessageSize))
}

// refuseParts tells the scheduler that the renditions will not be listed from the part at index on, except for taken.
// The caller holds the mutex.
func (d *Dispatcher) refuseParts(run *streamRun, renditions job.RenditionSet, index int, taken job.PartMasks) {
	refused := run.stream
	refused.Renditions, refused.FirstIndex, refused.EndIndex = renditions, index, run.nextIndex
	d.scheduler.RefuseStream(monotonic.Now(), refused, taken)
}

// recordStreamOutput ignores a message for a stream that has ended. The caller holds the mutex.
func (d *Dispatcher) recordStreamOutput(s *session, output *workerproto.StreamOutput) {
	run, now := d.runs[output.ID], monotonic.Now()
	if run == nil || run.session != s {
		return
	}
	switch s.recordMessage(now); {
	case output.State == workerproto.StateInvalidInput:
		d.scheduler.FailStream(now, output.ID, scheduler.FailureInput)
	case output.State != workerproto.StateEncoding:
		d.scheduler.FailStream(now, output.ID, scheduler.FailureWorker)
	case len(output.Results) != len(run.lease.Outputs) || run.nextIndex >= int(run.sentEnd.Load()):
		d.quarantineWorker(s.identity, errors.New("result does not belong to a part that the worker was sent"))
	default:
		if f := run.feed; f.isOwn && !f.isScheduled && d.scheduler.IsStreaming(output.ID) { // The worker had the part before the next tick.
			d.scheduler.FeedSegment(now, *f.latest.Load())
		}
		if taken := d.scheduler.RecordStreamPart(now, output.ID, output.BusyTime); taken != 0 {
			run.delivered <- deliveredPart{index: run.nextIndex, renditions: taken, results: output.Results}
			run.nextIndex++
		}
		if !d.scheduler.IsStreaming(output.ID) {
			d.endRun(run)
		}
	}
}

// sendMessage disconnects a worker that stops reading.
func (s *session) sendMessage(update *workerproto.Update) error {
	timeout := time.AfterFunc(sessionTimeout, s.stream.Close)
	defer timeout.Stop()
	if err := s.stream.Send(update); err != nil {
		s.stream.Close()
		return fmt.Errorf("send to worker %s: %w", s.identity.Name, err)
	}
	return nil
}
