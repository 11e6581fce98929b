package ingest

import (
	"cmp"
	"context"
	"errors"
	"sync/atomic"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/channel/timeline"
	"github.com/pocket-arena/sparecast/internal/ingest/segmenter"
	"github.com/pocket-arena/sparecast/internal/platform/notify"
	"github.com/pocket-arena/sparecast/internal/protocols/mpegts"
	"github.com/pocket-arena/sparecast/internal/storage/object"
)

// A session saves the parts of the segment that follows its last saved one. Each save takes all parts that have
// been cut since the previous one, so a slow cluster gets fewer writes, down to one per segment, and no backlog.
// A broadcast's first segment is saved whole, because only that decides on the publisher's turn.

// partSaver is a session's state for parts.
type partSaver struct {
	// newest is the latest result of the segmenter's OnPart. Its Data is valid until its segment is saved.
	newest    atomic.Pointer[queuedSegment]
	hasNewest chan struct{}

	// Only the goroutine that saves uses the other fields. They describe the segment with nextCutIndex.
	nextCutIndex  int64
	chain         object.Chain
	savedChecksum uint64
	isRefused     bool
}

func (s *Service) getLatencyMode(target channel.Channel) channel.LatencyMode {
	if target.LatencyMode == "" && s.options.GetLatencyMode != nil {
		return s.options.GetLatencyMode()
	}
	return cmp.Or(target.LatencyMode, channel.LatencyStandard)
}

// offerPart never blocks: the queue of complete segments bounds the session's memory.
func (s *session) offerPart(open segmenter.Segment) {
	s.parts.newest.Store(&queuedSegment{Segment: open, cutIndex: s.cutCount})
	notify.Send(s.parts.hasNewest)
}

// saveParts commits the parts that have been cut and not saved.
func (s *session) saveParts() error {
	newest := s.parts.newest.Load()
	if newest == nil || s.savedCount.Load() == 0 || newest.cutIndex != s.parts.nextCutIndex || s.parts.isRefused || len(newest.Data) == s.parts.chain.GetRef().Size {
		return nil
	}
	if err := s.service.checkLimits(len(newest.Data), newest.Info, s.channel.MaxBitrate); err != nil {
		return nil //nolint:nilerr // A rate may be within the limit for the complete segment, which is checked too.
	}
	_, err := s.commitSegment(newest)
	if s.parts.isRefused = s.skipSealedSegment(err) || errors.Is(err, timeline.ErrPartRefused) || errors.Is(err, timeline.ErrPrerollExpired); s.parts.isRefused {
		return nil
	}
	return err
}

// skipSealedSegment reports whether err says that the owner has completed the segment with the parts that it had, as it
// does when the reconnect window ends. The whole segment then gets the next index, so that none of it is lost.
func (s *session) skipSealedSegment(err error) bool {
	conflict, isConflict := errors.AsType[*timeline.IndexConflictError](err)
	isSealed := isConflict && conflict.ExpectedIndex == conflict.Index+1 || errors.Is(err, timeline.ErrIndexExpired)
	if !isSealed || s.parts.chain.GetRef().Size == 0 {
		return false
	}
	s.savedCount.Add(1)
	s.parts.chain, s.parts.savedChecksum = object.Chain{}, 0
	return true
}

// finishParts follows the save of a complete segment.
func (p *partSaver) finishParts(saved *queuedSegment) {
	p.nextCutIndex, p.chain, p.savedChecksum, p.isRefused = saved.cutIndex+1, object.Chain{}, 0, false
}

// storeChunk stores the bytes of segment that its chain lacks, and returns the Ref of all of them.
func (s *session) storeChunk(ctx context.Context, segment *queuedSegment) (object.Ref, error) {
	chain := &s.parts.chain
	data := append(getSegmentBuffer(), segment.Data[chain.GetRef().Size:]...) // The segmenter still appends to an open segment's memory.
	defer segmentBuffers.Put(&data)
	if ticks := s.shiftTicks - segment.shiftTicks; ticks != 0 {
		mpegts.ShiftTimestamps(data, ticks)
	}
	err := chain.Extend(data, func(content []byte) (object.Ref, error) { return s.service.storeObject(ctx, s.channel.ID, content) })
	return chain.GetRef(), err
}
