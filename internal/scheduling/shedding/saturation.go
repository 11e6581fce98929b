package shedding

import (
	"math"
	"time"

	"github.com/pocket-arena/sparecast/internal/media"
)

const (
	// saturationHalfLife is the time in which a saturated cluster halves its admitted work. Results
	// follow their jobs by seconds, so a faster decrease would only overshoot further.
	saturationHalfLife = media.TargetDuration / 2
	// After saturationHold without saturation the limit rises: slowly at first, because the capacity
	// is probably near, and by the whole demand within saturationRecovery.
	saturationHold     = settlingTime
	saturationRecovery = 3 * saturationHold
)

// saturationLimit bounds the admitted work when the servers' disks, links or cores cannot carry the
// bytes of all renditions. Their capacity is unknown, so it is probed as by a congestion window.
type saturationLimit struct {
	isActive    bool
	isInherited bool    // Until inheritLimit.
	share       float64 // Of the demand, at saturatedAt.
	saturatedAt time.Duration
	limit       float64 // Work per second.
}

// inheritLimit continues from the work that the predecessor admitted. The servers report no saturation
// under its line, so everything would otherwise be restored at once.
func (l *saturationLimit) inheritLimit(now time.Duration, total totals) {
	if l.isInherited = false; !l.isActive {
		l.isActive, l.saturatedAt, l.share = true, now, total.admitted/max(total.demand, math.SmallestNonzeroFloat64)
	}
}

// update moves the limit. One slow server is avoided by the writes of the others, so the cluster is
// saturated only if half of its servers are. It takes two, because a controller on a slow link
// receives no report but its own.
func (l *saturationLimit) update(now, elapsed time.Duration, servers []*serverState, total totals) {
	saturatedCount := 0
	for _, server := range servers {
		if server.IsSaturated {
			saturatedCount++
		}
	}
	if saturatedCount >= 2 && 2*saturatedCount >= len(servers) {
		if !l.isActive || now > l.saturatedAt+saturationHold {
			l.share = total.admitted / max(total.demand, math.SmallestNonzeroFloat64) / math.Sqrt2
		}
		l.share *= math.Exp2(-elapsed.Seconds() / saturationHalfLife.Seconds())
		l.isActive, l.saturatedAt = true, now
	}
	share := l.share + math.Pow(max(0, now-l.saturatedAt-saturationHold).Seconds()/saturationRecovery.Seconds(), 2)
	l.isActive = l.isActive && share < 1
	l.limit = share * total.demand
}

// limitBudget lowers a budget to the limit. It sheds also if no job waits for a worker.
func (l *saturationLimit) limitBudget(budget budgetRange) budgetRange {
	if !l.isActive {
		return budget
	}
	budget.restoreBelow = min(budget.restoreBelow, l.limit*(1-unstableDeadband))
	budget.target = min(budget.target, l.limit)
	budget.shedAbove = min(budget.shedAbove, l.limit*(1+unstableDeadband))
	return budget
}
