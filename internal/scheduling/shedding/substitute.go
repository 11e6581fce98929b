package shedding

import (
	"cmp"
	"slices"
)

// minOwnSupplyShare is the part of its fair supply with which a server takes its jobs back from its substitute.
const minOwnSupplyShare = 0.5

// selectSubstitutes names another server for the jobs of each one that a divided pool cannot reach. Such a server
// keeps its shards, because its peers reach it, and no move can give it a worker.
func (c *Controller) selectSubstitutes(total totals) {
	for _, server := range c.servers {
		hasFailedMove := slices.ContainsFunc(c.servers, func(other *serverState) bool { return other.Load.Unreachable[server.Server] > 0 })
		supply := server.Load.Capacity + server.Load.UnprovenCapacity
		fairSupply := min(1, (total.capacity+total.unprovenCapacity)/max(total.admitted, 1)) * server.Admitted
		switch {
		case c.delegate.Server != 0 || server.Draining || supply > minOwnSupplyShare*fairSupply:
			server.isUnreachable = false
		case hasFailedMove && server.Load.WorkerCount == 0:
			server.isUnreachable = true
		}
	}
	candidates := slices.DeleteFunc(slices.Clone(c.servers), func(s *serverState) bool { return s.isUnreachable || s.Draining || s.Load.WorkerCount == 0 })
	for _, server := range c.servers {
		if !server.isUnreachable || len(candidates) == 0 {
			server.substitute = nil
		} else if !slices.Contains(candidates, server.substitute) { // A change repeats jobs.
			server.substitute = slices.MaxFunc(candidates, func(a, b *serverState) int { return cmp.Compare(a.getSupply(), b.getSupply()) })
		}
	}
}

// sumScheduledWork returns the admitted work for which a server needs workers. One that has a substitute
// needs its own again as soon as a worker has reached it.
func (c *Controller) sumScheduledWork(server *serverState) (work float64) {
	for _, owner := range c.servers {
		if owner.isFullySubstituted() && owner.substitute == server || !owner.isFullySubstituted() && owner == server {
			work += owner.Admitted
		}
	}
	return work
}

func (s *serverState) isFullySubstituted() bool {
	return s.substitute != nil && s.Load.Capacity+s.Load.UnprovenCapacity == 0
}
