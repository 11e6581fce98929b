package shedding

import (
	"cmp"
	"math"
	"slices"
	"time"
)

const (
	// A worker serves one server at a time, so a small pool cannot be divided in proportion to
	// demand. Delegation begins below the first number of workers per server, and ends at the second,
	// which the workers cannot reach by being counted twice while they move to the delegate.
	minDividedWorkerCount   = 4
	maxDelegatedWorkerCount = 2 * minDividedWorkerCount
	// delegationHold distinguishes a small pool from a large one that is connecting.
	delegationHold = 2 * ReportInterval
)

// selectDelegate sets the server that schedules the jobs of all servers, or none if the pool is
// large enough to divide. It prefers the current one, because a change repeats jobs.
func (c *Controller) selectDelegate(now time.Duration) {
	var workerCount, channelCount int
	var current, largest *serverState
	for _, server := range c.servers {
		workerCount, channelCount = workerCount+server.Load.WorkerCount, channelCount+server.ChannelCount
	}
	if candidates := slices.DeleteFunc(slices.Clone(c.servers), func(s *serverState) bool { return s.Draining }); len(candidates) > 0 {
		largest = slices.MaxFunc(candidates, func(a, b *serverState) int { return cmp.Compare(a.Load.WorkerCount, b.Load.WorkerCount) })
	}
	if index, found := c.findServer(c.delegate.Server); found && !c.servers[index].Draining {
		current = c.servers[index]
	}
	limit := minDividedWorkerCount
	if c.delegate.Server != 0 {
		limit = maxDelegatedWorkerCount
	}
	switch {
	case workerCount >= limit*len(c.servers), c.delegate.Server == 0 && min(workerCount, channelCount) == 0:
		c.delegate, c.delegateHoldUntil = Delegate{}, now+delegationHold
	case now < c.delegateHoldUntil:
	case current != nil && (current.Load.WorkerCount > 0 || current.incoming > 0 || largest.Load.WorkerCount == 0):
		c.delegate.Costs = current.Load.Costs
	case largest != nil && largest.Load.WorkerCount > 0:
		c.delegate = Delegate{Server: largest.Server, Costs: largest.Load.Costs}
	default:
		c.delegate = Delegate{}
	}
}

// planDelegateMoves returns the move of all of a server's workers to the delegate.
func (c *Controller) planDelegateMoves(server *serverState) []Move {
	if server.Server == c.delegate.Server || server.Load.WorkerCount == 0 {
		return nil
	}
	return []Move{{To: c.delegate.Server, Capacity: math.MaxFloat32}}
}
