package ingest

import (
	"context"
	"errors"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/channel/timeline"
	"github.com/pocket-arena/sparecast/internal/cluster"
	"github.com/pocket-arena/sparecast/internal/ingest/segmenter"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/protocols/srt"
)

// reportRouter opens every session, and passes on the reports.
type reportRouter struct {
	Router
	reports chan []timeline.Report
}

func (reportRouter) GetOwner(channel.ID) cluster.ServerID { return 1 }

func (reportRouter) OpenSession(context.Context, channel.ID, string, string, bool, channel.LatencyMode) (int64, error) {
	return 0, nil
}

func (r reportRouter) ReportSessions(_ context.Context, reports []timeline.Report) ([]timeline.Ruling, error) {
	r.reports <- reports
	return make([]timeline.Ruling, len(reports)), nil
}

func newReportingService(t *testing.T) (*Service, chan []timeline.Report) {
	router := reportRouter{reports: make(chan []timeline.Report, 100)}
	service, err := New(Options{Registry: struct{ Registry }{}, Objects: struct{ ObjectWriter }{}, Router: router})
	require.NoError(t, err)
	return service, router.reports
}

func TestOnlyLateUploadsAreReportedAndShareOneCall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		service, reports := newReportingService(t)
		for id, duration := range map[channel.ID]time.Duration{1: 400 * time.Millisecond, 2: 2200 * time.Millisecond} {
			ctx, cancel := context.WithTimeout(t.Context(), duration)
			defer cancel()
			service.watchUpload(ctx, id, timeline.Source{Broadcast: "live", Index: 1}, new(watchedBody))
		}
		reader, writer := io.Pipe()
		defer writer.Close()
		silent := &watchedBody{Reader: reader, measureSilence: func() (time.Duration, bool) { return time.Minute, true }}
		go func() { _, _ = io.ReadAll(silent) }()
		synctest.Wait()
		ctx, cancel := context.WithTimeout(t.Context(), 2200*time.Millisecond)
		defer cancel()
		arriving := &watchedBody{measureSilence: func() (time.Duration, bool) { return 0, true }}
		arriving.stepCount.Store(1)
		service.watchUpload(ctx, 3, timeline.Source{Broadcast: "live", Index: 1}, arriving)
		service.watchUpload(t.Context(), 4, timeline.Source{Broadcast: "silent", Index: 1}, silent)
		time.Sleep(time.Minute)
		require.Len(t, reports, 4)
		require.ElementsMatch(t, []timeline.Report{
			{Channel: 2, Broadcast: "live", Activity: timeline.ActivityBacklog}, {Channel: 3, Broadcast: "live", Activity: timeline.ActivityBacklog},
		}, <-reports)
	})
}

// requireSRTIsRead fails if a stream of 6 Mbit/s that saves nothing blocks its reader within duration.
func requireSRTIsRead(t *testing.T, duration time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		service, _ := newReportingService(t)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		waiting, err := service.openSession(ctx, publisher{}, protocolSRT, false)
		require.NoError(t, err)
		defer service.closeSession(waiting)
		segment := segmenter.Segment{Data: make([]byte, 3_000_000)}
		for index := range duration / media.TargetDuration {
			require.NoError(t, waiting.enqueueSegment(segment), "the reader is blocked after %v", index*media.TargetDuration)
		}
	})
}

func TestSRTStreamIsReadWhileItWaitsBehindAPacedFile(t *testing.T) {
	requireSRTIsRead(t, 80*time.Second)
}

func TestLostSRTConnectionIsNoRefusal(t *testing.T) {
	var reasons []string
	service := &Service{options: Options{OnRefusal: func(_ channel.Channel, reason string) { reasons = append(reasons, reason) }}}
	for _, err := range []error{srt.ConnectionLostError("caller is silent"), errors.New("bitrate is too high")} {
		service.notifyRefusal(channel.Channel{ID: 1}, newInputError(err))
	}
	require.Equal(t, []string{"bitrate is too high"}, reasons)
}

func TestNewMediaIsReportedUntilTheOwnerHasAnswered(t *testing.T) {
	service, _ := newReportingService(t)
	stream := &session{service: service, isCommitted: true, readContext: t.Context(), saveContext: t.Context()}
	service.sessions[stream] = struct{}{}
	stream.frameCount.Add(1)
	for _, verdict := range []timeline.Verdict{timeline.VerdictUnknown, timeline.VerdictPublish} {
		batch := service.collectReports()[1]
		require.Equal(t, timeline.ActivitySending, batch.reports[0].Activity)
		service.confirmReports(batch, []timeline.Ruling{{Verdict: verdict}})
	}
	require.Equal(t, timeline.ActivityIdle, service.collectReports()[1].reports[0].Activity)
}
