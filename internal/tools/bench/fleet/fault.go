package fleet

import (
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/tools/history"
	"github.com/pocket-arena/sparecast/internal/tools/report"
	"github.com/pocket-arena/sparecast/internal/tools/scenario"
	"github.com/pocket-arena/sparecast/internal/worker"
)

// faultRecord follows one worker's wrong results and its removal.
type faultRecord struct {
	planned          *scenario.Worker
	options          *Options
	wrongResultCount atomic.Int64
	removedAt        atomic.Int64 // A time.Duration.
}

func (r *faultRecord) observeUpload(upload worker.Upload) {
	if upload.Status == http.StatusCreated || upload.Status == http.StatusAccepted {
		r.options.OnPhase(report.PhaseResult, upload.Server, upload.End.Sub(upload.Start))
		if r.planned.Wrong.Contains(r.options.Clock.Convert(upload.Start)) {
			r.wrongResultCount.Add(1)
		}
	}
	if r.options.OnUpload != nil {
		r.options.OnUpload(upload)
	}
}

func (r *faultRecord) observePartUpload(upload worker.PartUpload) {
	if r.options.OnPartUpload != nil {
		r.options.OnPartUpload(upload, isLinkImpaired(r.planned, r.options.Clock.Convert(upload.Time)))
	}
}

// isLinkImpaired reports whether the plan can keep a part that w sends at sendTime from its server, or has ended its lease.
func isLinkImpaired(w *scenario.Worker, sendTime time.Duration) bool {
	const maxTransferTime, minLinkRate = 100 * time.Millisecond, 1e9
	isNear := func(change scenario.SpeedChange) bool {
		return change.IsPause() && change.Start <= sendTime+maxTransferTime && sendTime-media.TargetDuration <= change.End
	}
	return w.LinkRate < minLinkRate || w.RoundTrip > maxTransferTime || w.GetStopTime() <= sendTime+maxTransferTime || slices.ContainsFunc(w.Changes, isNear)
}

func (r *faultRecord) observeRefusal() { r.removedAt.CompareAndSwap(0, int64(r.options.Clock.Now())) }

func (r *faultRecord) recordEvent() {
	event := history.WorkerFault{
		Worker: r.planned.Name, IsWrong: r.planned.Wrong.Contains(r.options.Clock.Now()), WrongFrom: r.planned.Wrong.Start,
		WrongResultCount: r.wrongResultCount.Load(), RemovedAt: time.Duration(r.removedAt.Load()),
	}
	if r.options.Recorder != nil && (event.IsWrong || event.RemovedAt > 0) {
		r.options.Recorder.Record(event)
	}
}
