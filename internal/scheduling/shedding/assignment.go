package shedding

import (
	"cmp"
	"slices"

	"github.com/pocket-arena/sparecast/internal/cluster"
	"github.com/pocket-arena/sparecast/internal/scheduling/scheduler"
)

// Jobs go where the workers are, and workers move toward the jobs' owners (rebalance.go). So a server without
// workers loses nothing, whether the pool is small, has not reached it yet, or cannot reach it.

// minOwnSupplyShare is the part of its fair supply with which a server takes its jobs back.
const minOwnSupplyShare = 0.5

// Assignment names the server that schedules the jobs of a server. In the zero value it schedules its own.
type Assignment struct {
	Server cluster.ServerID `json:"server"`
	// IsSole is set if Server schedules the jobs of all servers, its own included, because the pool is too small to divide.
	IsSole bool `json:"sole,omitempty"`
	// Costs, SlotSpeed and Streams are those of Server's Load, which give demand the same unit as capacity.
	Costs     scheduler.Costs        `json:"cost_model"`
	SlotSpeed float64                `json:"slot_speed"`
	Streams   scheduler.StreamSupply `json:"streams,omitzero"`
}

// assignSchedulers sets the scheduler of each server of a divided pool. It keeps one that has workers, because a change repeats jobs.
func (c *Controller) assignSchedulers(total totals) {
	fairShare := min(1, (total.capacity+total.unprovenCapacity)/max(total.admitted, 1))
	for _, server := range c.servers {
		server.assignedWork = 0
		if c.soleScheduler != 0 || server.scheduler != nil && server.hasWorkers() && server.estimateSupplyForJobs() > minOwnSupplyShare*fairShare*server.Admitted {
			server.scheduler = nil
		}
	}
	candidates := slices.DeleteFunc(slices.Clone(c.servers), func(s *serverState) bool { return s.scheduler != nil || s.Draining || !s.hasWorkers() })
	for _, server := range c.servers {
		switch {
		case c.soleScheduler != 0 || len(candidates) == 0 || server.scheduler == nil && server.hasWorkers():
			server.scheduler = nil
		case !slices.Contains(candidates, server.scheduler):
			getLoad := func(s *serverState) float64 {
				return (s.Admitted + s.assignedWork + server.Admitted) / (s.getSupply() * s.getWeight())
			}
			server.scheduler = slices.MinFunc(candidates, func(a, b *serverState) int { return cmp.Compare(getLoad(a), getLoad(b)) })
		}
		if server.scheduler != nil && !server.hasWorkers() { // With its first worker, a server needs its own share.
			server.scheduler.assignedWork += server.Admitted
		}
	}
}

// hasWorkers is false also if all workers have missed a heartbeat.
func (s *serverState) hasWorkers() bool { return s.Load.Capacity+s.Load.UnprovenCapacity > 0 }

// estimateSupplyForJobs returns the supply of a server whose jobs are scheduled elsewhere. It cannot measure its
// new workers, so they count at the speed that its scheduler has measured.
func (s *serverState) estimateSupplyForJobs() float64 {
	factor := max(1, s.scheduler.Load.SlotSpeed/max(s.Load.SlotSpeed, 1))
	return s.Load.Capacity + max(s.incoming, factor*s.Load.UnprovenCapacity)
}

// describeAssignment fills in the part of a directive that depends on the server's scheduler.
func (c *Controller) describeAssignment(directive *Directive, server *serverState) {
	assigned := server.scheduler
	if c.soleScheduler != 0 {
		directive.Scheduler, assigned = Assignment{Server: c.soleScheduler, IsSole: true}, nil
		if index, found := c.findServer(c.soleScheduler); found {
			assigned = c.servers[index]
		}
		if directive.Moves = nil; server != assigned && server.Load.WorkerCount > 0 {
			directive.Moves = []Move{{To: c.soleScheduler, Capacity: scheduler.AllCapacity}}
		}
	}
	if assigned != nil {
		directive.Scheduler = Assignment{Server: assigned.Server, IsSole: c.soleScheduler != 0, Costs: assigned.Load.Costs, SlotSpeed: assigned.Load.SlotSpeed, Streams: assigned.Load.Streams}
		directive.SuspendedChannels = assigned.Load.SuspendedChannels
	}
}
