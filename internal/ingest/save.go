package ingest

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/pocket-arena/sparecast/internal/channel/timeline"
	"github.com/pocket-arena/sparecast/internal/ingest/segmenter"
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
	cutTime time.Time
}

func (s *session) enqueueSegment(segment segmenter.Segment) error {
	s.cutCount++
	s.isBlocked.Store(true)
	defer s.isBlocked.Store(false)
	cutTime := time.Now()
	if s.queueSpace.Acquire(s.saveContext, getQueueWeight(len(segment.Data))) != nil {
		return context.Cause(s.saveContext)
	}
	s.queue <- queuedSegment{segment, cutTime}
	return nil
}

// getQueueWeight lets one semaphore bound both the bytes and the length of the queue.
func getQueueWeight(size int) int64 { return int64(max(size, maxQueuedBytes/queueLength)) }

// saveSegments saves the queue in order until it is closed. The first failure aborts the session.
func (s *session) saveSegments() {
	service := s.service
	var warnings []string // A warning lasts for the session.
	for segment := range s.queue {
		size := len(segment.Data)
		var receipt timeline.Receipt
		err := service.checkLimits(size, segment.Info)
		if err == nil {
			receipt, err = s.saveSegment(segment.Segment)
		}
		if err != nil {
			s.abort(err)
			return
		}
		segmentBuffers.Put(&segment.Data)
		s.queueSpace.Release(getQueueWeight(size))
		s.savedCount.Add(1)
		service.metrics.countSegment(s.protocol, size, segment.cutTime)

		status := service.describeInput(s.protocol, segment.Info, size, segment.KeyframeInterval, receipt)
		if segment.AudioTrackCount == 0 { // The silent track is no part of the input.
			status.AudioCodec, status.SampleRate, status.ChannelCount = "", 0, 0
		}
		status.Warnings = appendAudioWarnings(status.Warnings, segment.Segment)
		warnings = slices.Compact(slices.Sorted(slices.Values(append(status.Warnings, warnings...))))
		status.Warnings = warnings
		service.options.Registry.RecordInput(s.channel.ID, status)
	}
}

// saveSegment stores the bytes once and retries the commit, unless the owner finds them too old.
func (s *session) saveSegment(segment segmenter.Segment) (receipt timeline.Receipt, err error) {
	source := timeline.Source{Broadcast: s.broadcast, Index: s.savedCount.Load(), Info: segment.Info, Discontinuity: segment.Discontinuity, PrerollDuration: segment.PrerollDuration}
	shiftSource(&source, segment.Data, s.shiftTicks)
	var isStale, wasPaced, needsShift bool
	var shiftCount int
	objectRevision := s.arrivalRevision
	err = s.retryUntilFinal(func() (err error) {
		if source.Index == 0 && errors.Is(context.Cause(s.readContext), errReplaced) && !s.hasCleanEnd.Load() {
			return errReplaced // Index 0 would take the channel back.
		}
		if wasPaced && s.isReplaced.Load() && !s.hasCleanEnd.Load() {
			return errReplaced // Each queued segment would delay the successor by its duration.
		}
		ctx, cancel := context.WithTimeout(s.saveContext, commitTimeout)
		defer cancel()
		if source.Index == 0 && isStale {
			if objectRevision, err = s.renewObjectRevision(ctx); err != nil {
				return err
			}
			source.ArrivalRevision = s.arrivalRevision
		}
		if needsShift {
			if err := s.continueTimeline(ctx, &source, segment.Data); err != nil {
				return err
			}
			needsShift, shiftCount = false, shiftCount+1
		}
		source.MustContinue = source.Index == 0 && shiftCount < maxShiftCount
		if source.Object.Size == 0 || isStale {
			if source.Object, err = s.storeSegment(ctx, source.Index, objectRevision, segment.Data); err != nil {
				return err
			}
		}
		receipt, err = s.service.appendSource(ctx, s.publisher, source)
		needsShift = errors.Is(err, timeline.ErrTimelineAdvanced)
		s.isPaced.Store(errors.Is(err, timeline.ErrRateExceeded))
		isStale, wasPaced = errors.Is(err, timeline.ErrStaleObject), wasPaced || s.isPaced.Load()
		return err
	})
	receipt.IsAhead = receipt.IsAhead || wasPaced
	return receipt, err
}

func (s *session) storeSegment(ctx context.Context, index, firstRevision int64, data []byte) (object.Ref, error) {
	options := &s.service.options
	request := replica.WriteRequest{Channel: s.channel.ID, Body: bytes.NewReader(data), Size: len(data), Preferred: options.Router.GetOwner(s.channel.ID)}
	if index == 0 {
		request.Revision = firstRevision
	}
	return options.Objects.Write(ctx, request)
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
