package ingest

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"time"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/channel/timeline"
	"github.com/pocket-arena/sparecast/internal/ingest/segmenter"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
	"github.com/pocket-arena/sparecast/internal/storage/object"
	"github.com/pocket-arena/sparecast/internal/storage/replica"
)

const (
	// saveTimeout is how long one segment of a stream is retried. After that the publisher is
	// disconnected, so that it tries another server.
	saveTimeout   = 2 * timing.Session
	minRetryDelay = timing.Tick
	maxRetryDelay = timing.Failure / 2
)

// segmentBuffers holds *[]byte. A segment's memory is needed only until it is saved, a small part of
// the segment period, so all sessions share a few buffers.
var segmentBuffers = sync.Pool{New: func() any { return new([]byte) }}

func getSegmentBuffer() []byte { return (*segmentBuffers.Get().(*[]byte))[:0] }

type queuedSegment struct {
	segmenter.Segment
	cutIndex   int64 // The number of the session's earlier segments.
	cutTime    time.Time
	shiftTicks int64 // Already added to the timestamps.
}

func (s *session) enqueueSegment(segment segmenter.Segment) error {
	s.cutCount++
	s.isBlocked.Store(true)
	defer s.isBlocked.Store(false)
	cutTime := time.Now()
	if s.queueSpace.Acquire(s.saveContext, s.getQueueWeight(len(segment.Data))) != nil {
		return context.Cause(s.saveContext)
	}
	s.queue <- queuedSegment{Segment: segment, cutIndex: s.cutCount - 1, cutTime: cutTime}
	return nil
}

// getQueueWeight lets one semaphore bound both the bytes and the length of the queue.
func (s *session) getQueueWeight(size int) int64 {
	return int64(max(size, maxQueuedBytes/cap(s.queue)))
}

// saveSegments saves the queue in order until it is closed. The first failure aborts the session.
func (s *session) saveSegments() {
	if err := s.startBroadcast(); err != nil {
		s.abort(err)
		return
	}
	var err error
	for isOpen := true; isOpen && err == nil; {
		isOpen, err = s.saveNext()
	}
	if err != nil {
		s.abort(err)
	}
}

// saveNext waits for a segment or for parts, and saves them. isOpen is false once the queue is closed and empty.
func (s *session) saveNext() (isOpen bool, err error) {
	select {
	case segment, isOpen := <-s.queue:
		if !isOpen {
			return false, nil
		}
		if err := s.saveSegment(&segment); err != nil {
			return false, err
		}
		s.queueSpace.Release(s.getQueueWeight(len(segment.Data)))
	case <-s.parts.hasNewest:
	}
	if len(s.queue) > 0 { // That segment includes the parts, or precedes them.
		return true, nil
	}
	return true, s.saveParts()
}

// saveSegment commits a segment, and updates the channel's status. It skips one that needs the keyframe of ended playlists.
func (s *session) saveSegment(segment *queuedSegment) error {
	service, size := s.service, len(segment.Data)
	if err := service.checkLimits(size, segment.Info, s.channel.MaxBitrate); err != nil {
		return err
	}
	segment.shiftTimestamps(s.shiftTicks)
	receipt, err := s.commitSegment(segment)
	if s.skipSealedSegment(err) {
		receipt, err = s.commitSegment(segment)
	}
	if !errors.Is(err, timeline.ErrChannelBusy) {
		s.parts.finishParts(segment)
	}
	if errors.Is(err, timeline.ErrPrerollExpired) {
		return nil
	} else if err != nil {
		return err
	}
	segmentBuffers.Put(new(segment.Data))
	s.savedCount.Add(1)
	service.metrics.countSegment(s.protocol, size, segment.cutTime)

	s.recordInput(segment, size, receipt)
	return nil
}

// commitSegment stores the bytes once and retries the commit, unless the owner finds them too old, or they have to be shifted.
func (s *session) commitSegment(segment *queuedSegment) (receipt timeline.Receipt, err error) {
	source := timeline.Source{
		Broadcast: s.broadcast, Index: s.savedCount.Load(), Discontinuity: segment.Discontinuity, PrerollDuration: segment.PrerollDuration,
		Epoch: s.epoch, HasSession: s.isCommitted, IsTakeover: s.mayTakeOver(), Parts: segment.Parts, IsOpen: segment.IsOpen, BaseChecksum: s.parts.savedChecksum,
	}
	var refusal error // The owner's latest answer.
	var wasPaced bool
	var shiftCount int
	err = s.retryUntilFinal(func() (err error) {
		if wasPaced && s.isReplaced.Load() && !s.hasCleanEnd.Load() {
			return errReplaced // Each queued segment would delay the successor by its duration.
		}
		ctx, cancel := context.WithTimeout(s.saveContext, commitTimeout)
		defer cancel()
		if errors.Is(refusal, timeline.ErrTimelineAdvanced) {
			if err := s.continueTimeline(ctx, segment); err != nil {
				return err
			}
			shiftCount++
		}
		if errors.Is(refusal, timeline.ErrTimelineAdvanced) || errors.Is(refusal, timeline.ErrStaleObject) {
			source.Object, s.parts.chain, refusal = object.Ref{}, object.Chain{}, nil
		}
		if source.Object.Size == 0 {
			if source.Object, err = s.storeSegment(ctx, segment); err != nil {
				source.Object = object.Ref{}
				return err
			}
		}
		source.Info, source.PTSDelay, source.MustContinue = segment.Info, segment.PTSDelay, source.Index == 0 && shiftCount < maxShiftCount
		source.Info.StartTicks = (segment.Info.StartTicks + s.shiftTicks - segment.shiftTicks) & media.TimestampMask // An open segment is not shifted in place.
		receipt, refusal = s.service.appendSource(ctx, s.publisher, source)
		if errors.Is(refusal, timeline.ErrChannelBusy) {
			return &statusError{http.StatusConflict, refusal} // startBroadcast waits for the turn again.
		}
		wasPaced = wasPaced || errors.Is(refusal, timeline.ErrRateExceeded)
		return refusal
	})
	if receipt.IsAhead = receipt.IsAhead || wasPaced; err == nil {
		s.parts.savedChecksum = source.Object.Checksum
	}
	return receipt, err
}

func (s *session) storeSegment(ctx context.Context, segment *queuedSegment) (object.Ref, error) {
	if segment.IsOpen || s.parts.chain.GetRef().Size > 0 {
		return s.storeChunk(ctx, segment)
	}
	return s.service.storeObject(ctx, s.channel.ID, segment.Data)
}

func (s *Service) storeObject(ctx context.Context, id channel.ID, data []byte) (object.Ref, error) {
	options := &s.options
	return options.Objects.Write(ctx, replica.WriteRequest{
		Channel: id, Body: bytes.NewReader(data), Size: len(data), Preferred: options.Router.GetOwner(id),
	})
}

// retryUntilFinal repeats attempt while its error is retryable. The owner's rate limit is not a failure: it
// slows a publisher that sends faster than real time.
func (s *session) retryUntilFinal(attempt func() error) error {
	deadline := time.Now().Add(saveTimeout)
	for delay := minRetryDelay; s.saveContext.Err() == nil; delay = min(2*delay, maxRetryDelay) {
		err := attempt()
		switch {
		case err == nil || !isRetryable(err):
			return err
		case errors.Is(err, timeline.ErrRateExceeded):
			deadline = time.Now().Add(saveTimeout)
		case time.Now().After(deadline):
			s.service.metrics.lateAttempts.Inc()
			return fmt.Errorf("saving failed for %v: %w", saveTimeout, err)
		}
		monotonic.Sleep(s.saveContext, delay)
	}
	return context.Cause(s.saveContext)
}
