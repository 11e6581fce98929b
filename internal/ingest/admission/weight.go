package admission

import (
	"time"

	"github.com/pocket-arena/sparecast/internal/cluster"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
)

const (
	// decreaseInterval lets shards and workers leave before the next decrease.
	decreaseInterval = 3 * timing.Failure
	// bottleneckFactor multiplies the weight of a server that is a bottleneck.
	bottleneckFactor = 0.6
	// memoryDuration is how long a server must carry a full share before its next overload counts as a first one.
	memoryDuration = timing.Housekeeping
)

// weightIncreases holds the pace at which the weight rises, by the number of relapses.
var weightIncreases = [...]struct {
	interval time.Duration
	step     cluster.Derating
}{{media.TargetDuration, 10}, {4 * media.TargetDuration, 5}, {16 * media.TargetDuration, 5}}

// Condition is what a server knows about its ability to carry its present share.
type Condition int

// The conditions, from the best.
const (
	// ConditionHealthy lets the weight rise: the server is under no more pressure than the others.
	ConditionHealthy Condition = iota
	// ConditionUnknown holds the weight: a fault of the whole cluster hides the server's own condition.
	ConditionUnknown
	// ConditionBottleneck lowers the weight: the server is under pressure, and the others have room.
	ConditionBottleneck
	// ConditionSlow means that the server has lost its work. How much it can carry is unknown, so it starts from the minimum.
	ConditionSlow
)

// WeightController finds the share of the work that a server can carry, like TCP's congestion window: the weight
// falls by a factor and rises in steps, which are slower after each relapse. It is not safe for concurrent use.
type WeightController struct {
	derating cluster.Derating
	// overloadDerating is the derating at which the latest overload began.
	overloadDerating cluster.Derating
	// relapseCount counts the overloads that followed an increase, until the weight has clearly passed that of the latest.
	relapseCount int
	// slowCount counts the times that the server became slow. Its clients alone can cause that, at the lowest weight.
	slowCount         int
	phase             weightPhase
	previousCondition Condition
	// decreasedAt is the latest decrease. stableSince is the latest change, or sample that was not healthy.
	decreasedAt, stableSince time.Duration
}

type weightPhase int

const (
	phaseFull       weightPhase = iota // No overload is remembered.
	phaseDecreasing                    // The latest change was a decrease, so another belongs to the same overload.
	phaseIncreasing                    // The latest change was an increase, so a decrease is a relapse.
)

// AddSample returns the derating that the server should publish.
func (w *WeightController) AddSample(now time.Duration, condition Condition) cluster.Derating {
	increase := weightIncreases[min(w.relapseCount, len(weightIncreases)-1)]
	if condition == ConditionSlow && w.previousCondition != ConditionSlow {
		w.slowCount++
	}
	if condition != ConditionUnknown {
		w.previousCondition = condition
	}
	switch {
	case condition == ConditionSlow:
		w.decreaseWeight(now, cluster.MaxDerating)
	case condition == ConditionBottleneck && (w.phase != phaseDecreasing || now-w.decreasedAt >= decreaseInterval):
		w.decreaseWeight(now, 100-cluster.Derating(bottleneckFactor*float64(100-w.derating)))
	case condition != ConditionHealthy:
		w.stableSince = now
	case w.derating == 0 && now-w.stableSince >= memoryDuration:
		*w = WeightController{}
	case w.derating > 0 && now-w.stableSince >= increase.interval:
		w.derating -= min(w.derating, increase.step)
		w.phase, w.stableSince = phaseIncreasing, now
		if w.derating+4*increase.step <= w.overloadDerating {
			w.relapseCount = 0
		}
	}
	return w.derating
}

func (w *WeightController) decreaseWeight(now time.Duration, derating cluster.Derating) {
	if w.phase == phaseIncreasing {
		w.relapseCount++
	}
	if w.phase != phaseDecreasing {
		w.overloadDerating = w.derating
	}
	w.derating, w.phase, w.decreasedAt, w.stableSince = min(derating, cluster.MaxDerating), phaseDecreasing, now, now
}

// HasRelapsed reports whether the overload has recurred, and so was no passing fault.
func (w *WeightController) HasRelapsed() bool { return w.relapseCount > 0 || w.slowCount > 1 }
