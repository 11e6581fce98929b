package sim

import (
	"time"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/cluster"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/scheduling/job"
	"github.com/pocket-arena/sparecast/internal/scheduling/scheduler"
	"github.com/pocket-arena/sparecast/internal/scheduling/shedding"
)

// policy is the part of scheduler.Scheduler that the baselines implement too.
type policy interface {
	AddWorker(now time.Duration, worker scheduler.Worker)
	RemoveWorker(now time.Duration, id scheduler.WorkerID)
	RecordHeartbeat(now time.Duration, id scheduler.WorkerID, running []scheduler.Progress)
	NotifyPreemption(now time.Duration, id scheduler.WorkerID, grace time.Duration)
	FinishEncode(now time.Duration, workerID scheduler.WorkerID, bundle job.Bundle, encodeTime time.Duration)
	RecordDelivery(now time.Duration, workerID scheduler.WorkerID, bundle job.Bundle, encodeTime time.Duration) []scheduler.Completion
	HasSegment(id job.SegmentID) bool
	AddJob(now time.Duration, j job.Job)
	CloseJob(now time.Duration, id job.ID)
	Tick(now time.Duration)
	TakeActions(now time.Duration) []scheduler.Action
}

// server is one process of an owned server. A restart replaces it with another of the same ID.
type server struct {
	*partition
	sim       *simulation
	id        cluster.ServerID
	startedAt time.Duration
	// commitPhase is the offset of the transactions, which all of the server's shards share.
	commitPhase time.Duration
	isRunning   bool
	delegate    *server // Has received the delegated jobs.

	// Exactly one of scheduler and baseline is set, and policy is that one.
	policy     policy
	scheduler  *scheduler.Scheduler
	baseline   *baseline
	tracker    *shedding.Tracker
	controller *shedding.Controller
	feeds      map[job.SegmentID]*feed
}

func (s *simulation) startServer(id cluster.ServerID) *server {
	v := &server{partition: s.partitions[id-1], sim: s, id: id, startedAt: s.barrier.now, isRunning: true, tracker: shedding.NewTracker(), feeds: map[job.SegmentID]*feed{}}
	v.commitPhase = v.drawOffset(s.model.CommitInterval).Truncate(resolution)
	if s.Policy != PolicySparecast {
		v.baseline = newBaseline(s.Policy, s.Parameters.Baseline, s.plan.SlotPixelRate)
		v.policy = v.baseline
		return v
	}
	v.tracker.SetEfforts(shedding.Efforts{HasEconomy: s.model.EconomyCost > 0, HasSlow: s.model.SlowCost > 0})
	var err error
	v.scheduler, err = scheduler.New(scheduler.Options{Tuning: &s.Parameters.Scheduler})
	s.recordError(err)
	v.controller, err = shedding.NewController(shedding.Options{Tuning: &s.Parameters.Shedding})
	s.recordError(err)
	v.policy = v.scheduler
	v.scheduleAt(v.now+v.drawOffset(shedding.ReportInterval), v.sendReport)
	return v
}

func (v *server) runUntil(end time.Duration) {
	for ; v.now < end; v.advanceStep() {
		v.runProcessor()
		v.runStep()
		v.runPolicy()
		v.runStep()
	}
}

// runPolicy acts once per tick, as the dispatcher does.
func (v *server) runPolicy() {
	s := v.sim
	if v.now%scheduler.TickInterval != 0 || v.now < v.cpu.nextTickAt || !v.isRunning {
		return
	}
	if v.scheduler != nil {
		previousCount := v.scheduler.CountSteps()
		defer func() { v.chargeTick(time.Duration(v.scheduler.CountSteps()-previousCount) * s.Parameters.CPU.Step) }()
	}
	v.policy.Tick(v.now)
	for _, action := range v.policy.TakeActions(v.now) {
		switch action.Kind {
		case scheduler.ActionAssign:
			s.getConnection(action.Worker).sendToWorker(func(w *worker) { w.startAttempt(action) })
		case scheduler.ActionCancel:
			s.getConnection(action.Worker).sendToWorker(func(w *worker) { w.cancelAttempt(action.Bundle) })
		case scheduler.ActionStartStream, scheduler.ActionShortenStream, scheduler.ActionCancelStream:
			v.applyStreamAction(action)
		case scheduler.ActionRelease:
			s.getConnection(action.Worker).sendToWorker(func(w *worker) {
				v.deferToBarrier(func() { w.connect(s.servers[action.Server-1]) })
			})
		}
	}
	if v.now%time.Second == 0 {
		v.removeExpiredFeeds()
	}
	if v.delegate == nil {
		return
	}
	if delegate, jobs := v.delegate, v.scheduler.DelegateJobs(v.now); len(jobs) > 0 {
		v.deferToBarrier(func() {
			for _, j := range jobs {
				delegate.policy.AddJob(v.now, j)
			}
		})
	}
}

// updateDelegate runs at a barrier.
func (v *server) updateDelegate() {
	delegate := v
	if assignment := v.tracker.GetScheduler(); assignment.Server != 0 && v.sim.servers[assignment.Server-1].isRunning {
		delegate = v.sim.servers[assignment.Server-1]
	} else if assignment.IsSole || v.scheduler.GetLoad(v.now).WorkerCount == 0 {
		delegate = v.sim.controllerServer
	}
	if delegate == v || !delegate.isRunning {
		delegate = nil
	}
	if delegate != v.delegate {
		v.delegate = delegate
		v.scheduler.RecallJobs(v.now)
		v.recallFeeds()
	}
}

func (v *server) selectJobs(c *simulatedChannel, info media.SegmentInfo, outputs []media.Output, isStreamed bool) job.Selection {
	s := v.sim
	if v.baseline != nil {
		return job.Selection{Count: v.baseline.selectJobs(float64(c.Rank)/float64(s.plan.RankCount+1), info, outputs)}
	}
	return v.tracker.SelectJobs(v.now, channel.Channel{ID: c.id, Protected: c.IsProtected, Viewers: s.plan.CountViewers(c.Rank, v.now)}, s.plan.Ladder, info, outputs, isStreamed)
}

func (v *server) sendReport() {
	s := v.sim
	if !v.isRunning {
		return
	}
	v.scheduleAt(v.now+shedding.ReportInterval, v.sendReport)
	report := v.tracker.BuildReport(v.now, v.id, shedding.Condition{}, v.scheduler.GetLoad(v.now))
	v.deferToBarrier(func() {
		defer v.updateDelegate()
		if !s.controllerServer.isRunning {
			return
		}
		directive := s.controllerServer.controller.HandleReport(v.now, report)
		v.tracker.ApplyDirective(directive)
		v.scheduler.AdoptPrior(directive.Prior)
		for _, move := range directive.Moves {
			v.scheduler.ReleaseWorkers(v.now, move.To, move.Capacity)
		}
	})
}

// reportDrain is the last report of a server that stops gracefully. It runs at a barrier.
func (v *server) reportDrain() {
	if s := v.sim; v.scheduler != nil && s.controllerServer.isRunning {
		report := v.tracker.BuildReport(v.now, v.id, shedding.Condition{Draining: true}, scheduler.Load{})
		s.controllerServer.controller.HandleReport(v.now, report)
	}
}
