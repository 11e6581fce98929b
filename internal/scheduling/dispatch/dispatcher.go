// Package dispatch is a server's side of the worker protocol. It feeds the jobs of the owned shards
// and the heartbeats of the attached workers to the scheduler, and carries out its actions.
//
// Lock order: Dispatcher.mutex, then Dispatcher.trackerMutex or session.mutex. The methods that a shard calls
// under its own lock never wait for Dispatcher.mutex. Nothing that can block, whether a socket or the
// JobOwner, is called under a lock of this package.
package dispatch

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/encoding/encoder"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
	"github.com/pocket-arena/sparecast/internal/platform/socket"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
	"github.com/pocket-arena/sparecast/internal/protocols/httpapi"
	"github.com/pocket-arena/sparecast/internal/protocols/workerproto"
	"github.com/pocket-arena/sparecast/internal/scheduling/job"
	"github.com/pocket-arena/sparecast/internal/scheduling/lending"
	"github.com/pocket-arena/sparecast/internal/scheduling/scheduler"
	"github.com/pocket-arena/sparecast/internal/scheduling/shedding"
	"github.com/pocket-arena/sparecast/internal/scheduling/verification"
	"github.com/pocket-arena/sparecast/internal/storage/spool"
)

// Dispatcher schedules one server's jobs on the workers that are attached to it.
type Dispatcher struct {
	options  Options
	logger   *slog.Logger
	signer   *workerproto.Signer
	metrics  *metrics
	owner    JobOwner
	poller   *socket.Poller // Has the control streams.
	receiver spool.Receiver // Has the incomplete uploads.
	// firstResultBytes sums the sizes of the first results of the uploads in progress.
	firstResultBytes atomic.Int64
	joinCount        atomic.Uint64

	trackerMutex sync.Mutex
	tracker      *shedding.Tracker

	mutex            postingMutex // Guards all fields below. Read the clock after locking, so that it never decreases.
	scheduler        *scheduler.Scheduler
	held             heldSlices
	verification     *verification.Policy
	dueChecks        []dueCheck
	feeds            map[job.SegmentID]*feed
	dueFeeds         []*feed
	runs             map[job.StreamID]*streamRun
	releasedChannels map[channel.ID]bool
	// dueRuns have not been started, and the results of dueOffers must be offered to a new owner.
	dueOffers          []*streamRun
	dueRuns            []*streamRun
	dueTrials          []*session
	trialJobs          trialJobs
	sessions           map[scheduler.WorkerID]*session
	sessionsByIdentity map[workerproto.Identity]*session
	lastWorkerID       scheduler.WorkerID
	transferCounts     map[transferKey]int
	quarantine         quarantine
	delegation         delegation
	usage              map[string]*lending.CoreSeconds // By pool, since TakeUsage.
	isStopped          bool
}

// New validates the options and returns a dispatcher.
func New(options Options) (*Dispatcher, error) {
	if err := options.applyDefaults(); err != nil {
		return nil, err
	}
	signer, err := workerproto.NewSigner(options.Secret)
	if err != nil {
		return nil, err
	}
	costs, tuning := scheduler.NewCodecCosts(), scheduler.NewDefaultTuning()
	if options.Encoder.Kind != encoder.KindFFmpeg {
		costs, tuning.SlotMemory = scheduler.NewPixelCosts(), 0
	}
	poller, err := socket.NewPoller()
	if err != nil {
		return nil, err
	}
	d := &Dispatcher{
		poller:             poller,
		receiver:           spool.Receiver{MaxReservedBytes: options.BufferBytes / 8, MaxSpooledBytes: options.MaxSpooledBytes, EvictionAge: timing.Failure},
		options:            options,
		logger:             options.Logger,
		signer:             signer,
		usage:              map[string]*lending.CoreSeconds{},
		tracker:            shedding.NewTracker(),
		held:               heldSlices{jobs: map[job.ID]map[media.Slice]heldSlice{}},
		verification:       verification.New(rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64()))),
		sessions:           make(map[scheduler.WorkerID]*session),
		sessionsByIdentity: make(map[workerproto.Identity]*session),
		feeds:              make(map[job.SegmentID]*feed),
		runs:               make(map[job.StreamID]*streamRun),
		releasedChannels:   make(map[channel.ID]bool),
		transferCounts:     make(map[transferKey]int),
		trialJobs:          trialJobs{latest: make(map[channel.ID]job.Job)},
		quarantine:         quarantine{endTimes: make(map[WorkerName]time.Duration)},
	}
	d.scheduler, err = scheduler.New(scheduler.Options{HeartbeatInterval: workerproto.HeartbeatInterval, Costs: &costs, Tuning: &tuning, OnSlotTime: d.recordSlotTime})
	if err != nil {
		return nil, err
	}
	d.metrics = newMetrics(d)
	return d, nil
}

// SetJobOwner must be called before Run and before any route is served. It is no option because the
// shard owner is itself constructed from the dispatcher.
func (d *Dispatcher) SetJobOwner(owner JobOwner) { d.owner = owner }

// RegisterRoutes registers the routes that workers call.
func (d *Dispatcher) RegisterRoutes(router httpapi.Router) {
	router.HandleFunc("GET "+workerproto.SessionPath, d.serveSession)
	router.HandleFunc("GET "+workerproto.InputPath+"{index}", d.serveInput)
	router.HandleFunc("PUT "+workerproto.ResultPath, d.serveResults)
	if d.options.Thumbnails != nil {
		router.HandleFunc("PUT "+workerproto.ThumbnailPath, d.serveThumbnail)
	}
}

// Run schedules until ctx is cancelled, and then ends all sessions.
func (d *Dispatcher) Run(ctx context.Context) {
	var routines sync.WaitGroup // A deferred Wait would block a panic until ctx ends.
	routines.Go(func() { d.superviseSessions(ctx) })

	// Matching once per tick, not once per event, bounds its cost and lets one message carry
	// several jobs. The scheduler assigns ahead, so no slot waits for a tick.
	ticker := time.NewTicker(scheduler.TickInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
			d.poller.Poll() // Heartbeats have no effect between ticks, so they need no wake-ups of their own.
			for _, id := range d.runScheduler() {
				routines.Go(func() { d.rejectInput(ctx, id) })
			}
			d.announceQuarantines(ctx, &routines)
			d.startDueRuns(ctx, &routines)
			checks, trials := d.takeDueChecks()
			for _, s := range trials {
				routines.Go(func() { d.runTrials(ctx, s) })
			}
			for _, check := range checks {
				routines.Go(func() { d.runCheck(ctx, check) })
			}
			if target, request := d.takeDelegation(); request != nil {
				routines.Go(func() { d.sendDelegation(ctx, target, *request) })
			}
		case <-ctx.Done():
			d.mutex.Lock()
			d.isStopped = true
			d.releaseWorkers(len(d.sessions))
			d.mutex.Unlock()
			routines.Wait()
			return
		}
	}
}

// SelectJobs counts a new source segment as demand, and decides on its jobs.
func (d *Dispatcher) SelectJobs(settings channel.Channel, ladder media.Ladder, info media.SegmentInfo, outputs []media.Output, isStreamed bool) job.Selection {
	d.trackerMutex.Lock()
	defer d.trackerMutex.Unlock()
	return d.tracker.SelectJobs(monotonic.Now(), settings, ladder, info, outputs, isStreamed)
}

// CountSelectedJobs returns how many renditions of ladder SelectJobs would give the channel now.
func (d *Dispatcher) CountSelectedJobs(settings channel.Channel, ladder media.Ladder) int {
	d.trackerMutex.Lock()
	defer d.trackerMutex.Unlock()
	return d.tracker.CountSelectedJobs(settings, ladder)
}

// RemoveChannel stops counting the demand of a channel whose broadcast has ended. Otherwise that
// happens only after the channel has been silent for some segments.
func (d *Dispatcher) RemoveChannel(id channel.ID) {
	d.trackerMutex.Lock()
	defer d.trackerMutex.Unlock()
	d.tracker.RemoveChannel(id)
}

// ReleaseChannel counts the demand of a channel whose shard has moved only until its next segment is due.
func (d *Dispatcher) ReleaseChannel(id channel.ID) {
	d.mutex.post(func() { d.releasedChannels[id] = true })
	d.trackerMutex.Lock()
	defer d.trackerMutex.Unlock()
	d.tracker.ReleaseChannel(id)
}

// AddJob queues a job. If it is open already, only its deadline changes.
func (d *Dispatcher) AddJob(newJob job.Job) {
	d.mutex.post(func() {
		d.scheduler.AddJob(monotonic.Now(), newJob)
		d.recordLatestJob(newJob)
	})
}

// CloseJob drops a job that is decided or past its deadline, and cancels its attempts.
func (d *Dispatcher) CloseJob(id job.ID) {
	d.mutex.post(func() {
		d.scheduler.CloseJob(monotonic.Now(), id)
		d.held.removeJob(id)
	})
}

// runScheduler advances the scheduler and returns the jobs whose input it has rejected.
func (d *Dispatcher) runScheduler() (rejected []job.ID) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	now := monotonic.Now()
	if d.dropReleasedFeeds(now); d.delegation.target.ID == 0 {
		for _, update := range d.takeDueFeeds() {
			d.scheduler.FeedSegment(now, update)
		}
	}
	if d.options.HasLongQueues != nil && d.options.HasLongQueues() {
		d.scheduler.ReportCongestion(now)
		d.verification.ReduceRate(now)
	}
	d.scheduler.Tick(now)
	actions := d.scheduler.TakeActions(now)
	for _, action := range actions {
		s := d.sessions[action.Worker]
		switch {
		case action.Kind == scheduler.ActionRejectInput:
			rejected = append(rejected, action.Jobs[0].ID)
		case action.Stream.ID != 0:
			d.applyStreamAction(&action)
		case s == nil:
		case action.Kind == scheduler.ActionAssign:
			d.requestThumbnail(s, action)
			s.queueAssignment(action)
		case action.Kind == scheduler.ActionCancel:
			s.queueCancellation(action.Bundle)
		case action.Kind == scheduler.ActionRelease:
			view, _ := d.options.Membership.GetView()
			target, _ := view.FindServer(action.Server)
			d.moveWorker(s, target, endReasonMoved)
		}
	}
	for _, action := range actions {
		// A silent worker's messages stay queued until it is heard again, or its session ends.
		if s := d.sessions[action.Worker]; s != nil && now-s.lastHeard < silenceThreshold {
			s.startFlush()
		}
	}
	return rejected
}

// findWorker returns the ID of a worker that is attached, or 0. The caller holds the mutex.
func (d *Dispatcher) findWorker(identity workerproto.Identity) scheduler.WorkerID {
	if s := d.sessionsByIdentity[identity]; s != nil {
		return s.id
	}
	return 0
}

func (d *Dispatcher) rejectInput(ctx context.Context, id job.ID) {
	ctx, cancel := context.WithTimeout(ctx, workerproto.TransferTimeout)
	defer cancel()
	if err := d.owner.RejectInput(ctx, id); err != nil {
		d.logger.Debug("input rejection was not recorded; the job's deadline decides it", "job", id, "error", err)
	}
}
