package shedding

import (
	"math"
	"slices"
	"time"

	"github.com/pocket-arena/sparecast/internal/cluster"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
	"github.com/pocket-arena/sparecast/internal/scheduling/scheduler"
)

// A degraded path between the workers and the delegate passes heartbeats, but not segments. Only a handover can
// distinguish it from a slow uplink of the workers, so the controller tries other servers, and returns if none is faster.

const (
	// transferDecayTime is the time constant of the share of slow transfers.
	transferDecayTime = timing.Failure
	// A path is slow above maxSlowShare of slow transfers, and healthy up to maxHealthySlowShare.
	maxSlowShare, maxHealthySlowShare = 0.5, 0.25
	// slowPathHold outlasts the transfers that wait for another server's failover.
	slowPathHold = timing.Failover
	// maxPathTrialCount is the number of other servers that one search tries.
	maxPathTrialCount = 2
	// pathSearchMemory is how long the delegate's path must be healthy before another search may begin.
	pathSearchMemory = timing.Housekeeping
)

// pathMeter measures the transfers of one server since it became the delegate.
type pathMeter struct {
	server                cluster.ServerID
	slowCount, totalCount float64       // Decaying sums, as of sampledAt.
	sampledAt             time.Duration // Of the latest report with a new transfer.
	// The path has been slow from slowSince until slowUntil, the latest report with mostly slow transfers.
	slowSince, slowUntil time.Duration
	missesWorkUntil      time.Duration
}

// pathSearch is the search for a delegate whose path to the workers is not slow.
type pathSearch struct {
	meter pathMeter
	// visited begins with the delegate that the search has left first.
	visited     []cluster.ServerID
	hasFailed   bool
	unhealthyAt time.Duration
}

// recordLoad takes two consecutive loads of the delegate.
func (p *pathSearch) recordLoad(now time.Duration, delegate cluster.ServerID, previous, load *scheduler.Load) {
	m := &p.meter
	if m.server != delegate {
		*m = pathMeter{server: delegate}
	}
	if load.MissedWork+load.AbandonedWork > previous.MissedWork+previous.AbandonedWork {
		m.missesWorkUntil = now + settlingTime
	}
	slowCount := float64(max(0, load.Transfers.Slow-previous.Transfers.Slow))
	totalCount := slowCount + float64(max(0, load.Transfers.Fast-previous.Transfers.Fast))
	if totalCount == 0 {
		return
	}
	wasSlow, decay := m.slowCount > maxSlowShare*m.totalCount, math.Exp(-float64(now-m.sampledAt)/float64(transferDecayTime))
	m.slowCount, m.totalCount, m.sampledAt = m.slowCount*decay+slowCount, m.totalCount*decay+totalCount, now
	if !wasSlow || m.slowCount <= maxSlowShare*m.totalCount {
		m.slowSince = now
	} else if slowCount > maxSlowShare*totalCount {
		m.slowUntil = now
	}
	if m.slowCount > maxHealthySlowShare*m.totalCount {
		p.unhealthyAt = now
	} else if now-p.unhealthyAt > pathSearchMemory {
		p.visited, p.hasFailed = nil, false
	}
}

// selectFasterDelegate returns current, unless work is missed or shed while its path is slow.
func (c *Controller) selectFasterDelegate(now time.Duration, current *serverState, candidates []*serverState) *serverState {
	p, m := &c.pathSearch, &c.pathSearch.meter
	isSlow := m.server == current.Server && m.slowUntil == now && now-m.slowSince >= slowPathHold
	if !isSlow || p.hasFailed || c.saturation.isActive || now < c.holdUntil || !c.line.IsActive() && now >= m.missesWorkUntil {
		return current
	}
	if len(p.visited) == 0 {
		p.visited = append(p.visited, current.Server)
	}
	index := slices.IndexFunc(candidates, func(s *serverState) bool {
		return s != current && !slices.Contains(p.visited, s.Server) && s.getExcludedSlots(now) <= current.getExcludedSlots(now)
	})
	if len(p.visited) > maxPathTrialCount || index < 0 && len(p.visited) > 1 {
		p.hasFailed = true
		index = slices.IndexFunc(candidates, func(s *serverState) bool { return s.Server == p.visited[0] })
	}
	if index < 0 {
		return current
	}
	p.visited = append(p.visited, candidates[index].Server)
	return candidates[index]
}
