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
	deadband = 0.006
	// instabilityDrop is the relative loss of capacity that counts as a reversal after a restore.
	instabilityDrop = 0.08
	// instabilityMemory is how long a reversal keeps the long hold in force.
	instabilityMemory = time.Minute
	minEfficiency     = 0.3
	// efficiencyRecovery is the gain in efficiency per second while jobs do not queue up.
	efficiencyRecovery = 0.004
)

// budgetRange is the work per second to admit. The line stays while the admitted work is in range.
type budgetRange struct {
	restoreBelow, target, shedAbove float64
}

// budgetState turns measured capacity into a budget. The main term is feed-forward. Two feedback
// terms correct it: a fast one drains the backlog that a loss leaves, and a slow one, efficiency,
// learns how much of the capacity is usable, since a worker may be too slow for the waiting jobs.
type budgetState struct {
	tuning     Tuning
	capacities history
	backlogs   history
	efficiency float64
	// unstableUntil is the end of the period in which RestoreHold applies.
	unstableUntil time.Duration
}

func newBudgetState(tuning Tuning) budgetState {
	return budgetState{
		tuning:     tuning,
		capacities: history{retention: max(tuning.RestoreHold, tuning.FastRestoreHold)},
		backlogs:   history{retention: media.TargetDuration},
		efficiency: 1,
	}
}

// inheritLimit makes a new controller as cautious as its predecessor may have been.
func (b *budgetState) inheritLimit(now time.Duration, total totals) {
	b.capacities.addSample(now, total.admitted/b.tuning.Utilization)
	b.unstableUntil = now + b.tuning.RestoreHold/2
}

func (b *budgetState) computeBudget(now, elapsed time.Duration, total totals, isShedding bool) budgetRange {
	hasBacklog := total.backlog > total.capacity*minBacklog.Seconds() || total.abandonedWork > 0
	if isShedding || hasBacklog {
		b.detectInstability(now, total)
		b.capacities.addSample(now, total.capacity)
	}
	b.backlogs.addSample(now, total.backlog)
	hold := b.tuning.FastRestoreHold
	if now < b.unstableUntil {
		hold = b.tuning.RestoreHold
	}
	capacity := min(total.capacity, b.capacities.findMinimum(now-hold))

	// Channels with aligned phases fill the queue once per segment. Only the part that outlasts
	// a segment duration is overload.
	excessBacklog := b.backlogs.findMinimum(now-media.TargetDuration) - total.capacity*b.tuning.TargetBacklog.Seconds()
	b.updateEfficiency(elapsed, total, excessBacklog)
	target := capacity * b.tuning.Utilization * b.efficiency
	if b.tuning.DrainTime > 0 && excessBacklog > 0 {
		target -= min(excessBacklog/b.tuning.DrainTime.Seconds(), target/4)
	}
	budget := budgetRange{restoreBelow: target * (1 - deadband), target: target, shedAbove: math.Inf(1)}
	if hasBacklog {
		budget.shedAbove = (target + total.unprovenCapacity) * (1 + deadband)
	}
	return budget
}

// detectInstability looks for capacity that rose and fell again within RestoreHold.
func (b *budgetState) detectInstability(now time.Duration, total totals) {
	lowest, rise := math.Inf(1), 0.0
	for _, sample := range b.capacities.samples {
		lowest = min(lowest, sample.value)
		if sample.value*(1-instabilityDrop) > total.capacity && lowest < total.demand {
			rise = max(rise, 1-lowest/sample.value)
		}
	}
	if rise > instabilityDrop {
		b.unstableUntil = now + instabilityMemory
	}
}

func (b *budgetState) updateEfficiency(elapsed time.Duration, total totals, excessBacklog float64) {
	if total.capacity == 0 || b.tuning.DrainTime == 0 {
		return
	}
	if total.abandonedWork > 0 && total.admitted <= total.capacity*b.efficiency {
		b.efficiency -= 0.25 * total.abandonedWork / total.capacity
	} else if excessBacklog < 0 {
		b.efficiency += efficiencyRecovery * elapsed.Seconds()
	}
	b.efficiency = min(max(b.efficiency, minEfficiency), 1)
}

// history holds the recent samples of one signal, oldest first.
type history struct {
	retention time.Duration
	samples   []sample
}

type sample struct {
	at    time.Duration
	value float64
}

func (h *history) addSample(now time.Duration, value float64) {
	for len(h.samples) > 0 && h.samples[0].at < now-h.retention {
		h.samples = h.samples[1:]
	}
	h.samples = append(h.samples, sample{now, value})
}

// findMinimum returns the smallest sample since the given instant, or +Inf if there is none.
func (h *history) findMinimum(since time.Duration) float64 {
	minimum := math.Inf(1)
	for _, sample := range h.samples {
		if sample.at >= since {
			minimum = min(minimum, sample.value)
		}
	}
	return minimum
}
