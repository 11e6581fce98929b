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
	// A saturated server sheds loadStep of its sheddable load with each report at a delay of up to baseDelay, and in proportion
	// at a longer one. So it is down to the lowest rendition within two reports if nothing completes.
	loadStep, baseDelay = 0.14, 250 * time.Millisecond
	// The controller begins with firstStepShare of the load. The reports show the effect late, so its next
	// steps follow only the delay beyond baseDelay, and grow by loadStep in each loadStepRamp.
	firstStepShare, loadStepRamp = 0.22, media.TargetDuration
	// For disks and links, the controller's steps are scaled by the share of the servers that are saturated. That counts as at least
	// minStepScale and minScaledServerCount servers. The delay enlarges the steps only from minScaleForDelay.
	minStepScale, minScaledServerCount, minScaleForDelay = 0.2, 3, 0.75
	// After saturationHold without saturation the limit rises: slowly at first, because the capacity
	// is probably near, and by the whole load within saturationRecovery. The first rise takes half
	// of that time, because a single saturation may have had a cause that has ended.
	saturationHold     = settlingTime
	saturationRecovery = 2 * saturationHold
	// saturationMemory is the time after which a saturation counts as the first again.
	saturationMemory = timing.Housekeeping
)

// Saturation is the load of a server's cores, disk and link. A server of release 0.4 sets only Bottleneck.
type Saturation struct {
	Bottleneck Bottleneck `json:"bottleneck,omitempty"`
	// Delay, with a Bottleneck, is how long the work waits for it.
	Delay time.Duration `json:"delay,omitempty"`
	// CPUShare is the used share of the CPU time that the server can get, or 0 if that is unknown.
	CPUShare float64 `json:"cpu_share,omitempty"`
}

// localSaturation is one server's response to its own saturation, until its shards have moved or the controller's line has followed.
type localSaturation struct {
	isSaturated bool // In the latest report.
	// line is zero unless the server is within localShedDuration of startedAt.
	line      Line
	share     float64 // Of the sheddable load, at line.
	startedAt time.Duration
	// nextStartAt keeps a signal that comes and goes from prolonging the difference from the other servers.
	nextStartAt time.Duration
}

// update takes each report of the server. The line only advances, and stays for the whole localShedDuration.
func (s *localSaturation) update(now time.Duration, report *Report) {
	if s.isSaturated = report.Bottleneck != ""; s.isSaturated {
		if now >= s.nextStartAt {
			s.startedAt, s.share = now, 1
		}
		s.nextStartAt = now + saturationHold
	}
	if s.nextStartAt == 0 || now-s.startedAt >= localShedDuration {
		s.line = Line{}
	} else if s.isSaturated {
		var demand demandTable
		demand.addReport(report)
		curve := demand.buildLoadCurve()
		s.share = min(s.share, curve.findShare(report.Admitted)) - loadStep*max(1, report.Delay.Seconds()/baseDelay.Seconds())
		if line := demand.findLine(curve.findWork(s.share)); line.isBeyond(s.line) {
			s.line = line
		}
	}
}

// saturationLimit bounds the admitted work when the servers' disks, links or cores cannot carry the
// bytes of all renditions. Their capacity is unknown, so it is probed as by a congestion window.
type saturationLimit struct {
	isActive     bool
	isWidespread bool       // As from findBottleneck, at any time since the limit became active.
	isInherited  bool       // Until inheritLimit.
	bottleneck   Bottleneck // The latest one.
	share        float64    // Of the sheddable load, without the probe.
	saturatedAt  time.Duration
	startedAt    time.Duration // Of the consecutive decisions with a bottleneck.
	recovery     time.Duration // The time in which the limit rises by the whole load.
	probeTime    time.Duration // Since saturatedAt, but as scaled by cpuHeadroom.scaleProbeTime.
	limit        float64       // Work per second.
	headroom     cpuHeadroom
}

// inheritLimit continues from the work that the predecessor admitted. The servers report no saturation
// under its line, so everything would otherwise be restored at once.
func (l *saturationLimit) inheritLimit(now time.Duration, demand *demandTable, total totals) {
	if l.isInherited = false; !l.isActive {
		l.isActive, l.isWidespread, l.saturatedAt, l.recovery = true, true, now, saturationRecovery
		l.share = demand.buildLoadCurve().findShare(total.admitted)
		l.probeTime, l.headroom = 0, cpuHeadroom{measuredShare: l.share}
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

func (l *saturationLimit) update(now, elapsed time.Duration, servers []*serverState, collectDemand func() *demandTable, total totals) {
	bottleneck, isWidespread := findBottleneck(now, servers)
	if bottleneck == "" && !l.isActive {
		return
	}
	curve := collectDemand().buildLoadCurve()
	switch {
	case bottleneck != "":
		isNew := !l.isActive || now > l.saturatedAt+saturationHold
		if isNew {
			l.share = curve.findShare(total.admitted)
			isFirst := l.recovery == 0 || !l.isActive && now > l.saturatedAt+saturationMemory
			if l.recovery = saturationRecovery; isFirst {
				l.recovery, l.headroom = l.recovery/2, cpuHeadroom{}
			}
			l.headroom.measuredShare = l.share
		}
		l.headroom.recordSaturation(servers, curve.findShare(total.admitted))
		scale := computeStepScale(bottleneck, servers)
		if isNew || now-l.saturatedAt > 2*ReportInterval {
			l.startedAt, l.share = now, l.share*(1-scale*firstStepShare)
		}
		var delay time.Duration
		for _, server := range servers {
			if isWidespread && scale >= minScaleForDelay || server.Bottleneck == BottleneckCPU {
				delay = max(delay, server.Delay)
			}
		}
		stepCount := max(0, delay-baseDelay).Seconds()/baseDelay.Seconds() + (now-l.startedAt).Seconds()/loadStepRamp.Seconds()
		step := scale * stepCount * loadStep * elapsed.Seconds() / ReportInterval.Seconds()
		l.share = max(0, l.share-step)
		l.isWidespread = isWidespread || l.isActive && l.isWidespread
		l.isActive, l.saturatedAt, l.probeTime, l.bottleneck = true, now, 0, bottleneck
	case l.bottleneck == BottleneckCPU:
		l.share = l.headroom.raiseShare(l.share, elapsed, servers)
		l.probeTime += l.headroom.scaleProbeTime(elapsed, servers)
	default:
		l.probeTime += elapsed
	}
	l.headroom.addSample(elapsed, curve.findShare(total.admitted))
	share := l.share + math.Pow(max(0, l.probeTime-saturationHold).Seconds()/l.recovery.Seconds(), 2)
	l.isActive, l.limit = share < 1, curve.findWork(share)
}

// computeStepScale returns the factor of the controller's steps. Where all links are nearly full, each in turn has a long
// queue, and a few percent of the bytes end that. So the number of saturated servers shows the excess, and their delay does not.
func computeStepScale(bottleneck Bottleneck, servers []*serverState) float64 {
	if bottleneck == BottleneckCPU {
		return 1
	}
	var saturatedCount int
	for _, server := range servers {
		if server.Bottleneck != "" {
			saturatedCount++
		}
	}
	return min(1, max(minStepScale, float64(max(saturatedCount, minScaledServerCount))/float64(len(servers))))
}

// recordSaturation takes each report of the server. One that lacks CPU time again soon was only relieved by its own shedding.
func (s *serverState) recordSaturation(now time.Duration, bottleneck Bottleneck) {
	if bottleneck != "" && s.Bottleneck == "" && now >= s.saturationEndsAt {
		s.saturatedSince = now
	}
	if bottleneck == BottleneckCPU {
		s.saturationEndsAt = now + saturationHold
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
