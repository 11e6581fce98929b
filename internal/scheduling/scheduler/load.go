package scheduler

import (
	"maps"
	"math"
	"slices"
	"time"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/cluster"
)

// slotSpeedTolerance is how far Load.SlotSpeed may exceed the mean of the slots.
const slotSpeedTolerance = 1.1

// Load is what shedding needs to know about one server's scheduler.
type Load struct {
	// Capacity is the work per second of the usable workers, as proven by accepted results.
	Capacity float64 `json:"capacity"`
	// UnprovenCapacity is a guess for the usable workers that have no accepted result yet.
	UnprovenCapacity float64 `json:"unproven_capacity"`
	Losses           Losses  `json:"losses,omitzero"`
	// Outgoing is the capacity on its way to other servers. It is not part of Capacity.
	Outgoing map[cluster.ServerID]float64 `json:"outgoing,omitempty"`
	// Unreachable has, for each other server, the slots of the usable workers that have failed to move to it.
	Unreachable map[cluster.ServerID]int `json:"unreachable,omitempty"`
	// Backlog is the work of the jobs that wait for a worker.
	Backlog float64 `json:"backlog"`
	// AbandonedWork is the total work for which no worker had room before its deadline. It only grows.
	AbandonedWork float64 `json:"abandoned_work"`
	// MissedWork is the total work of the jobs that reached their deadline.
	MissedWork float64 `json:"missed_work"`
	Costs      Costs   `json:"cost_model"`
	// SuspendedChannels are too heavy for the pool. They get no attempts, so they are no demand.
	SuspendedChannels []channel.ID `json:"suspended_channels,omitempty"`
	// SlotSpeed is the work per second of a typical slot.
	SlotSpeed float64 `json:"slot_speed"`
	// Efficiency is the useful share of the work that slots do. It is 0 until a worker has been measured.
	Efficiency float64 `json:"efficiency,omitempty"`
	// Pools has the measured pools that have usable workers.
	Pools   map[string]PoolEstimate `json:"pools,omitempty"`
	Streams StreamSupply            `json:"streams,omitzero"`

	WorkerCount     int `json:"worker_count"`
	BusyWorkerCount int `json:"busy_worker_count"`
	SlotCount       int `json:"slot_count"`
	BusySlotCount   int `json:"busy_slot_count"`
	QueuedJobCount  int `json:"queued_job_count"`
	OpenJobCount    int `json:"open_job_count"`
	// UsableSlotCount is the part of SlotCount, a sum of claims, that the workers have earned.
	UsableSlotCount int `json:"usable_slot_count"`
}

// PoolStatus sums the usable workers of one pool.
type PoolStatus struct {
	Name          string  `json:"name"`
	WorkerCount   int     `json:"worker_count"`
	SlotCount     int     `json:"slot_count"`
	BusySlotCount int     `json:"busy_slot_count"`
	Capacity      float64 `json:"capacity"`
}

// poolTotals adds the busy slots before rounding, of which streams take fractions.
type poolTotals struct {
	PoolStatus
	busySlots float64
}

// Counters are totals since the scheduler was created.
type Counters struct {
	AddedJobs       uint64
	AbandonedJobs   uint64 // No worker could finish them in time.
	DelegatedJobs   uint64
	RejectedInputs  uint64
	Assignments     uint64 // Retries and hedges included.
	Slices          uint64 // Assignments of a part of a segment.
	Retries         uint64
	Hedges          uint64
	ExpiredLeases   uint64
	FailedAttempts  uint64
	AbortedAttempts uint64 // Predicted to miss their deadline.
	Preemptions     uint64
	AdoptedAttempts uint64
	ReleasedWorkers uint64
	Contradictions  uint64 // Attempts that took far longer than their worker had claimed.
}

// GetCounters returns the totals.
func (s *Scheduler) GetCounters() Counters { return s.counters }

// GetLoad returns the current load. It scans all workers, so it is meant for periodic reports.
func (s *Scheduler) GetLoad(now time.Duration) Load {
	s.advanceClock(now)
	load := Load{
		Outgoing: map[cluster.ServerID]float64{}, AbandonedWork: s.abandonedWork, MissedWork: s.missedWork, Costs: s.model.costs, SlotSpeed: s.model.typicalSpeed,
		Pools: map[string]PoolEstimate{}, Losses: s.losses.getLosses(), OpenJobCount: s.openJobCount, Unreachable: map[cluster.ServerID]int{},
	}
	var total poolTotals
	var leavingCapacity, measuredSpeeds, measuredSlotCount float64
	efficiency := s.getEfficiency()
	if s.model.speedSampleCount > 0 {
		load.Efficiency = efficiency
	}
	for _, w := range s.workers {
		switch {
		case w.destination != 0:
			load.Outgoing[w.destination] += s.estimateCapacity(w)
		case w.isLeaving:
			leavingCapacity += w.getBusyCapacity() * efficiency
		case w.isUsable(s.now):
			total.addWorker(s, w, efficiency)
			if speed := w.getSlotSpeed(); speed > 0 {
				measuredSpeeds, measuredSlotCount = measuredSpeeds+speed*float64(w.getUsableSlots()), measuredSlotCount+float64(w.getUsableSlots())
			}
			if w.pool.isMeasured() {
				load.Pools[w.pool.name] = w.pool.PoolEstimate
			}
			if server := w.getUnreachable(s.now); server != 0 {
				load.Unreachable[server] += w.slots
			}
			if s.isVerySlow(w) { // Its idle slots are no sign of spare capacity.
				load.UsableSlotCount += min(w.countOccupiedSlots(), w.getUsableSlots())
			} else {
				load.UsableSlotCount += w.getUsableSlots()
			}
			load.BusyWorkerCount += min(len(w.attempts)+len(w.streams), 1)
			if w.meter.slotSeconds == 0 && !w.isOnTrial && !s.isUntried(w) && s.now >= w.underusedUntil {
				load.UnprovenCapacity += s.estimatePoolSpeed(w.pool, 0) * efficiency * float64(w.getUsableSlots())
			}
		}
	}
	// The typical speed follows the deliveries. It would shorten the deadlines once slow workers get no jobs, and keep them idle.
	if measuredSlotCount > 0 {
		load.SlotSpeed = min(load.SlotSpeed, slotSpeedTolerance*measuredSpeeds/measuredSlotCount)
	}
	load.Capacity, load.WorkerCount, load.SlotCount, load.BusySlotCount = total.Capacity, total.WorkerCount, total.SlotCount, total.BusySlotCount
	load.Capacity += min(leavingCapacity, maxLeavingShare*total.Capacity)
	s.transfers = slices.DeleteFunc(s.transfers, func(t transfer) bool { return t.endsAt <= s.now })
	for _, t := range s.transfers {
		load.Outgoing[t.destination] += t.capacity
	}
	for _, c := range s.suspendedChannels {
		if g := c.latestSegment; g.isSuspended() {
			load.SuspendedChannels = append(load.SuspendedChannels, g.Channel)
		}
	}
	s.addFeedLoad(&load)
	for _, g := range s.queue {
		if g.isHandedOver {
			continue
		}
		load.QueuedJobCount += g.pending.Count()
		for rendition := range g.pending.All() {
			if !s.isHopeless(g, rendition) {
				load.Backlog += s.estimateMissingWork(g, rendition)
			}
		}
	}
	return load
}

// GetPools returns the pools that have usable workers, sorted by name.
func (s *Scheduler) GetPools() []PoolStatus {
	byName, efficiency := map[string]*poolTotals{}, s.getEfficiency()
	for _, w := range s.workers {
		if w.isUsable(s.now) {
			if byName[w.pool.name] == nil {
				byName[w.pool.name] = &poolTotals{PoolStatus: PoolStatus{Name: w.pool.name}}
			}
			byName[w.pool.name].addWorker(s, w, efficiency)
		}
	}
	pools := make([]PoolStatus, 0, len(byName))
	for _, name := range slices.Sorted(maps.Keys(byName)) {
		pools = append(pools, byName[name].PoolStatus)
	}
	return pools
}

func (p *poolTotals) addWorker(s *Scheduler, w *worker, efficiency float64) {
	p.WorkerCount++
	p.SlotCount += w.slots
	if w.liveness == responsive { // After a mass loss, this moves the cut line before the leases expire.
		capacity := w.getCapacity()
		if s.now < w.underusedUntil {
			capacity = w.getBusyCapacity()
		}
		p.Capacity += capacity * efficiency
	}
	for _, a := range w.attempts {
		if a.phase == encoding {
			p.busySlots += float64(a.threads) * a.share
		}
	}
	p.busySlots += s.countBlockedSlots(w)
	p.BusySlotCount = int(math.Round(p.busySlots))
}
