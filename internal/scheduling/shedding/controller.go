package shedding

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/pocket-arena/sparecast/internal/cluster"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
)

const (
	// serverTimeout is the time without a report after which a server counts as failed.
	serverTimeout = 4 * ReportInterval
	// startupHold is how long a new controller collects reports before it changes the line or a scheduler, or moves a worker.
	startupHold = 2 * ReportInterval
	// failoverHold is how long the line stays while a failed or draining server's workers and shards move.
	failoverHold = timing.Failover + serverTimeout
	// minHeldCapacityShare is the part of their capacity that the other servers keep unless workers are really lost.
	minHeldCapacityShare = 0.8
	// A shed that removes much work within reversalWindow of a restore postpones the next restore by reversalHold.
	// Whatever makes the measurements noisy, a channel then keeps its renditions for several segments.
	reversalWindow = media.TargetDuration / 2
	reversalHold   = settlingTime
	// A restore moves to another rendition no sooner than crossingHold after a shed. The channels then agree on the
	// shed order in between, also while a new cluster's capacity is being learned.
	crossingHold = 4 * ReportInterval
)

// Options configures a Controller. A zero field selects its default.
type Options struct {
	Tuning *Tuning
	// IsSaturated is Directive.IsSaturated of the predecessor, whose limit then stays.
	IsSaturated bool
	// Bottleneck is Status.Bottleneck of the predecessor.
	Bottleneck Bottleneck
}

// Tuning holds the policy parameters. The simulator varies them to measure each mechanism;
// journal/shedding.md has the results.
type Tuning struct {
	// Utilization is the share of the capacity that is admitted while jobs do not queue up, in (0, 1].
	Utilization float64 `yaml:"utilization"`
	// Rounding is the share of the capacity by which the line may round up to a whole channel, in [0, 1].
	Rounding float64 `yaml:"rounding"`
	// RestoreHold is how long one swing keeps capacity unstable. With 0, every gain is used at once.
	RestoreHold time.Duration `yaml:"restore_hold"`
	// FastRestoreHold applies instead while capacity has not proven unstable.
	FastRestoreHold time.Duration `yaml:"fast_restore_hold"`
	// SwingBacklog is the queued work, in time at the admitted rate, that each dip of unstable capacity may cause.
	SwingBacklog time.Duration `yaml:"swing_backlog"`
	// TargetBacklog is the queued work, in time at full capacity, above which less is admitted.
	TargetBacklog time.Duration `yaml:"target_backlog"`
	// DrainTime is the time in which an excess backlog is worked off. 0 ignores the backlog.
	DrainTime time.Duration `yaml:"drain_time"`
	// Rebalancing moves workers between servers in proportion to their admitted demand.
	Rebalancing bool `yaml:"rebalancing"`
	// Delegation gives all workers and jobs to one server while the pool is too small to divide.
	Delegation bool `yaml:"delegation"`
}

// NewDefaultTuning returns the parameters that the product uses.
func NewDefaultTuning() Tuning {
	return Tuning{
		Utilization:     1,
		Rounding:        0.03,
		RestoreHold:     5 * media.TargetDuration,
		FastRestoreHold: ReportInterval,
		SwingBacklog:    550 * time.Millisecond,
		TargetBacklog:   media.TargetDuration / 10,
		DrainTime:       3 * media.TargetDuration / 2,
		Rebalancing:     true,
		Delegation:      true,
	}
}

type serverState struct {
	Report
	reportedAt time.Duration
	// saturatedSince is the time of the first report with a Bottleneck. A later one continues its saturation until saturationEndsAt.
	saturatedSince, saturationEndsAt time.Duration
	// incoming is the capacity that other servers have released to this one.
	incoming float64
	// abandonedWork and missedWork have accumulated since the last decision.
	abandonedWork, missedWork float64
	moves                     []Move // To be sent with the next directive.
	// nextFirstMoveAt is when the worker that planFirstMove sent to this server should have arrived.
	nextFirstMoveAt time.Duration
	// excludedSlotCount is the most slots that could not reach this server while it was the sole scheduler, last at excludedAt.
	excludedSlotCount int
	excludedAt        time.Duration
	// lineBeforeLoss is the line of the latest report in which the server's capacity did not fall.
	lineBeforeLoss     Line
	capacityBeforeLoss float64 // Of the same report.
	// scheduler is the other server that schedules this one's jobs in a divided pool, or nil.
	scheduler *serverState
	// assignedWork is the admitted work of the servers without workers whose scheduler this one is.
	assignedWork float64
	// demandShares has the server's part of the cluster's demand over growthWindow.
	demandShares history
}

// Controller computes the cluster's cut line and worker moves. All its state is soft.
// It is not safe for concurrent use.
type Controller struct {
	tuning     Tuning
	servers    []*serverState // Sorted by ID.
	line       Line
	budget     budgetState
	saturation saturationLimit
	projection projection
	slow       slowState
	// soleScheduler has all workers of a small pool, and schedules the jobs of all servers. It is 0 in a divided pool.
	soleScheduler cluster.ServerID

	hasDecided                         bool
	startupEndsAt                      time.Duration
	selectionHoldUntil, nextHandoverAt time.Duration
	holdUntil, nextSilenceHoldAt       time.Duration
	silenceHoldUntil                   time.Duration // Applies while the capacity is at least minHeldCapacity.
	minHeldCapacity                    float64
	decidedAt                          time.Duration
	nextRebalanceAt                    time.Duration
	shedAt, restoredAt, nextRestoreAt  time.Duration
	budgetUsedAt                       time.Duration // The last decision without room for a restore.
	restoredSupply                     float64       // At restoredAt.
	previousSupply                     float64
}

// NewController returns a controller that continues from the lines that the servers report.
func NewController(options Options) (*Controller, error) {
	t := *cmp.Or(options.Tuning, new(NewDefaultTuning()))
	if !(t.Utilization > 0 && t.Utilization <= 1) {
		return nil, fmt.Errorf("utilization %v must be in (0, 1]", t.Utilization)
	}
	if !(t.Rounding >= 0 && t.Rounding <= 1) {
		return nil, fmt.Errorf("rounding %v is outside [0, 1]", t.Rounding)
	}
	if min(t.RestoreHold, t.FastRestoreHold, t.SwingBacklog, t.TargetBacklog, t.DrainTime) < 0 {
		return nil, fmt.Errorf("shedding tuning %+v has a negative duration", t)
	}
	return &Controller{tuning: t, budget: newBudgetState(t), slow: newSlowState(), saturation: saturationLimit{isInherited: options.IsSaturated, bottleneck: options.Bottleneck}}, nil
}

// HandleReport records a server's report and returns its directive. It decides at most twice per
// ReportInterval, so its cost grows linearly with the number of servers.
func (c *Controller) HandleReport(now time.Duration, report Report) Directive {
	if len(c.servers) == 0 {
		c.startupEndsAt, c.holdUntil, c.decidedAt = now+startupHold, now+startupHold, now
	}
	server := c.recordReport(now, report)
	// A predecessor that was cut off returns as draining, with the line that it drew without any worker.
	if !c.hasDecided && !report.Draining && report.Line.isBeyond(c.line) {
		c.line = report.Line
	}
	if !c.hasDecided && !report.Draining && !c.slow.line.IsActive {
		c.slow.line = report.SlowLine
	}
	if now-c.decidedAt >= ReportInterval/2 {
		c.decide(now)
	}
	if now < c.startupEndsAt {
		if report.Scheduler.IsSole {
			c.soleScheduler = cmp.Or(c.soleScheduler, report.Scheduler.Server)
		}
		return Directive{Line: c.line, SlowLine: c.slow.line, Scheduler: report.Scheduler, IsSaturated: c.saturation.isClusterSaturated()}
	}
	if c.soleScheduler != 0 && server.Load.WorkerCount > 0 {
		c.selectSoleScheduler(now) // This report may show that the pool has grown.
	}
	directive := Directive{Line: c.line, SlowLine: c.slow.line, Moves: server.moves, IsSaturated: c.saturation.isClusterSaturated()}
	server.moves = nil
	c.describeAssignment(&directive, server)
	if report.Load.Efficiency == 0 {
		directive.Prior = slices.MaxFunc(c.servers, func(a, b *serverState) int { return cmp.Compare(a.Load.Capacity, b.Load.Capacity) }).Load.GetPrior()
	}
	return directive
}

func (c *Controller) recordReport(now time.Duration, report Report) *serverState {
	index, found := c.findServer(report.Server)
	if !found {
		c.servers = slices.Insert(c.servers, index, &serverState{Report: report, saturatedSince: now, demandShares: history{retention: growthWindow}})
	}
	server := c.servers[index]
	// A draining server releases all workers at once, and they count again only after their first results.
	if report.Draining && (!found || !server.Draining) && report.ChannelCount+report.Load.WorkerCount > 0 {
		c.holdUntil = now + failoverHold
	}
	if report.Load.Capacity >= server.Load.Capacity {
		server.lineBeforeLoss, server.capacityBeforeLoss = report.Line, report.Load.Capacity
	} else if report.Load.Capacity+report.Load.UnprovenCapacity == 0 && report.Load.WorkerCount > 0 {
		c.holdLineForSilentWorkers(now, server)
	}
	server.recordSaturation(now, report.Bottleneck)
	server.abandonedWork += max(0, report.Load.AbandonedWork-server.Load.AbandonedWork)
	server.missedWork += max(0, report.Load.MissedWork-server.Load.MissedWork)
	server.Report, server.reportedAt = report, now
	return server
}

// holdLineForSilentWorkers treats a server whose workers have all missed a heartbeat as failed, because they reconnect
// to other servers. Their heartbeats have different phases, so it undoes what was shed for the first of them.
// It acts once per timing.Session, so that a single worker with irregular heartbeats cannot prevent shedding.
// In a divided pool the hold lasts only while the other servers keep their capacity, unlike in a mass loss.
func (c *Controller) holdLineForSilentWorkers(now time.Duration, silent *serverState) {
	var otherCapacity, minCapacity float64
	for _, other := range c.servers {
		if other != silent && c.soleScheduler == 0 {
			otherCapacity, minCapacity = otherCapacity+other.Load.Capacity, minCapacity+minHeldCapacityShare*other.capacityBeforeLoss
		}
	}
	if now < c.nextSilenceHoldAt || silent.Server != c.soleScheduler && otherCapacity <= minCapacity {
		return
	}
	c.silenceHoldUntil, c.minHeldCapacity, c.nextSilenceHoldAt = now+failoverHold, minCapacity, now+timing.Session
	if c.line.isBeyond(silent.lineBeforeLoss) && !c.saturation.isActive {
		c.line = silent.lineBeforeLoss
	}
}

// HasServer reports whether the server has reported within serverTimeout.
func (c *Controller) HasServer(id cluster.ServerID) bool {
	_, found := c.findServer(id)
	return found
}

func (c *Controller) findServer(id cluster.ServerID) (index int, found bool) {
	return slices.BinarySearchFunc(c.servers, id, func(s *serverState, id cluster.ServerID) int { return cmp.Compare(s.Server, id) })
}

func (c *Controller) decide(now time.Duration) {
	elapsed := now - c.decidedAt
	c.decidedAt = now
	c.servers = slices.DeleteFunc(c.servers, func(s *serverState) bool {
		hasFailed := now-s.reportedAt > serverTimeout
		if hasFailed && s.ChannelCount+s.Load.WorkerCount > 0 {
			c.holdUntil = now + failoverHold
		}
		return hasFailed
	})
	total := c.sumReports()
	// Until every server has reported, a sole scheduler's workers look like a large pool. The schedulers and the
	// moves do not wait for failoverHold, because some server may have no worker.
	hasAllReports := now >= c.startupEndsAt
	if c.tuning.Delegation && hasAllReports {
		c.selectSoleScheduler(now)
	}
	if hasAllReports && !c.hasDecided && c.soleScheduler != 0 && total.workerCount == 0 { // The sole scheduler has failed together with the predecessor.
		c.holdUntil = max(c.holdUntil, c.startupEndsAt-startupHold+failoverHold)
	}
	if hasAllReports {
		c.assignSchedulers(total)
	}
	if c.saturation.isInherited && hasAllReports {
		c.saturation.inheritLimit(now, c.collectDemand(), total)
	}
	c.saturation.update(now, elapsed, c.servers, c.collectDemand, total)
	switch {
	case now >= c.holdUntil && (now >= c.silenceHoldUntil || total.capacity < c.minHeldCapacity):
		if !c.hasDecided && c.line.IsActive() {
			c.budget.stability.inheritLimit(now, total.admitted)
		}
		c.hasDecided, c.projection = true, projection{}
		budget := c.saturation.limitBudget(c.budget.computeBudget(now, now-c.shedAt, total, c.line.IsActive()))
		c.moveLine(now, total, budget)
		c.moveSlowLine(now, total, budget.target)
	case c.saturation.isActive: // Saturation also delays reports, and would prolong the hold for ever.
		c.moveLine(now, total, c.saturation.limitBudget(budgetRange{target: total.admitted, shedAbove: math.Inf(1)}))
	case hasAllReports && len(c.servers) > 0:
		c.moveLine(now, total, c.projection.computeBudget(c.servers, total))
	}
	if c.line.IsActive() || c.saturation.isActive {
		c.slow.suspend(now)
	}
	// While workers join or leave in bulk, reports of different ages show an imbalance that is not there.
	supply := total.capacity + total.unprovenCapacity
	if math.Abs(supply-c.previousSupply) > maxSupplyChange*supply {
		c.nextRebalanceAt = max(c.nextRebalanceAt, now+ReportInterval*3/2)
	}
	c.previousSupply = supply
	if c.tuning.Rebalancing && c.soleScheduler == 0 && hasAllReports {
		c.planMoves(now, total)
	}
}

func (c *Controller) collectDemand() *demandTable {
	var demand demandTable
	for _, server := range c.servers {
		demand.addReport(&server.Report)
	}
	return &demand
}

// moveLine moves the line if the admitted work has left the budget's range.
func (c *Controller) moveLine(now time.Duration, total totals, budget budgetRange) {
	mustShed := total.admitted > budget.shedAbove
	hasRoom := total.admitted < budget.restoreBelow || total.demand <= budget.target
	if !hasRoom {
		c.budgetUsedAt = now
	}
	mayRestore := hasRoom && c.line.IsActive() && total.isLineApplied && now >= max(c.nextRestoreAt, c.budgetUsedAt+budget.restoreDelay)
	if !mustShed && !mayRestore {
		return
	}
	line := c.collectDemand().findLine(budget.target)
	if line == c.line || line.isBeyond(c.line) != mustShed || !mustShed && line.PixelRate != c.line.PixelRate && now < c.shedAt+crossingHold {
		return
	}
	if c.line = line; !mustShed {
		c.restoredAt, c.restoredSupply = now, total.capacity+total.unprovenCapacity
	} else if c.shedAt = now; c.restoredAt > 0 && now-c.restoredAt < reversalWindow && min(total.admitted, c.restoredSupply) > (total.capacity+total.unprovenCapacity)*swingFactor {
		c.nextRestoreAt = now + reversalHold
	}
}
