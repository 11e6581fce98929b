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
	// ConditionCutOff is ConditionSlow for a cause that does not show this server to be weak: a pause, a partition,
	// or an overload of the whole cluster.
	ConditionCutOff
)

// WeightController finds the share of the work that a server can carry, like TCP's congestion window: the weight
// falls by a factor and rises in steps, which are slower after each relapse. It is not safe for concurrent use.
type WeightController struct {
	derating cluster.Derating
	// overload is the worst condition since the last healthy sample.
	overload Condition
	// startDerating is the derating at which the present overload began, and previousDerating that of the one before.
	startDerating, previousDerating cluster.Derating
	// overloadCount counts the overloads that have ended, except those with ConditionCutOff. It falls to 1 when the
	// weight has clearly passed that of the latest, and to 0 after memoryDuration at the full weight.
	overloadCount int
	// decreasedAt is the latest decrease. stableSince is the latest change, or sample that was not healthy.
	decreasedAt, stableSince time.Duration
}

// AddSample returns the derating that the server should publish.
func (w *WeightController) AddSample(now time.Duration, condition Condition) cluster.Derating {
	if condition == ConditionHealthy {
		w.addHealthySample(now)
		return w.derating
	}
	if w.overload < ConditionBottleneck {
		w.startDerating = w.derating
	}
	w.overload, w.stableSince = max(w.overload, condition), now
	switch {
	case condition >= ConditionSlow:
		w.derating = cluster.MaxDerating
	case condition == ConditionBottleneck && (w.derating == 0 || now-w.decreasedAt >= decreaseInterval):
		w.derating, w.decreasedAt = min(cluster.MaxDerating, 100-cluster.Derating(bottleneckFactor*float64(100-w.derating))), now
	}
	return w.derating
}

func (w *WeightController) addHealthySample(now time.Duration) {
	// A bottleneck lasts until the work has left, also if a sample hides it.
	if w.overload == ConditionBottleneck && now-w.stableSince < decreaseInterval {
		return
	}
	if w.overload == ConditionBottleneck || w.overload == ConditionSlow {
		w.overloadCount, w.previousDerating = w.overloadCount+1, w.startDerating
	}
	w.overload = ConditionHealthy
	increase := weightIncreases[min(max(0, w.overloadCount-1), len(weightIncreases)-1)]
	switch {
	case w.derating == 0 && now-w.stableSince >= memoryDuration:
		w.overloadCount = 0
	case w.derating > 0 && now-w.stableSince >= increase.interval:
		w.derating, w.stableSince = w.derating-min(w.derating, increase.step), now
		if w.derating+4*increase.step <= w.previousDerating {
			w.overloadCount = min(w.overloadCount, 1)
		}
	}
}

// HasRelapsed reports whether an overload has recurred, and so was no passing fault.
func (w *WeightController) HasRelapsed() bool {
	return w.overloadCount > 1 || w.overloadCount == 1 && w.overload == ConditionSlow
}
