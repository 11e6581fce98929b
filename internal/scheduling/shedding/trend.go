package shedding

import (
	"math"
	"time"
)

// A job runs for seconds after its admission, so while the pool shrinks or grows, the budget is its capacity some
// seconds later. One step is no trend: it takes a change in each of three consecutive intervals (journal/storms.md).

const (
	// minTrend is the relative change of capacity per second that steady churn and noise stay below.
	minTrend = 0.02
	// fallHorizon exceeds riseHorizon, because the attempts on lost workers have to be repeated.
	fallHorizon       = 5 * time.Second
	riseHorizon       = 2500 * time.Millisecond
	riseInterval      = 2 * ReportInterval
	riseIntervalCount = 3
	// A rise that lasts for intervals of slowRiseFactor times that length counts from the same change per interval.
	slowRiseFactor = 4
	// While the pool shrinks, a backlog will not drain by itself. It counts at once, and these replace Tuning.DrainTime and maxDrainShare.
	fallDrainTime     = 3 * time.Second
	maxFallDrainShare = 0.5
)

// isShrinking reports whether workers keep being lost. The schedulers measure that, so a new controller knows it at once.
func (t *totals) isShrinking() bool { return t.lossRate > minTrend }

// forecastSurvival returns the share of the capacity that jobs can count on if they are admitted now.
func (t *totals) forecastSurvival() float64 {
	return math.Exp(-fallHorizon.Seconds() * max(0, t.lossRate-minTrend))
}

// riseMeter holds the latest capacities.
type riseMeter struct{ capacities history }

func newRiseMeter() riseMeter {
	return riseMeter{history{retention: (riseIntervalCount*slowRiseFactor + 1) * riseInterval}}
}

// isFalling is false if capacity has stopped falling. It excludes a worker from its first missed heartbeat on, whereas
// the leases of workers that vanished together can expire over two seconds, and then look like a continuing loss.
func (m *riseMeter) isFalling(now time.Duration, capacity float64) bool {
	earlier := m.capacities.findFirst(now - riseInterval)
	return earlier == 0 || capacity < earlier*(1-minTrend*riseInterval.Seconds()/2)
}

// forecastGain records a capacity, and returns what it will gain within riseHorizon, or 0.
func (m *riseMeter) forecastGain(now time.Duration, capacity float64) float64 {
	m.capacities.addSample(now, capacity)
	for _, interval := range [...]time.Duration{riseInterval, slowRiseFactor * riseInterval} {
		leastRise := math.Inf(1)
		for end := now; end > now-riseIntervalCount*interval; end -= interval {
			leastRise = min(leastRise, m.capacities.findFirst(end)-m.capacities.findFirst(end-interval))
		}
		if leastRise > minTrend*riseInterval.Seconds()*capacity {
			return leastRise * float64(riseHorizon) / float64(interval)
		}
	}
	return 0
}
