package shedding

import (
	"math"
	"time"

	"github.com/pocket-arena/sparecast/internal/media"
)

const (
	// minBacklog is the queued work, in time at full capacity, below which nothing more is shed.
	// While no job waits, a low capacity figure means that workers are not measured yet.
	minBacklog = 2 * ReportInterval / 5
	// deadband is the relative difference between admitted work and budget that moves the line.
	deadband         = 0.006
	unstableDeadband = 0.035
	// maxDrainShare is the largest part of the capacity that is set aside for a backlog.
	maxDrainShare = 0.25
	// noisyDrainFactor prolongs DrainTime in a noisy pool, whose backlog mostly ends with the dip that caused it.
	noisyDrainFactor = 3
	// Soon after a shed, a gain below smallGainFactor, and one step of the line, is used only once it has lasted for settlingTime.
	smallGainFactor = 1.05
	// settlingTime is how long the jobs that were admitted before a change can remain open.
	settlingTime = 2 * media.TargetDuration
)

// budgetRange is the work per second to admit. The line stays while the admitted work is in range.
type budgetRange struct {
	restoreBelow, target, shedAbove float64
	// restoreDelay is how long the admitted work must have been below the range.
	restoreDelay time.Duration
}

// budgetState turns measured capacity into a budget. It holds no reserve unless the pool is noisy or shrinks (trend.go): a short queue
// keeps every core busy, and a loss is answered by shedding. Two feedback terms correct the measurement. Idle
// slots raise the budget (occupancy.go), and a standing queue lowers it.
type budgetState struct {
	tuning            Tuning
	noise             noiseFilter
	stability         stabilityFilter
	occupancy         occupancyMeter
	rise              riseMeter
	backlogs, targets history
}

func newBudgetState(tuning Tuning) budgetState {
	return budgetState{
		tuning: tuning, noise: noiseFilter{speeds: history{retention: speedWindow}}, stability: newStabilityFilter(tuning), occupancy: newOccupancyMeter(),
		rise: newRiseMeter(), backlogs: history{retention: max(tuning.RestoreHold, media.TargetDuration)}, targets: history{retention: settlingTime},
	}
}

func (t *totals) hasBacklog() bool {
	return t.backlog > t.capacity*minBacklog.Seconds() || t.abandonedWork > 0
}

// computeBudget takes the time since the line last shed more.
func (b *budgetState) computeBudget(now, sinceShed time.Duration, total totals, isLineActive bool) budgetRange {
	// Channels with aligned phases fill the queue once per segment. Only the part that outlasts
	// a segment duration, or a swing of unstable capacity, is overload.
	var budget budgetRange
	backlogWindow, tolerance := media.TargetDuration, deadband
	if b.stability.isUnstable(now) {
		backlogWindow, tolerance = max(backlogWindow, b.tuning.RestoreHold/2), unstableDeadband
	}
	if b.noise.isNoisy(now) {
		tolerance, budget.restoreDelay = 2*unstableDeadband, settlingTime // The line would otherwise also follow each broadcast that restarts.
	}
	b.backlogs.addSample(now, total.backlog)
	drainTime, drainShare := b.tuning.DrainTime, maxDrainShare
	if !b.rise.isFalling(now, total.capacity+total.unprovenCapacity) {
		total.lossRate = 0
	}
	if total.isShrinking() {
		backlogWindow, drainTime, drainShare = 0, min(drainTime, fallDrainTime), maxFallDrainShare
	}
	// New workers count at once: while much is shed, there are too few jobs to measure them.
	if !total.hasOverdueReport {
		total.capacity, total.unprovenCapacity = total.capacity+total.unprovenCapacity, 0
	}
	gain := b.rise.forecastGain(now, total.capacity)
	excess := b.backlogs.findMinimum(now-backlogWindow) - total.capacity*b.tuning.TargetBacklog.Seconds()
	switch smoothed := b.noise.smoothCapacity(now, total); {
	case b.noise.isNoisy(now):
		b.stability.markUnstable(now)
		total.capacity = max(total.capacity, smoothed/noiseFactor) // The deepest dip is one slow encode, and would hold the line down.
	case excess <= 0 || smoothed < total.capacity: // A fall that has left a standing queue is no noise.
		total.capacity = smoothed
	}
	b.occupancy.addSample(now, total)
	capacity := b.stability.estimateLastingCapacity(now, total, isLineActive, b.noise.isNoisy(now))
	correction := b.occupancy.correction
	if b.noise.isNoisy(now) { // The correction is learned only from steady capacity, so it is outdated.
		correction, drainTime = min(correction, 1), noisyDrainFactor*drainTime
	}
	target := b.tuning.Utilization * max(capacity*correction, b.occupancy.estimateFromIdleWorkers(now))
	if b.stability.followsGains(now) {
		target += gain
	}
	target *= total.forecastSurvival()
	if b.noise.isNoisy(now) {
		target *= 1 - unstableDeadband
	}
	if excess > 0 && drainTime > 0 {
		target -= min(excess/drainTime.Seconds(), drainShare*target)
	}

	// The line moves in steps of one channel's rendition, which is much of a small pool. It rounds to the
	// nearest step if the queue can absorb the excess for long. Once that has ended, it rounds down for a while.
	rounding := min(total.largestStep/2, b.tuning.Rounding*target)
	if budget.shedAbove = math.Inf(1); total.hasBacklog() && gain == 0 || total.isShrinking() {
		budget.shedAbove = (target + total.unprovenCapacity + rounding) * (1 + tolerance)
	}
	if budget.target = target; total.admitted > budget.shedAbove {
		budget.target += total.unprovenCapacity
	} else if sinceShed > b.tuning.RestoreHold/2 {
		budget.target += rounding
	}
	b.targets.addSample(now, budget.target)
	if sinceShed < 2*b.tuning.RestoreHold && total.admitted <= budget.shedAbove && budget.target > total.admitted && budget.target < total.admitted*smallGainFactor+total.largestStep {
		budget.target = max(total.admitted, b.targets.findMinimum(0))
	}
	budget.restoreBelow = budget.target * (1 - max(deadband, tolerance/2))
	return budget
}
