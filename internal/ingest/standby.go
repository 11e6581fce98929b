package ingest

import (
	"context"
	"errors"
	"net/http"
	"time"

	"github.com/pocket-arena/sparecast/internal/channel/timeline"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
	"github.com/pocket-arena/sparecast/internal/platform/socket"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
)

const (
	// claimInterval is the period of the claims of a publisher that waits for its turn.
	claimInterval = timing.Poll
	// confirmationClaimCount claims leave the reader time to reach the end of a connection that has been closed.
	confirmationClaimCount = 3
)

// standbyBuffer holds what a stream will save first: whole GOPs, of which a standby keeps only the newest.
type standbyBuffer struct {
	segments []queuedSegment
	// dueAt is when the next segment may replace them. A file is therefore discarded no faster than it plays.
	dueAt time.Time
}

func (b *standbyBuffer) addSegment(segment queuedSegment) {
	if segment.Info.IsDecodingStart() {
		for _, discarded := range b.segments {
			segmentBuffers.Put(new(discarded.Data))
		}
		b.segments = nil
	}
	// The factor lets it catch up with a live input.
	b.segments, b.dueAt = append(b.segments, segment), b.dueAt.Add(segment.Info.Duration*9/10)
}

// startBroadcast waits for the stream's turn, and saves the segments that it has held until then.
func (s *session) startBroadcast() error {
	first, isOpen := <-s.queue
	if !isOpen {
		return nil
	}
	s.queueSpace.Release(s.getQueueWeight(len(first.Data)))
	if err := s.service.checkLimits(len(first.Data), first.Info, s.channel.MaxBitrate); err != nil {
		return err
	}
	buffer := standbyBuffer{segments: []queuedSegment{first}, dueAt: time.Now().Add(media.TargetDuration)}
	for err := timeline.ErrChannelBusy; err != nil; err = s.saveSegment(&buffer.segments[0]) {
		if !errors.Is(err, timeline.ErrChannelBusy) {
			return err
		}
		if err := s.waitForTurn(&buffer); err != nil {
			return err
		}
	}
	for index := range buffer.segments[1:] {
		if err := s.saveSegment(&buffer.segments[1+index]); err != nil {
			return err
		}
	}
	return nil
}

// waitForTurn returns nil once the buffer's first segment continues the channel's timestamps, and may be saved.
func (s *session) waitForTurn(buffer *standbyBuffer) error {
	defer s.isStandby.Store(false)
	for claimCount := 0; ; claimCount++ {
		if claimCount >= confirmationClaimCount {
			s.confirmConnection()
		}
		var verdict timeline.Verdict
		if err := s.retryUntilFinal(func() (err error) {
			verdict, err = s.claimChannel()
			return err
		}); err != nil {
			return err
		}
		interval := claimInterval
		switch verdict {
		case timeline.VerdictPublish:
			if claimCount == 0 {
				return nil
			}
			buffer.segments[0].cutTime = time.Now() // The wait is no part of the save's duration.
			return s.retryUntilFinal(func() error { return s.continueTimeline(s.saveContext, &buffer.segments[0]) })
		case timeline.VerdictStandby:
			if s.isTakeover && claimCount >= confirmationClaimCount {
				return errTakeoverOutdated
			}
			if wasStandby := s.isStandby.Swap(true); !wasStandby && !s.isTakeover {
				s.logger.Info("publisher waits as a standby, because another is live")
			}
			if !s.isTakeover {
				interval = timeline.ReportInterval
			}
			if err := s.discardOldSegments(buffer); err != nil {
				return err
			}
		}
		monotonic.Sleep(s.saveContext, interval)
	}
}

// discardOldSegments moves the queue's due segments to the buffer. It fails at the end of the stream.
func (s *session) discardOldSegments(buffer *standbyBuffer) error {
	if s.readContext.Err() != nil && !s.hasCleanEnd.Load() {
		return context.Cause(s.readContext)
	}
	for time.Now().After(buffer.dueAt) {
		select {
		case segment, isOpen := <-s.queue:
			if !isOpen {
				return errStandbyEnded
			}
			s.queueSpace.Release(s.getQueueWeight(len(segment.Data)))
			if err := s.service.checkLimits(len(segment.Data), segment.Info, s.channel.MaxBitrate); err != nil {
				return err
			}
			buffer.addSegment(segment)
		default:
			return nil
		}
	}
	return nil
}

// claimChannel asks for the turn. It returns timeline.VerdictClosed as an error.
func (s *session) claimChannel() (timeline.Verdict, error) {
	s.isClaiming.Store(true)
	ruling, err := s.service.sendReport(s.saveContext, s.newReport(false))
	if ruling.Verdict == timeline.VerdictClosed {
		err = s.explainClosure()
	}
	return ruling.Verdict, err
}

// confirmConnection is for HTTP, where a stream may have waited in a paused server's socket until after its publisher left.
// RTMP and SRT clients send media only after an acceptance, which follows the commit of the session.
func (s *session) confirmConnection() {
	if s.isConnected != nil && s.isConnected() {
		s.isConfirmed.Store(true)
	}
}

func (s *session) mayTakeOver() bool {
	return s.isTakeover && (s.protocol != protocolMPEGTS || s.isConfirmed.Load())
}

func (s *Service) sendReport(ctx context.Context, report timeline.Report) (timeline.Ruling, error) {
	rulings, err := s.options.Router.ReportSessions(ctx, []timeline.Report{report})
	if err != nil {
		return timeline.Ruling{}, err
	}
	return rulings[0], nil
}

// isClientConnected also sees a close that follows unread data.
func isClientConnected(r *http.Request) bool {
	return r.Context().Err() == nil && !socket.HasPeerClosed(r)
}

// hasRecentData reports whether a request's client was sending a moment ago. That confirms a client that closes its
// connection without waiting for the answer, as FFmpeg does. Call it before reading the body, which lets old data follow.
func hasRecentData(r *http.Request) bool {
	silence, isKnown := socket.MeasureSilence(r)
	return isKnown && silence < timeline.MaxTakeoverDelay
}
