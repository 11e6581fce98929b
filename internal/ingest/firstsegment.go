package ingest

import (
	"context"
	"net/http"
	"time"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/channel/timeline"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
)

// maxUploadWait bounds the time for which a first numbered segment waits for its turn.
const maxUploadWait = timeline.MaxTakeoverDelay + timing.Failure/2

var errUploadBusy error = &statusError{http.StatusServiceUnavailable, timeline.ErrChannelBusy}

// checkTurn refuses a first numbered segment before it is read, if it cannot get the turn. That has no effect on other
// publishers. It sets the source's Epoch to the newest of the channel, and returns the owner's verdict.
func (s *Service) checkTurn(r *http.Request, id channel.ID, u *upload) (timeline.Verdict, error) {
	u.hadRecentData = u.source.IsTakeover && hasRecentData(r)
	if u.startRevision > s.options.GetRevision() { // One from the future would exclude every successor.
		revision, err := s.options.AdvanceRevision(context.WithoutCancel(r.Context()))
		if err != nil {
			return timeline.VerdictUnknown, err
		}
		u.startRevision = min(u.startRevision, revision)
	}
	report := timeline.Report{Channel: id, Broadcast: u.source.Broadcast, Epoch: u.startRevision, IsTakeover: u.source.IsTakeover}
	ruling, err := s.sendReport(context.WithoutCancel(r.Context()), report)
	switch {
	case err != nil:
	case ruling.Verdict == timeline.VerdictClosed:
		err = timeline.ErrBroadcastClosed
	case ruling.Verdict == timeline.VerdictStandby:
		err = errUploadBusy
	}
	u.source.Epoch = ruling.NewestEpoch
	return ruling.Verdict, err
}

// completeStart sets the order and the rights of a first segment that has been validated and stored.
func (u *upload) completeStart(r *http.Request) {
	source := &u.source
	// Without a sign of its client, the request may be an abandoned one. Recent data also arrives when a partition ends, so it
	// counts only for a client like FFmpeg, which reads neither the timeline nor the answer, and announces no length.
	source.IsTakeover = source.IsTakeover && (isClientConnected(r) || u.startRevision == 0 && r.ContentLength < 0 && u.hadRecentData && hasRecentData(r))
	if u.startRevision != 0 {
		source.Epoch = u.startRevision
	} else if source.Epoch <= source.Object.Revision {
		source.Epoch = 0 // A broadcast that has begun during the upload then causes a retry, not a refusal.
	}
}

// waitForUploadTurn claims the channel while its publisher saves its end. The commit decides in any case.
func (s *Service) waitForUploadTurn(ctx context.Context, source *timeline.Source) {
	report := timeline.Report{Channel: source.Object.Channel, Broadcast: source.Broadcast, Epoch: source.Epoch, IsClaiming: true, IsTakeover: source.IsTakeover}
	for deadline := time.Now().Add(maxUploadWait); time.Now().Before(deadline); time.Sleep(claimInterval) {
		if ruling, _ := s.sendReport(ctx, report); ruling.Verdict != timeline.VerdictWait {
			return
		}
	}
}
