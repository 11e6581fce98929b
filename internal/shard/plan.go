package shard

import (
	"cmp"
	"slices"

	"github.com/pocket-arena/sparecast/internal/cluster"
)

// handoverShare is the share of all shards that one claim takes from a draining server, which serves the
// others meanwhile. A shard is unavailable while it loads, and the loads of one claim delay each other.
const handoverShare = 1.0 / 32

// rebalanceShare is the same for a claim from a healthy server, so that balancing takes as long with any shard count.
const rebalanceShare = handoverShare / 2

// planClaims returns the shards that view.Self should claim. Every server computes the same plan
// from the same inputs; while their inputs differ, the conditional claim picks one of them.
//
// Shards without an eligible owner go to the other servers with the fewest. If there are none such and
// mayRebalance is set, a server that is two or more shards below the most loaded takes some from it.
func planClaims(view *cluster.View, owners []ownerRecord, mayRebalance bool) (claims []int) {
	type candidate struct {
		ownerRecord
		shards []int
	}
	var candidates []*candidate
	var self *candidate
	for _, server := range view.ListEligible(0) {
		candidates = append(candidates, &candidate{ownerRecord: ownerRecord{server.ID, server.StartRevision}})
		if server.ID == view.Self {
			self = candidates[len(candidates)-1]
		}
	}
	if self == nil {
		return nil
	}
	var orphans []int
	for index, owner := range owners {
		position := slices.IndexFunc(candidates, func(c *candidate) bool {
			// A later start than the view knows is news that the view has yet to receive.
			return c.server == owner.server && c.startRevision <= owner.startRevision
		})
		if position < 0 {
			orphans = append(orphans, index)
		} else {
			candidates[position].shards = append(candidates[position].shards, index)
		}
	}
	compareLoad := func(a, b *candidate) int { return cmp.Compare(len(a.shards), len(b.shards)) }
	handoverLimit := max(1, int(handoverShare*float64(len(owners))))
	for _, index := range orphans {
		// A server that restarted before it was declared silent has lost its workers to the others.
		successors := slices.DeleteFunc(slices.Clone(candidates), func(c *candidate) bool { return c.server == owners[index].server })
		if len(successors) == 0 {
			successors = candidates
		}
		leastLoaded := slices.MinFunc(successors, compareLoad)
		leastLoaded.shards = append(leastLoaded.shards, index)
		if leastLoaded == self && (len(claims) < handoverLimit || !owners[index].canHandOver(view)) {
			claims = append(claims, index)
		}
	}
	mostLoaded, leastLoaded := slices.MaxFunc(candidates, compareLoad), slices.MinFunc(candidates, compareLoad)
	// The least loaded server may lack the CPU time to take any, so one below its share does not wait for it.
	isUnderloaded := len(self.shards) == len(leastLoaded.shards) || len(self.shards) < len(owners)/len(candidates)
	if mayRebalance && len(orphans) == 0 && isUnderloaded && len(mostLoaded.shards) >= len(self.shards)+2 {
		count := min(max(1, int(rebalanceShare*float64(len(owners)))), (len(mostLoaded.shards)-len(self.shards))/2)
		for offset := range count {
			claims = append(claims, mostLoaded.shards[(int(view.Self)+offset)%len(mostLoaded.shards)])
		}
	}
	return claims
}
