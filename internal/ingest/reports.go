package ingest

import (
	"cmp"
	"context"
	"net/http"
	"time"

	"github.com/pocket-arena/sparecast/internal/channel/timeline"
	"github.com/pocket-arena/sparecast/internal/cluster"
	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
)

// reportTimeout bounds a report. The next one replaces it.
const reportTimeout = timing.Failure

// addSession admits a stream of a channel that has one here even at MaxConnections, because it may be a reconnect.
func (s *Service) addSession(opened *session) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.sessionCounts[opened.channel.ID] == 0 && len(s.sessions) >= s.options.MaxConnections {
		return newStatusError(http.StatusServiceUnavailable, "server has reached its limit of %d publishers", s.options.MaxConnections)
	}
	if len(s.sessions) == 0 {
		var ctx context.Context
		ctx, s.stopReports = context.WithCancel(context.Background())
		go monotonic.Repeat(ctx, timeline.ReportInterval, func() { s.sendReports(ctx) })
	}
	s.sessions[opened] = struct{}{}
	s.sessionCounts[opened.channel.ID]++
	return nil
}

func (s *Service) removeSession(closed *session) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.sessionCounts[closed.channel.ID]--; s.sessionCounts[closed.channel.ID] == 0 {
		delete(s.sessionCounts, closed.channel.ID)
	}
	if delete(s.sessions, closed); len(s.sessions) == 0 {
		s.stopReports()
	}
}

func (s *Service) isDraining() bool { return s.options.IsDraining != nil && s.options.IsDraining() }

// reportBatch is one call to one owner.
type reportBatch struct {
	sessions      []*session
	reports       []timeline.Report
	arrivedCounts []uint64
}

// sendReports makes one call to each owner, whatever the number of streams. An owner that does not answer delays no other.
func (s *Service) sendReports(ctx context.Context) {
	for _, batch := range s.collectReports() {
		go func() {
			ctx, cancel := context.WithTimeout(ctx, reportTimeout)
			defer cancel()
			rulings, err := s.options.Router.ReportSessions(ctx, batch.reports)
			if err != nil {
				return
			}
			s.confirmReports(batch, rulings)
			for index, ruling := range rulings {
				batch.sessions[index].followVerdict(ruling.Verdict)
			}
		}()
	}
}

// confirmReports follows an answer. Until then media counts as new, so that lost reports do not look like silence.
func (s *Service) confirmReports(batch reportBatch, rulings []timeline.Ruling) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for index, stream := range batch.sessions {
		if rulings[index].Verdict != timeline.VerdictUnknown {
			stream.reportedCount = max(stream.reportedCount, batch.arrivedCounts[index])
		}
	}
}

func (s *Service) collectReports() map[cluster.ServerID]reportBatch {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	batches := map[cluster.ServerID]reportBatch{}
	for stream := range s.sessions {
		if !stream.isCommitted {
			continue
		}
		arrivedCount := stream.frameCount.Load()
		if count := stream.countArrivedPackets.Load(); count != nil {
			arrivedCount = (*count)()
		}
		owner := s.options.Router.GetOwner(stream.channel.ID)
		batch := batches[owner]
		batches[owner] = reportBatch{
			append(batch.sessions, stream), append(batch.reports, stream.newReport(arrivedCount != stream.reportedCount)), append(batch.arrivedCounts, arrivedCount),
		}
	}
	return batches
}

func (s *session) newReport(hasNewMedia bool) timeline.Report {
	report := timeline.Report{
		Channel: s.channel.ID, Broadcast: s.broadcast, Epoch: s.epoch, HasSession: s.isCommitted,
		IsClaiming: s.isClaiming.Load(), IsTakeover: s.mayTakeOver(), IsLeaving: s.service.isDraining(),
	}
	switch {
	case s.saveContext.Err() != nil:
		report.Activity = timeline.ActivityClosed
	case s.readContext.Err() != nil || s.hasCleanEnd.Load():
		report.Activity = timeline.ActivityEnded
	case s.isBlocked.Load() || len(s.queue) > 1:
		report.Activity = timeline.ActivityBacklog
	case hasNewMedia:
		report.Activity = timeline.ActivitySending
	}
	return report
}

// followVerdict leaves a stream that has ended cleanly alone: it is saved whole, or a save finds its session closed.
func (s *session) followVerdict(verdict timeline.Verdict) {
	switch {
	case s.hasCleanEnd.Load():
	case verdict == timeline.VerdictYield && s.service.isDraining():
		s.isReplaced.Store(true)
		s.stopReading(errDraining)
	case verdict == timeline.VerdictYield:
		s.isReplaced.Store(true)
		s.stopReading(errReplaced)
	case verdict == timeline.VerdictClosed && s.readContext.Err() == nil:
		go func() { s.abort(s.explainClosure()) }()
	}
}

// explainClosure prefers a ban to errClosed, because that closes sessions too.
func (s *session) explainClosure() error { return cmp.Or(s.checkStreamKey(), errClosed) }

// reportClose gives the next publisher its turn without a timeout. It follows abort.
func (s *session) reportClose() {
	if s.isCommitted {
		s.service.deliverClose(s.newReport(false), time.Now().Add(timeline.StandbyTimeout))
	}
}

// deliverClose makes one attempt, and repeats it in the background until deadline. Every new owner would
// otherwise give the stored session its precedence again.
func (s *Service) deliverClose(report timeline.Report, deadline time.Time) {
	ctx, cancel := context.WithTimeout(context.Background(), checkInterval)
	defer cancel()
	if _, err := s.sendReport(ctx, report); err != nil && time.Now().Before(deadline) {
		time.AfterFunc(timing.Failure, func() { s.deliverClose(report, deadline) })
	}
}
