package shedding

import (
	"math"
	"time"

	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
)

// Bottleneck names the resource for which a saturated server's requests queue. It is empty if there is none.
type Bottleneck string

// The values of Bottleneck. A write waits for two disks and for the link between them.
const (
	BottleneckCPU    Bottleneck = "cpu"
	BottleneckWrites Bottleneck = "disk_or_link"
)

const (
	// localShedDuration is how long a saturated server sheds beyond the controller's line. Together with
	// the exchange of one report it stays within the 2 s in which channels may differ in what is shed.
	localShedDuration = 6 * ReportInterval
	// localHalfLife is the time in which that server halves its admitted work.
	localHalfLife = 2 * ReportInterval
	// saturationHalfLife is the time in which a saturated cluster halves its admitted work. Results
	// follow their jobs by seconds, so a faster decrease would only overshoot further.
	saturationHalfLife = media.TargetDuration / 2
	// After saturationHold without saturation the limit rises: slowly at first, because the capacity
	// is probably near, and by the whole demand within saturationRecovery. The first rise takes half
	// of that time, because a single saturation may have had a cause that has ended.
	saturationHold     = settlingTime
	saturationRecovery = 2 * saturationHold
	// saturationMemory is the time after which a saturation counts as the first again.
	saturationMemory = timing.Housekeeping
)

// localSaturation is one server's response to its own saturation, until its shards have moved or the controller's line has followed.
type localSaturation struct {
	isSaturated bool // In the latest report.
	// line is zero unless the server is within localShedDuration of startedAt.
	line      Line
	startedAt time.Duration
	// nextStartAt keeps a signal that comes and goes from prolonging the difference from the other servers.
	nextStartAt time.Duration
}

// update takes each report of the server. The line only advances, and stays for the whole localShedDuration.
func (s *localSaturation) update(now time.Duration, report *Report) {
	if s.isSaturated = report.Bottleneck != ""; s.isSaturated {
		if now >= s.nextStartAt {
			s.startedAt = now
		}
		s.nextStartAt = now + saturationHold
	}
	elapsed := now - s.startedAt
	if s.nextStartAt == 0 || elapsed >= localShedDuration {
		s.line = Line{}
	} else if line := report.findLine(report.Admitted * math.Exp2(-1-elapsed.Seconds()/localHalfLife.Seconds())); s.isSaturated && line.isBeyond(s.line) {
		s.line = line
	}
}

// saturationLimit bounds the admitted work when the servers' disks, links or cores cannot carry the
// bytes of all renditions. Their capacity is unknown, so it is probed as by a congestion window.
type saturationLimit struct {
	isActive     bool
	isWidespread bool       // As from findBottleneck, at any time since the limit became active.
	isInherited  bool       // Until inheritLimit.
	bottleneck   Bottleneck // The latest one.
	share        float64    // Of the demand, at saturatedAt.
	saturatedAt  time.Duration
	recovery     time.Duration // The time in which the limit rises by the whole demand.
	limit        float64       // Work per second.
}

// inheritLimit continues from the work that the predecessor admitted. The servers report no saturation
// under its line, so everything would otherwise be restored at once.
func (l *saturationLimit) inheritLimit(now time.Duration, total totals) {
	if l.isInherited = false; !l.isActive {
		l.isActive, l.isWidespread, l.saturatedAt, l.recovery = true, true, now, saturationRecovery
		l.share = total.admitted / max(total.demand, math.SmallestNonzeroFloat64)
	}
}

// findBottleneck returns the bottleneck that the line must follow, or "". That is the case if half of the servers
// are saturated, and at least two, because a controller on a slow link receives no report but its own. A single
// server counts once its own shedding ends, unless it gives shards away: shedding elsewhere would not be needed then.
func findBottleneck(now time.Duration, servers []*serverState) (bottleneck Bottleneck, isWidespread bool) {
	var saturatedCount int
	var maxWeight, maxSaturatedWeight float64
	for _, server := range servers {
		if !server.Draining {
			maxWeight = max(maxWeight, server.getWeight())
		}
		if server.Bottleneck == "" {
			continue
		}
		if saturatedCount++; bottleneck != BottleneckCPU { // A lack of CPU time also delays the others' writes.
			bottleneck = server.Bottleneck
		}
		if !server.Draining && server.ChannelCount > 0 && now-server.saturatedSince >= localShedDuration {
			maxSaturatedWeight = max(maxSaturatedWeight, server.getWeight())
		}
	}
	isWidespread = saturatedCount >= 2 && 2*saturatedCount >= len(servers)
	if isWidespread || len(servers) >= 2 && maxSaturatedWeight > 0 && maxSaturatedWeight == maxWeight {
		return bottleneck, isWidespread
	}
	return "", false
}

func (l *saturationLimit) update(now, elapsed time.Duration, servers []*serverState, total totals) {
	if bottleneck, isWidespread := findBottleneck(now, servers); bottleneck != "" {
		if !l.isActive || now > l.saturatedAt+saturationHold {
			l.share = total.admitted / max(total.demand, math.SmallestNonzeroFloat64) / math.Sqrt2
			isFirst := l.recovery == 0 || now > l.saturatedAt+saturationMemory
			if l.recovery = saturationRecovery; isFirst {
				l.recovery /= 2
			}
		}
		l.share *= math.Exp2(-elapsed.Seconds() / saturationHalfLife.Seconds())
		l.isWidespread = isWidespread || l.isActive && l.isWidespread
		l.isActive, l.saturatedAt, l.bottleneck = true, now, bottleneck
	}
	if l.isActive {
		share := l.share + math.Pow(max(0, now-l.saturatedAt-saturationHold).Seconds()/l.recovery.Seconds(), 2)
		l.isActive, l.limit = share < 1, share*total.demand
	}
}

// isClusterSaturated returns Directive.IsSaturated.
func (l *saturationLimit) isClusterSaturated() bool {
	return l.isActive && l.isWidespread || l.isInherited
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
