package shard

import (
	"cmp"
	"slices"

	"github.com/pocket-arena/sparecast/internal/cluster"
)

const (
	// handoverShare is the share of all shards that one claim takes from a draining server, which serves the
	// others meanwhile. A shard is unavailable while it loads, and the loads of one claim delay each other.
	handoverShare = 1.0 / 32
	// rebalanceShare is the same for a claim from a healthy server, so that balancing takes as long with any shard count.
	rebalanceShare = handoverShare / 2
	// toleratedSpread is the share of the mean load by which two servers may differ without a move. Each move
	// delays the shard's channels and makes workers reconnect.
	toleratedSpread = 0.1
	// minBalancedLoad is the mean load per server below which shards count as equal.
	minBalancedLoad = 16 * channelLoad
)

// candidate is an eligible server with the shards that a plan gives it.
type candidate struct {
	ownerRecord
	weight float64
	shards []int
	cost   int64 // Sum over shards.
}

// computeUtilization returns the cost per weight after addedCost, which may be negative.
func (c *candidate) computeUtilization(addedCost int64) float64 {
	return float64(c.cost+addedCost) / c.weight
}

// plan is an assignment of shards to the eligible servers.
type plan struct {
	candidates []*candidate // In the view's order, which breaks ties.
	orphans    []int        // Shards without an eligible owner.
	// costs holds each shard's load, plus that of one channel for those that have yet to start.
	costs               []int64
	meanCost, tolerance float64 // Of one shard; of the difference of two utilizations.
}

// planClaims returns the shards that view.Self should claim. The owners, loads and weights are all committed, so
// every server computes the same plan, and none waits for another. While their inputs differ, the conditional claim
// picks one of them.
//
// Shards without an eligible owner go to the servers with the lowest load per weight. If there are none
// such and mayRebalance is set, shards move there from the servers with the highest.
func planClaims(view *cluster.View, owners []ownerRecord, loads []int64, mayRebalance bool) (claims []int) {
	p := newPlan(view, owners, loads)
	selfPosition := slices.IndexFunc(p.candidates, func(c *candidate) bool { return c.server == view.Self })
	if selfPosition < 0 {
		return nil
	}
	self := p.candidates[selfPosition]
	computeLimit := func(share float64) int { return max(1, int(share*float64(len(owners)))) }
	// The largest come first, so that the small ones can even out the result.
	slices.SortStableFunc(p.orphans, func(a, b int) int { return cmp.Compare(p.costs[b], p.costs[a]) })
	for _, index := range p.orphans {
		if p.assignOrphan(index, owners[index].server) == self && (len(claims) < computeLimit(handoverShare) || !owners[index].canHandOver(view)) {
			claims = append(claims, index)
		}
	}
	if !mayRebalance || len(p.orphans) > 0 {
		return claims
	}
	// The plan runs to its end, so a server that claims nothing keeps no other from its share.
	for moveCount := 0; moveCount < len(owners) && p.moveShard(); {
		moveCount++
	}
	claims = slices.DeleteFunc(self.shards, func(index int) bool { return owners[index].server == view.Self })
	return claims[:min(len(claims), computeLimit(rebalanceShare))]
}

func newPlan(view *cluster.View, owners []ownerRecord, loads []int64) *plan {
	p := &plan{costs: make([]int64, len(owners))}
	byServer := map[cluster.ServerID]*candidate{}
	var totalWeight, totalLoad float64
	for position, weight := range view.ListEffectiveWeights() {
		if server := view.Servers[position]; server.IsEligible() {
			byServer[server.ID] = &candidate{ownerRecord: ownerRecord{server.ID, server.StartRevision}, weight: weight}
			p.candidates, totalWeight = append(p.candidates, byServer[server.ID]), totalWeight+weight
		}
	}
	for _, load := range loads {
		totalLoad += float64(load)
	}
	if totalLoad < minBalancedLoad*totalWeight {
		loads, totalLoad = make([]int64, len(owners)), 0
	}
	p.meanCost, p.tolerance = channelLoad+totalLoad/float64(len(owners)), toleratedSpread*totalLoad/totalWeight
	for index, owner := range owners {
		p.costs[index] = channelLoad + loads[index]
		// A later start than the view knows is news that the view has yet to receive.
		if c := byServer[owner.server]; c != nil && c.startRevision <= owner.startRevision {
			p.addShard(c, index)
		} else {
			p.orphans = append(p.orphans, index)
		}
	}
	return p
}

func (p *plan) addShard(c *candidate, index int) {
	c.shards, c.cost = append(c.shards, index), c.cost+p.costs[index]
}

// findLeastUtilized returns the candidate other than excluded with the lowest utilization after addedCost, or nil.
func (p *plan) findLeastUtilized(addedCost int64, excluded cluster.ServerID) (least *candidate) {
	for _, c := range p.candidates {
		if c.server != excluded && (least == nil || c.computeUtilization(addedCost) < least.computeUtilization(addedCost)) {
			least = c
		}
	}
	return least
}

// assignOrphan avoids the previous owner: if that restarted before it was declared silent, it has lost its workers
// to the others. With equal costs and weights it chooses like release 0.3, which may run beside this one.
func (p *plan) assignOrphan(index int, previousOwner cluster.ServerID) *candidate {
	successor := cmp.Or(p.findLeastUtilized(p.costs[index], previousOwner), p.candidates[0])
	p.addShard(successor, index)
	return successor
}

// moveShard moves one shard to the least utilized server, from the most utilized one that has a suitable shard, and
// reports whether there was one. A move must lower the higher utilization of the two, so moves never form a cycle.
func (p *plan) moveShard() bool {
	receiver := p.findLeastUtilized(int64(p.meanCost), 0)
	var donor *candidate
	var donorPosition int
	for _, c := range p.candidates {
		utilization := c.computeUtilization(0)
		if utilization <= receiver.computeUtilization(0)+p.tolerance || donor != nil && utilization <= donor.computeUtilization(0) {
			continue
		}
		for position, index := range c.shards {
			if higher := max(c.computeUtilization(-p.costs[index]), receiver.computeUtilization(p.costs[index])); higher < utilization {
				donor, donorPosition, utilization = c, position, higher
			}
		}
	}
	if donor == nil {
		return false
	}
	index := donor.shards[donorPosition]
	donor.shards, donor.cost = slices.Delete(donor.shards, donorPosition, donorPosition+1), donor.cost-p.costs[index]
	p.addShard(receiver, index)
	return true
}
