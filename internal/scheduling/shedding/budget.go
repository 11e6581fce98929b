package shedding

import (
	"math"
	"time"

	"github.com/pocket-arena/sparecast/internal/media"
)

const (
	// minBacklog is the queued work, in time at full capacity, below which nothing more is shed.
	// While no job waits, a low capacity figure means that workers are not measured yet.
	minBacklog = 100 * time.Millisecond
	// deadband is the relative difference between admitted work and budget that moves the line.
	deadband         = 0.006
	unstableDeadband = 0.035
	// overloadFactor is the ratio of admitted work to capacity that indicates a loss of workers.
	overloadFactor = 1.05
	// swingFactor is the ratio by which capacity must rise and then fall to count as unstable.
	swingFactor = 1.12
	// swingWorkerCount is added to that amplitude, because one moving worker is a large part of a small pool.
	swingWorkerCount = 4
	// noiseFactor replaces both while the number of workers is constant. Nothing averages out the
	// measurement noise of a few workers, or the other load on their hosts.
	noiseFactor = 1.05
	// instabilityMemory is how long one swing keeps capacity unstable.
	instabilityMemory = time.Minute
	// farBelowFactor is the possible gain that justifies a restore soon after a loss.
	farBelowFactor = 1.6
	// maxOvercommit bounds the capacity that is assumed beyond the recent minimum.
	maxOvercommit = 1.15
	// settlingTime is how long the jobs admitted during an overload can remain open.
	settlingTime = 2 * media.TargetDuration

	// minReserveSlotCount limits the reserve of a smaller pool, whose line already moves in steps of a whole channel.
	minReserveSlotCount = 9

	minEfficiency = 0.3
	// efficiencyGain is the loss of efficiency per second of capacity that was abandoned.
	efficiencyGain = 0.15
	// maxEfficiencyRate is the fastest change of efficiency per second, in both directions.
	maxEfficiencyRate = 0.02
	// efficiencyRampTime is the time without abandoned work after which efficiency recovers at that rate.
	efficiencyRampTime = 30 * time.Second
)

// budgetRange is the work per second to admit. The line stays while the admitted work is in range.
type budgetRange struct {
	restoreBelow, target, shedAbove float64
	// restoreDelay is how long the admitted work must have been below the range.
	restoreDelay time.Duration
}

// budgetState turns measured capacity into a budget. The main term is feed-forward. Two feedback
// terms correct it: a fast one drains the backlog that a loss leaves, and a slow one, efficiency,
// learns how much of the capacity is usable, since a worker may be too slow for the waiting jobs.
type budgetState struct {
	tuning Tuning
	// capacities is sampled only during a shortfall. At other times idle and unmeasured workers
	// make the capacity an underestimate.
	capacities        history
	backlogs, demands history
	efficiency        float64
	idleWorkers       idleWorkerMeter
	// RestoreHold applies until cautiousUntil, after a loss, and until unstableUntil, after a swing.
	cautiousUntil, unstableUntil time.Duration
	// swingPeak is the top of the latest swing. Capacity far above it is not part of the swings.
	swingPeak                 float64
	overloadedAt, abandonedAt time.Duration
	workerCount               float64
	workerCountSince          time.Duration
}

func newBudgetState(tuning Tuning) budgetState {
	retention := max(tuning.RestoreHold, tuning.FastRestoreHold, media.TargetDuration)
	return budgetState{
		tuning: tuning, efficiency: 1, idleWorkers: newIdleWorkerMeter(),
		capacities: history{retention: retention}, backlogs: history{retention: retention}, demands: history{retention: settlingTime},
	}
}

// inheritLimit makes a new controller as cautious as its predecessor may have been.
func (b *budgetState) inheritLimit(now time.Duration, total totals) {
	b.capacities.addSample(now, total.admitted/b.tuning.Utilization)
	b.cautiousUntil = now + b.tuning.RestoreHold/2
}

func (b *budgetState) computeBudget(now, elapsed time.Duration, total totals, isShedding bool) budgetRange {
	hasBacklog := total.backlog > total.capacity*minBacklog.Seconds() || total.abandonedWork > 0
	// While a cluster starts, the figures change because costs and speeds are being learned.
	b.demands.addSample(now, total.demand)
	isStarting := b.demands.findMinimum(now-settlingTime) < total.demand/4
	if isStarting {
		b.capacities.removeBefore(now - b.tuning.FastRestoreHold)
		b.overloadedAt = now
	} else if hasBacklog && total.admitted > (total.capacity+total.unprovenCapacity)*overloadFactor {
		b.overloadedAt, b.cautiousUntil = now, now+b.tuning.RestoreHold
	}
	if isStarting || total.workerCount != b.workerCount {
		b.workerCount, b.workerCountSince = total.workerCount, now
	}
	if isShedding || hasBacklog {
		b.capacities.addSample(now, total.capacity)
		b.detectSwing(now, total)
	}
	b.backlogs.addSample(now, total.backlog)
	capacity := b.estimateLastingCapacity(now, total)

	// Channels with aligned phases fill the queue once per segment. Only the part that outlasts
	// a segment duration, or a swing of unstable capacity, is overload.
	backlogWindow, tolerance := media.TargetDuration, deadband
	if now < b.unstableUntil {
		backlogWindow, tolerance = max(backlogWindow, b.tuning.RestoreHold/2), unstableDeadband
	}
	excessBacklog := b.backlogs.findMinimum(now-backlogWindow) - total.capacity*b.tuning.TargetBacklog.Seconds()
	b.updateEfficiency(now, elapsed, total, excessBacklog)
	// The relative fluctuation of a server's queue shrinks with the square root of its slot count.
	utilization := b.tuning.Utilization * (1 - b.tuning.SafetyFactor/math.Sqrt(max(minReserveSlotCount, total.slotsPerServer)))
	target := utilization * max(capacity*b.efficiency, b.idleWorkers.estimateCapacity(now, total))
	if b.tuning.DrainTime > 0 && excessBacklog > 0 {
		target -= min(excessBacklog/b.tuning.DrainTime.Seconds(), target/4)
	}
	budget := budgetRange{restoreBelow: target * (1 - tolerance), target: target, shedAbove: math.Inf(1)}
	if now < b.unstableUntil && now-b.workerCountSince > settlingTime {
		// In a small, noisy pool, the line would otherwise also follow each broadcast that restarts.
		budget.restoreDelay = settlingTime
	}
	if hasBacklog {
		budget.shedAbove = (target + total.unprovenCapacity) * (1 + tolerance)
	}
	return budget
}

// detectSwing marks the capacity as unstable if it has risen, and fallen again to below the demand.
func (b *budgetState) detectSwing(now time.Duration, total totals) {
	hasSwing := b.capacities.hasSwing(0, total.capacity, swingFactor+swingWorkerCount/max(1, total.workerCount)) ||
		b.capacities.hasSwing(b.workerCountSince, total.capacity, noiseFactor)
	if !hasSwing || total.capacity+total.unprovenCapacity >= total.demand {
		return
	}
	if now >= b.unstableUntil {
		// A much lower sample is from an earlier shortfall, and would become the minimum of these swings.
		b.capacities.removeBelow(total.capacity / swingFactor)
	}
	b.unstableUntil, b.swingPeak = now+instabilityMemory, b.capacities.findMaximum()
}

// estimateLastingCapacity follows a loss at once, and a gain after a hold.
func (b *budgetState) estimateLastingCapacity(now time.Duration, total totals) float64 {
	since := now - b.tuning.RestoreHold
	lowest := min(total.capacity, b.capacities.findMinimum(since))
	switch {
	case now < b.unstableUntil && total.capacity < b.swingPeak*farBelowFactor:
		// A minimum far below the mean was a brief outage, such as the move of all workers to a delegate.
		mean := b.capacities.computeMean(since)
		lowest = max(lowest, min(total.capacity, mean)/farBelowFactor)
		// The queue absorbs the excess over the minimum during a dip, and drains during the next peak.
		return min(lowest+b.tuning.Overcommit*max(0, mean-lowest), lowest*maxOvercommit)
	case now < b.cautiousUntil && min(total.capacity, total.demand) < lowest*farBelowFactor:
		return lowest
	default:
		// After a large gain, a small dip must not bring the earlier minimum back.
		b.cautiousUntil, b.unstableUntil = 0, 0
		return min(total.capacity, b.capacities.findMinimum(now-b.tuning.FastRestoreHold))
	}
}

func (b *budgetState) updateEfficiency(now, elapsed time.Duration, total totals, excessBacklog float64) {
	step := maxEfficiencyRate * elapsed.Seconds()
	switch {
	case total.capacity == 0 || b.tuning.DrainTime == 0:
	case total.abandonedWork > 0 && now-b.overloadedAt > settlingTime:
		b.abandonedAt = now
		b.efficiency = max(minEfficiency, b.efficiency-min(step, efficiencyGain*total.abandonedWork/total.capacity))
	case excessBacklog < 0 && now > b.abandonedAt+media.TargetDuration:
		b.efficiency = min(1, b.efficiency+step*min(1, float64(now-b.abandonedAt)/float64(efficiencyRampTime)))
	}
}
