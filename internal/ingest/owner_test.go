package ingest_test

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/channel/timeline"
	"github.com/pocket-arena/sparecast/internal/ingest"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/scheduling/job"
	"github.com/pocket-arena/sparecast/internal/tools/testenv"
)

// ownerRouter arbitrates between the publishers with a real timeline.Channel, and passes what that accepts to the backend.
type ownerRouter struct {
	ingest.Router
	t        testing.TB
	getTime  func() time.Duration // A pause of the test must not look like its publishers' silence.
	mutex    sync.Mutex
	log      *timeline.Channel
	revision int64
}

func useOwner(t testing.TB) func(*ingest.Options) {
	return func(options *ingest.Options) {
		settings := &timeline.Settings{Ladder: media.NewDefaultLadder(), GetReconnectWindow: func() time.Duration { return time.Minute }}
		options.Router = &ownerRouter{Router: options.Router, t: t, getTime: testenv.StartRunningClock(t, 2*timeline.ReportInterval), log: timeline.NewChannel(settings, 1)}
	}
}

func (r *ownerRouter) commit(records []timeline.Record) {
	r.revision++
	now := r.getTime()
	for _, record := range r.log.Propose(records, now) {
		assert.NoError(r.t, r.log.Apply(&record, timeline.Commit{Revision: r.revision, SentAt: now, ConfirmedAt: now}))
	}
}

func (r *ownerRouter) OpenSession(_ context.Context, _ channel.ID, broadcast, _ string, isTakeover bool, mode channel.LatencyMode) (int64, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	records, err := r.log.ProposeSession(timeline.Session{Broadcast: broadcast, LatencyMode: mode}, isTakeover, r.getTime())
	r.commit(records)
	return r.log.GetEpoch(broadcast), err
}

func (r *ownerRouter) ReportSessions(_ context.Context, reports []timeline.Report) (rulings []timeline.Ruling, err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, report := range reports {
		rulings = append(rulings, timeline.Ruling{Verdict: r.log.ReportSession(report, r.getTime()), NewestEpoch: r.log.GetNewestEpoch()})
	}
	return rulings, nil
}

func (r *ownerRouter) AppendSource(ctx context.Context, source timeline.Source) (receipt timeline.Receipt, err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	_, records, err := r.log.ProposeSource(source, r.getTime(), func([]media.Output, bool) job.Selection { return job.Selection{} })
	if err == nil {
		receipt, err = r.Router.AppendSource(ctx, source)
	}
	if err == nil {
		r.commit(records)
	}
	return receipt, err
}

func (r *ownerRouter) EndBroadcast(ctx context.Context, id channel.ID, broadcast string) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	records, err := r.log.ProposeClose(broadcast)
	if err != nil {
		return err
	}
	r.commit(records)
	return r.Router.EndBroadcast(ctx, id, broadcast)
}
