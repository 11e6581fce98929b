package sim

import (
	"time"

	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/scheduling/scheduler"
	"github.com/pocket-arena/sparecast/internal/tools/report"
)

func (m *Model) getEffortCost(effort media.Effort) float64 {
	return [...]float64{media.EffortFull: 1, media.EffortEconomy: m.EconomyCost, media.EffortSlow: m.SlowCost}[effort]
}

// effortStatistics are one partition's sums from effortWarmUp on.
type effortStatistics struct {
	segmentCounts, viewerCounts [media.EffortSlow + 1]float64 // By effort.
	changeCount                 float64
	// slowAttemptCount and slowLength count the slow attempts at the lowest rendition, and their length in segments.
	slowAttemptCount, slowLength float64
}

// effortWarmUp lets the first slow line be drawn.
const effortWarmUp = time.Minute

func (c *simulatedChannel) recordEffort(effort media.Effort) {
	if statistics := &c.home.efforts; c.home.now >= effortWarmUp {
		statistics.segmentCounts[effort]++
		statistics.viewerCounts[effort] += float64(c.sim.plan.CountViewers(c.Rank, c.home.now))
		if effort != c.effort {
			statistics.changeCount++
		}
	}
	c.effort = effort
}

func (p *partition) recordAttemptEffort(action scheduler.Action, segmentShare float64) {
	if p.now >= effortWarmUp && action.Bundle.Renditions.Contains(0) && action.Jobs[0].Output.Effort == media.EffortSlow {
		p.efforts.slowAttemptCount++
		p.efforts.slowLength += segmentShare
	}
}

func (s *simulation) summarizeEfforts() *report.Efforts {
	if s.model.EconomyCost == 0 && s.model.SlowCost == 0 {
		return nil
	}
	var total effortStatistics
	var segmentCount, viewerCount float64
	for _, p := range s.partitions {
		for effort := range total.segmentCounts {
			total.segmentCounts[effort] += p.efforts.segmentCounts[effort]
			total.viewerCounts[effort] += p.efforts.viewerCounts[effort]
			segmentCount, viewerCount = segmentCount+p.efforts.segmentCounts[effort], viewerCount+p.efforts.viewerCounts[effort]
		}
		total.changeCount += p.efforts.changeCount
		total.slowAttemptCount += p.efforts.slowAttemptCount
		total.slowLength += p.efforts.slowLength
	}
	getShare := func(effort media.Effort) report.EffortShare {
		return report.EffortShare{Segments: total.segmentCounts[effort] / max(1, segmentCount), Viewers: total.viewerCounts[effort] / max(1, viewerCount)}
	}
	return &report.Efforts{
		Economy: getShare(media.EffortEconomy), Slow: getShare(media.EffortSlow),
		ChangesPerMinute: total.changeCount / (max(1, segmentCount) * media.TargetDuration.Minutes()),
		SlowKeptShare:    total.slowLength / max(1, total.segmentCounts[media.EffortSlow]), SlowSliceCount: total.slowAttemptCount / max(1, total.slowLength),
	}
}
