// Package scheduler assigns one server's jobs to the workers attached to it.
//
// A Scheduler is a state machine with no clock, lock or goroutine. The caller reports events, each
// with the current monotonic instant, and then calls TakeActions. Events that name an unknown worker,
// job or attempt are ignored, because they may cross a cancellation on the network.
//
// No promise about playlists depends on this package: the shard's owner alone accepts results and
// turns missed deadlines into gaps. A wrong decision here costs capacity, never correctness.
//
// Work is counted in cost-weighted output pixels, and speeds and capacities in work per second.
package scheduler

import (
	"time"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/cluster"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/scheduling/job"
)

// ActionKind says what the caller must do.
type ActionKind uint8

// The kinds of action.
const (
	// ActionAssign gives Job to Worker. A worker may hold more jobs than it has slots: it fetches
	// each source at once, and encodes in the order of assignment.
	ActionAssign ActionKind = iota + 1
	// ActionCancel tells Worker to stop Job and free its slot.
	ActionCancel
	// ActionRejectInput reports that no encoder can process Job. The scheduler has closed the job.
	ActionRejectInput
	// ActionRelease tells the idle Worker to reconnect to Server. The scheduler has removed the worker.
	ActionRelease
)

// Action is one output of the state machine.
type Action struct {
	Kind   ActionKind
	Worker WorkerID
	Job    *job.Job // Read-only; nil for ActionRelease.
	Server cluster.ServerID
}

const (
	// sweepInterval is the period of the scan for silent workers and late attempts. A scan visits a
	// worker five times per heartbeat, so its amortized cost per event is constant.
	sweepInterval = 50 * time.Millisecond
	// maxLeaseClockStep is the most that one interval between events counts against a lease. After a
	// longer interval the server itself was stalled, and heartbeats are waiting in its sockets.
	maxLeaseClockStep = 5 * TickInterval
)

// Scheduler holds the jobs and workers of one server. It is not safe for concurrent use.
type Scheduler struct {
	heartbeatInterval, leaseDuration time.Duration
	tuning                           Tuning

	now               time.Duration
	leaseClock        time.Duration // Advances with now, except while the server is stalled.
	nextExplorationAt time.Duration
	nextSweepAt       time.Duration

	workersByID map[WorkerID]*worker
	workers     []*worker // Gives scans a deterministic order.
	leaving     []*worker
	available   speedIndex
	busy        availabilityHeap
	slotEnds    []time.Duration // Scratch space of predictAttempts.

	tasks    map[job.ID]*task
	expiries []*task // In order of arrival.
	channels map[channel.ID]*channelJobs
	queues   [media.MaxRenditionCount]taskQueue
	// burstQueue holds the jobs of channels that exceed their share. They only use idle workers.
	burstQueue taskQueue
	// inherited holds the attempts that workers brought from another server, until their job is added here.
	inherited map[job.ID]*attempt

	model      costModel
	tiers      speedTiers
	transfers  []transfer
	needsMatch bool

	abandonedWork float64
	missedWork    float64
	counters      Counters
	actions       []Action
	takenActions  []Action
}

// New returns a scheduler with no jobs and no workers.
func New(options Options) (*Scheduler, error) {
	if err := options.applyDefaults(); err != nil {
		return nil, err
	}
	return &Scheduler{
		heartbeatInterval: options.HeartbeatInterval,
		leaseDuration:     options.LeaseDuration,
		tuning:            *options.Tuning,
		workersByID:       map[WorkerID]*worker{},
		tasks:             map[job.ID]*task{},
		channels:          map[channel.ID]*channelJobs{},
		inherited:         map[job.ID]*attempt{},
		model:             newCostModel(),
	}, nil
}

// Tick advances time. The caller calls it every TickInterval.
func (s *Scheduler) Tick(now time.Duration) {
	s.advanceClock(now)
	if s.now < s.nextSweepAt {
		return
	}
	s.nextSweepAt = s.now + sweepInterval
	s.expireTasks()
	// A review may remove the worker, which moves the last one to its index.
	for index := len(s.workers) - 1; index >= 0; index-- {
		s.reviewWorker(s.workers[index])
	}
	s.tiers.updateThresholds(s.now, s.workers)
	s.matchJobs()
	s.fillGracePeriods()
	s.preemptForUrgentJobs()
	s.exploreIdleWorker()
	s.abandonInfeasibleJobs()
}

// TakeActions matches waiting jobs with available workers, and returns the actions that have
// accumulated, in the order in which to perform them. The slice is valid until the next call.
func (s *Scheduler) TakeActions(now time.Duration) []Action {
	s.advanceClock(now)
	for len(s.busy) > 0 && s.busy[0].availableAt <= s.now {
		s.updateWorker(s.busy[0])
	}
	if s.needsMatch {
		s.matchJobs()
	}
	clear(s.takenActions)
	s.actions, s.takenActions = s.takenActions[:0], s.actions
	return s.takenActions
}

func (s *Scheduler) advanceClock(now time.Duration) {
	if now > s.now {
		s.leaseClock += min(now-s.now, maxLeaseClockStep)
		s.now = now
	}
}

// toDuration converts seconds, saturating at an hour so that sums of predictions cannot overflow.
func toDuration(seconds float64) time.Duration {
	return time.Duration(min(seconds, 3600) * float64(time.Second))
}
