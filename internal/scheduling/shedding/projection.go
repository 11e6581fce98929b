package shedding

import (
	"math"
	"slices"

	"github.com/pocket-arena/sparecast/internal/cluster"
)

const (
	// maxHeldLoss is the loss of workers, as in scheduler.Losses, up to which the line stays during a hold.
	maxHeldLoss = 0.1
	// failoverUtilization is the share of the projected capacity that is admitted. The failed server's open jobs need the rest.
	failoverUtilization = 0.6
)

// projection is the budget during a hold, when the reports lack the demand and the workers of a failed server.
// Every server has workers in proportion to its demand, so the others' ratio, and their losses, stand for the cluster.
// Its zero value begins a hold.
type projection struct {
	capacityPerDemand float64
	initialLosses     map[cluster.ServerID]float64
}

// computeBudget sheds only if most servers have lost workers since the hold began, and never restores.
func (p *projection) computeBudget(servers []*serverState, total totals) budgetRange {
	if p.initialLosses == nil {
		p.capacityPerDemand, p.initialLosses = max(total.capacity, total.admitted)/max(1, total.demand), map[cluster.ServerID]float64{}
	}
	var losses []float64
	for _, server := range servers {
		if _, found := p.initialLosses[server.Server]; !found {
			p.initialLosses[server.Server] = server.Load.Losses.Total
		}
		losses = append(losses, server.Load.Losses.Total-p.initialLosses[server.Server])
	}
	slices.Sort(losses)
	medianLoss := losses[(len(losses)-1)/2]
	if medianLoss < maxHeldLoss && !total.isShrinking() {
		return budgetRange{shedAbove: math.Inf(1)}
	}
	target := failoverUtilization * total.demand * p.capacityPerDemand * math.Exp(-medianLoss) * total.forecastSurvival()
	return budgetRange{target: min(target, total.admitted), shedAbove: target * (1 + deadband)}
}
