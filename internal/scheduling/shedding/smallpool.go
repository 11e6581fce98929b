package shedding

import (
	"cmp"
	"slices"
	"time"

	"github.com/pocket-arena/sparecast/internal/platform/timing"
)

const (
	// A worker serves one server at a time, so a pool cannot be divided in proportion to demand with fewer
	// than minDividedWorkerCount workers per server. Below minEvenWorkerCount in all, the division still
	// costs several percent, so one server takes the pool if it has under maxDelegatedSlotCount slots.
	minDividedWorkerCount, minEvenWorkerCount, maxDelegatedSlotCount = 4, 40, 400
	// delegationHysteresis multiplies those limits while there is a sole scheduler, so that workers
	// cannot reach them by being counted twice while they move.
	delegationHysteresis = 2
	// delegationHold distinguishes a small pool from a large one that is connecting.
	delegationHold = 2 * ReportInterval
	// handoverWeightRatio is the advantage in weight for which a sole scheduler is replaced.
	handoverWeightRatio = 1.25
	// exclusionMemory is how long a server is known as one that some workers cannot reach.
	exclusionMemory = 10 * timing.Housekeeping
)

// selectSoleScheduler sets the server that schedules the jobs of all servers, or none if the pool is
// large enough to divide. It prefers the current one, because a change repeats jobs. A failed one
// stays named until another server has a worker, so that the pool stays undivided.
func (c *Controller) selectSoleScheduler(now time.Duration) {
	var workerCount, slotCount, channelCount int
	var current, largest *serverState
	for _, server := range c.servers {
		workerCount, channelCount = workerCount+server.Load.WorkerCount, channelCount+server.ChannelCount
		slotCount += server.Load.SlotCount
	}
	candidates := slices.DeleteFunc(slices.Clone(c.servers), func(s *serverState) bool { return s.Draining })
	if len(candidates) > 0 {
		largest = slices.MaxFunc(candidates, func(a, b *serverState) int { return cmp.Compare(a.Load.WorkerCount, b.Load.WorkerCount) })
	}
	if index, found := c.findServer(c.soleScheduler); found && !c.servers[index].Draining {
		current = c.servers[index]
	}
	factor := 1
	if c.soleScheduler != 0 {
		factor = delegationHysteresis
	}
	isSmall := workerCount < factor*minDividedWorkerCount*len(c.servers) || workerCount < factor*minEvenWorkerCount && slotCount < factor*maxDelegatedSlotCount
	switch {
	case !isSmall, c.soleScheduler == 0 && min(workerCount, channelCount) == 0:
		c.soleScheduler, c.selectionHoldUntil = 0, now+delegationHold
	case now < c.selectionHoldUntil:
	case current != nil && (current.Load.WorkerCount > 0 || current.incoming > 0 || largest.Load.WorkerCount == 0):
		selected := c.selectBetterScheduler(now, current, candidates)
		if selected != current { // The successor may have no worker yet.
			c.selectionHoldUntil, c.nextHandoverAt = now+serverTimeout, now+timing.Session
		}
		c.soleScheduler = selected.Server
	case largest != nil && largest.Load.WorkerCount > 0:
		if c.soleScheduler != 0 { // The successor has to measure all workers.
			c.holdUntil = now + failoverHold
		}
		c.soleScheduler = largest.Server
	}
}

// selectBetterScheduler returns the candidate that has excluded the fewest slots, if work waits or is shed while workers cannot
// reach current. An untried one has excluded none, so each is tried at most once. Among equals it prefers a much greater weight.
func (c *Controller) selectBetterScheduler(now time.Duration, current *serverState, candidates []*serverState) *serverState {
	excludedSlotCount := 0
	for _, server := range c.servers {
		excludedSlotCount += server.Load.Unreachable[current.Server]
	}
	if excludedSlotCount > 0 {
		current.excludedSlotCount, current.excludedAt = max(current.getExcludedSlots(now), excludedSlotCount), now
	}
	best := slices.MinFunc(candidates, func(a, b *serverState) int {
		return cmp.Or(cmp.Compare(a.getExcludedSlots(now), b.getExcludedSlots(now)), cmp.Compare(b.getWeight(), a.getWeight()), cmp.Compare(b.Load.WorkerCount, a.Load.WorkerCount))
	})
	isMoreReachable := excludedSlotCount > 0 && best.getExcludedSlots(now) < current.getExcludedSlots(now) && (c.line.IsActive() || current.Load.QueuedJobCount > 0)
	// During a failover's hold the jobs have no time for a second move of the workers.
	hasGreaterWeight := now >= c.holdUntil && best.getWeight() > handoverWeightRatio*current.getWeight()
	if now >= c.nextHandoverAt && (isMoreReachable || hasGreaterWeight) {
		return best
	}
	return current
}

func (s *serverState) getExcludedSlots(now time.Duration) int {
	if now-s.excludedAt > exclusionMemory {
		return 0
	}
	return s.excludedSlotCount
}
