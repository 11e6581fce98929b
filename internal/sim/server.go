package sim

import (
	"time"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/cluster"
	"github.com/pocket-arena/sparecast/internal/job"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/scheduler"
	"github.com/pocket-arena/sparecast/internal/shedding"
)

// policy is the part of scheduler.Scheduler that the baselines implement too.
type policy interface {
	AddWorker(now time.Duration, worker scheduler.Worker)
	RemoveWorker(now time.Duration, id scheduler.WorkerID)
	RecordHeartbeat(now time.Duration, id scheduler.WorkerID, running []scheduler.Progress)
	NotifyPreemption(now time.Duration, id scheduler.WorkerID, grace time.Duration)
	FinishEncode(now time.Duration, workerID scheduler.WorkerID, id job.ID, encodeTime time.Duration)
	AcceptResult(now time.Duration, workerID scheduler.WorkerID, id job.ID)
	ReturnJob(now time.Duration, workerID scheduler.WorkerID, id job.ID)
	AddJob(now time.Duration, j job.Job)
	CloseJob(now time.Duration, id job.ID)
	Tick(now time.Duration)
	TakeActions(now time.Duration) []scheduler.Action
}

// server is one process of an owned server. A restart replaces it with another of the same ID.
type server struct {
	sim       *simulation
	id        cluster.ServerID
	startedAt time.Duration
	isRunning bool
	hasEvents bool

	// Exactly one of scheduler and baseline is set, and policy is that one.
	policy     policy
	scheduler  *scheduler.Scheduler
	baseline   *baseline
	tracker    *shedding.Tracker
	controller *shedding.Controller
}

func (s *simulation) startServer(id cluster.ServerID) *server {
	v := &server{sim: s, id: id, startedAt: s.now, isRunning: true, tracker: shedding.NewTracker()}
	if s.Policy != PolicySparecast {
		v.baseline = newBaseline(s.Policy, s.Parameters.Baseline, s.plan.SlotPixelRate)
		v.policy = v.baseline
		return v
	}
	var err error
	v.scheduler, err = scheduler.New(scheduler.Options{Tuning: &s.Parameters.Scheduler})
	s.recordError(err)
	v.controller, err = shedding.NewController(shedding.Options{Tuning: &s.Parameters.Shedding})
	s.recordError(err)
	v.policy = v.scheduler
	s.scheduleAt(s.now+time.Duration(s.random.Int64N(int64(shedding.ReportInterval))), v.sendReport)
	return v
}

// usePolicy returns the policy, and has its actions taken at the end of the current step.
func (v *server) usePolicy() policy {
	v.hasEvents = true
	return v.policy
}

func (v *server) runPolicy() {
	s := v.sim
	if s.now%scheduler.TickInterval == 0 && v.isRunning {
		v.usePolicy().Tick(s.now)
	}
	if !v.hasEvents || !v.isRunning {
		return
	}
	v.hasEvents = false
	for _, action := range v.policy.TakeActions(s.now) {
		switch action.Kind {
		case scheduler.ActionAssign:
			s.getConnection(action.Worker).sendToWorker(func(w *worker) { w.startJob(action.Job) })
		case scheduler.ActionCancel:
			s.getConnection(action.Worker).sendToWorker(func(w *worker) { w.cancelJob(action.Job.ID) })
		case scheduler.ActionRelease:
			s.getConnection(action.Worker).sendToWorker(func(w *worker) { w.connect(s.servers[action.Server-1]) })
		}
	}
}

func (v *server) admitSegment(c *simulatedChannel, info media.SegmentInfo, outputs []media.Output) int {
	s := v.sim
	if v.baseline != nil {
		return v.baseline.admitSegment(float64(c.Rank)/float64(s.plan.RankCount+1), info, outputs)
	}
	return v.tracker.Admit(s.now, channel.Channel{ID: c.id, Viewers: s.plan.CountViewers(c.Rank, s.now)}, info, outputs)
}

func (v *server) sendReport() {
	s := v.sim
	if !v.isRunning {
		return
	}
	s.scheduleAt(s.now+shedding.ReportInterval, v.sendReport)
	report, destination := v.tracker.BuildReport(s.now, v.id, v.scheduler.GetLoad(s.now)), s.controllerServer
	s.scheduleAt(s.now+s.drawDelay(s.model.MessageDelay), func() {
		if !destination.isRunning {
			return
		}
		directive := destination.controller.HandleReport(s.now, report)
		s.scheduleAt(s.now+s.drawDelay(s.model.MessageDelay), func() {
			v.tracker.ApplyDirective(s.now, directive)
			for _, move := range directive.Moves {
				v.scheduler.ReleaseWorkers(s.now, move.To, move.Capacity)
			}
		})
	})
}
