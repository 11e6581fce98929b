// Package scheduler assigns one server's jobs to the workers attached to it.
//
// A worker is leased a bundle: one time slice of several jobs of a segment, which it fetches and decodes
// once. Each bundle is sized for the worker that takes it (sizing.go), so slow cores take short slices, and
// a lost slice is retried in shorter ones. Segments wait in one queue by deadline (match.go). If they do
// not all fit, the highest renditions are left out of the bundles (plan.go). A segment that has found
// no worker is not sized again until something changes (mismatch.go), so matching needs no limit. A segment whose
// renditions have parts is leased as streams instead, which run beside the bundles (feed.go).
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
	"slices"
	"time"

	"github.com/pocket-arena/sparecast/internal/cluster"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/scheduling/job"
)

// ActionKind says what the caller must do.
type ActionKind uint8

// The kinds of action.
const (
	// ActionAssign gives Bundle to Worker. A worker may hold more bundles than it has slots: it fetches
	// each source at once, and encodes in the order of assignment.
	ActionAssign ActionKind = iota + 1
	// ActionCancel tells Worker to stop Bundle and free its slots.
	ActionCancel
	// ActionRejectInput reports that no encoder can process the one element of Jobs. The scheduler has closed it.
	ActionRejectInput
	// ActionRelease tells the idle Worker to reconnect to Server. The scheduler has removed the worker.
	ActionRelease
	// ActionStartStream gives Stream to Worker, which starts it at once beside its bundles.
	ActionStartStream
	// ActionShortenStream lowers the EndIndex of Stream. Its worker may have later parts already.
	ActionShortenStream
	// ActionCancelStream tells Worker to stop Stream.
	ActionCancelStream
)

// Action is one output of the state machine.
type Action struct {
	Kind    ActionKind
	Worker  WorkerID
	Bundle  job.Bundle
	Jobs    []*job.Job // Read-only; of Bundle, lowest first.
	Threads int        // The slots that Bundle occupies.
	Server  cluster.ServerID
	Stream  job.Stream
}

const (
	// sweepInterval is the period of the scan for silent workers and late attempts. A scan visits a
	// worker five times per heartbeat, so its amortized cost per event is constant.
	sweepInterval = 5 * TickInterval
	// replanDelay is the time, per waiting segment, until the next plan. Up to 2,500 segments, each sweep has one.
	replanDelay = 20 * time.Microsecond
	// maxLeaseClockStep is the most that one interval between events counts against a lease. After a
	// longer interval the server itself was stalled, and heartbeats are waiting in its sockets.
	maxLeaseClockStep = 5 * TickInterval
	// expiryDelay is how long a job outlives its deadline if the caller does not close it. A result
	// that was accepted in time is reported only after its commit.
	expiryDelay    = media.TargetDuration / 2
	slowSpeedShare = 0.4
	// staleAge is the idle time after which a worker is measured again, and a channel's cost is forgotten.
	staleAge = 3 * media.TargetDuration
)

// Scheduler holds the jobs and workers of one server. It is not safe for concurrent use.
type Scheduler struct {
	heartbeatInterval, leaseDuration time.Duration
	tuning                           Tuning
	onSlotTime                       func(worker WorkerID, seconds float64, isUsed bool)

	now               time.Duration
	leaseClock        time.Duration // Advances with now, except while the server is stalled.
	nextExplorationAt time.Duration
	nextSweepAt       time.Duration
	nextPlanAt        time.Duration
	congestedUntil    time.Duration
	nextDecayAt       time.Duration

	workersByID map[WorkerID]*worker
	workers     []*worker // Gives scans a deterministic order.
	pools       map[string]*pool
	losses      lossMeter
	available   speedIndex
	busy        availabilityHeap

	segments     map[job.SegmentID]*segment
	openJobCount int
	expiries     []*segment // In order of arrival.
	queue        segmentQueue
	// inherited holds the attempts that workers brought from another server.
	inherited map[job.SegmentID][]*attempt

	feeds           map[job.SegmentID]*feed
	feedList        []*feed // In order of arrival.
	feedQueue       []*feed // Has all with a pending job.
	streams         map[job.StreamID]*stream
	lastStreamID    job.StreamID
	streamCursor    int // In workers.
	streamUsage     streamUsage
	hasOldWorkers   bool // As in StreamSupply.
	spareCapacities capacityIndex
	// starvedTier is the first tier of the waiting jobs that preempt streams, or noTier.
	starvedTier    tier
	hasSurplus     bool          // As of the last reviewSurplus.
	contendedUntil time.Duration // See isContended.
	streamSteps    int           // As in CountSteps.

	model      costModel
	transfers  []transfer
	needsMatch bool
	// isLowestOverloaded is set while the waiting jobs of the lowest rendition alone need most of the supply.
	isLowestOverloaded bool
	// hasIdleSlots is set if more than a quarter of the capacity was free at the last sweep.
	hasIdleSlots bool
	slotCount    int // At the last sweep.

	reportedSegments []*segment // With an input error and open jobs.

	// slowSpeed is slowSpeedShare of the speed at which the average unit of work runs.
	slowSpeed       float64
	hasMeasuredPool bool // Among the workers of the last sweep.

	completions       completionHistory
	oversizedSegments []*segment // Whose lowest rendition is undecided.
	suspendedChannels []*contentCost

	// sizingCount counts the calls of sizeSlice, which take most of the time of a match.
	sizingCount int
	stepCount   int // Of everything else; see steps.go.

	abandonedWork float64
	missedWork    float64
	counters      Counters
	actions       []Action
	takenActions  []Action

	// Scratch space.
	slotEnds        []time.Duration
	slacks          []float64
	optionBuffer    []option
	sliceBuffer     []media.Slice
	candidateBuffer []*worker
	feedBuffer      []*feed
	victimBuffer    []*stream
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
		onSlotTime:        options.OnSlotTime,
		workersByID:       map[WorkerID]*worker{},
		pools:             map[string]*pool{},
		segments:          map[job.SegmentID]*segment{},
		inherited:         map[job.SegmentID][]*attempt{},
		feeds:             map[job.SegmentID]*feed{},
		streams:           map[job.StreamID]*stream{},
		starvedTier:       noTier,
		model:             newCostModel(*options.Costs),
	}, nil
}

// Tick advances time. The caller calls it every TickInterval.
func (s *Scheduler) Tick(now time.Duration) {
	s.advanceClock(now)
	if s.now < s.nextSweepAt {
		return
	}
	s.nextSweepAt = s.now + sweepInterval
	s.expireSegments()
	s.reportedSegments = slices.DeleteFunc(s.reportedSegments, func(g *segment) bool { return g.open == 0 })
	if s.now >= s.nextDecayAt {
		s.nextDecayAt = s.now + media.TargetDuration
		s.model.forgetPast(s.now)
		s.completions.startPeriod()
	}
	s.reviewWorkers()
	s.losses.recordSweep()
	s.reviewCongestion()
	s.reviewSuspensions()
	s.reviewStreamLoads()
	s.reviewFeeds()
	s.reviewSurplus()
	s.preemptStreamsForJobs()
	s.matchFeeds()
	s.abandonOverdueJobs()
	if s.now >= s.nextPlanAt {
		s.nextPlanAt = s.now + time.Duration(len(s.queue))*replanDelay
		s.planQueue()
		s.matchJobs()
	}
	s.preemptForLowestRendition()
	s.exploreIdleWorker()
}

// reviewWorkers applies the passage of time to all workers, and summarizes them.
func (s *Scheduler) reviewWorkers() {
	var freeCapacity, capacity, squaredSpeeds float64
	slotCount, hasMeasuredPool := 0, false
	// A review may remove the worker, which moves the last one to its index.
	for index := len(s.workers) - 1; index >= 0; index-- {
		w := s.workers[index]
		if speed := s.getSpeed(w); w.liveness != expired {
			hasMeasuredPool = hasMeasuredPool || w.pool.isMeasured()
			slotCount, capacity, squaredSpeeds = slotCount+w.slots, capacity+speed*float64(w.slots), squaredSpeeds+speed*speed*float64(w.slots)
			if w.indexElement != nil {
				if s.isVerySlow(w) && w.freeSlotCount > 0 && s.now-max(w.lastAssignedAt, w.meter.endedAt) > s.leaseDuration && s.hasBacklog() {
					w.underusedUntil = s.now + staleAge
				}
				freeCapacity += speed * min(float64(max(0, w.freeSlotCount)), float64(w.getUsableSlots())-s.countBlockedSlots(w))
			}
		}
		if w.indexElement != nil && w.isSlow != (s.getSpeed(w) < s.slowSpeed) {
			s.indexWorker(w)
		}
		s.reviewWorker(w)
	}
	s.hasMeasuredPool = hasMeasuredPool
	s.hasIdleSlots, s.slotCount, s.slowSpeed = 4*freeCapacity > capacity, slotCount, slowSpeedShare*squaredSpeeds/max(capacity, 1)
}

// TakeActions matches waiting jobs with available workers, and returns the actions that have
// accumulated, in the order in which to perform them. The slice is valid until the next call.
func (s *Scheduler) TakeActions(now time.Duration) []Action {
	s.advanceClock(now)
	for len(s.busy) > 0 && s.busy[0].availableAt <= s.now {
		s.updateWorker(s.busy[0])
	}
	if s.matchFeeds(); s.needsMatch {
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
