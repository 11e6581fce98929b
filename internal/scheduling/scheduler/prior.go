package scheduler

import "cmp"

// priorSeconds is the weight of an adopted efficiency, in seconds of one slot.
const priorSeconds = 30

// Prior is what a scheduler has learned that does not depend on its own workers and channels.
type Prior struct {
	Costs      Costs                   `json:"cost_model"`
	SlotSpeed  float64                 `json:"slot_speed"`
	Efficiency float64                 `json:"efficiency"`
	Pools      map[string]PoolEstimate `json:"pools,omitempty"`
}

// GetPrior returns the estimates of the reporting scheduler.
func (l *Load) GetPrior() Prior {
	return Prior{Costs: l.Costs, SlotSpeed: l.SlotSpeed, Efficiency: l.Efficiency, Pools: l.Pools}
}

// AdoptPrior replaces the initial estimates of a scheduler that has measured no worker. Otherwise a server that
// returns in a shortfall would learn them from a few small jobs, and report a fraction of its capacity.
func (s *Scheduler) AdoptPrior(prior Prior) {
	if m := &s.model; m.speedSampleCount == 0 && prior.SlotSpeed > 0 && prior.Efficiency > 0 {
		prior.Costs[slowIndex] = cmp.Or(prior.Costs[slowIndex], m.costs[slowIndex])
		m.costs, m.typicalSpeed, m.speedSampleCount = prior.Costs, prior.SlotSpeed, minPoolSampleCount
		m.spentWork = priorSeconds * prior.SlotSpeed
		m.usefulWork = prior.Efficiency * m.spentWork
		for name, estimate := range prior.Pools {
			*s.usePool(name) = pool{name: name, sampleCount: minPoolSampleCount, PoolEstimate: estimate}
		}
	}
}
