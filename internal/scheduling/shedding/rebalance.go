package shedding

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
)

const (
	// rebalanceInterval lets released workers appear in their destination's reports before the next plan.
	rebalanceInterval = 6 * ReportInterval
	// minImbalance is the smallest shortfall, relative to a server's fair share, that is corrected.
	minImbalance = 0.005
	// maxSupplyChange is the relative change of capacity between two decisions that postpones moves.
	maxSupplyChange = 0.1
	// backlogHorizon is the time in which a server should work off its backlog with borrowed workers.
	backlogHorizon = 3 * media.TargetDuration
	// standbyShare is the demand assumed for a server with less, relative to the mean.
	standbyShare = 0.4
	// A server with ampleSupplyRatio times the capacity that it needs gets no more, whatever its share.
	// Otherwise the first few broadcasts of an idle cluster would each attract thousands of workers.
	ampleSupplyRatio = 1.5
	// maxStarvationShare is the largest part of a server's workers that goes to one server without workers.
	maxStarvationShare = 0.4
	// maxSlotRatio bounds a server's slots per admitted work, relative to the cluster's. slotRatioNoise widens
	// that, by the inverse root of a server's workers, for small pools of unequal workers.
	maxSlotRatio, slotRatioNoise = 1.05, 3
	// demandWeightGain is the demand weight per second of its admitted work that a server has missed.
	demandWeightGain = 1.0
	maxDemandWeight  = 0.3
	// maxDemandWeightRate is the fastest increase per second.
	maxDemandWeightRate = 0.02
	demandWeightMemory  = timing.Housekeeping
)

// planMoves gives every server capacity in proportion to its admitted demand. One line applies to
// all, so a server below its share would miss deadlines while the others have idle workers.
func (c *Controller) planMoves(now time.Duration, total totals) {
	type balance struct {
		server  *serverState
		surplus float64
	}
	// A server with few shards may receive more at any time, so it gets some of the spare workers.
	minNeed := min(standbyShare*total.admitted, max(0, total.capacity-total.admitted)) / float64(len(c.servers))
	// A share below one worker would move one back and forth, and lose its measurements each time.
	if minNeed*total.workerCount < total.admitted+minNeed*float64(len(c.servers)-1) {
		minNeed = 0
	}
	getNeed := func(server *serverState) float64 {
		if server.Draining || server.isFullySubstituted() {
			return 0
		}
		return max(minNeed, c.sumScheduledWork(server)*(1+server.demandWeight)+server.Load.Backlog/backlogHorizon.Seconds())
	}
	// An overloaded server measures little capacity in its workers, and misses deadlines. More workers would
	// overload it further, and be lost to the other servers (journal/scaling.md). So its slots count anyway.
	minSlotSpeed := total.slotSpeed / (maxSlotRatio + slotRatioNoise*math.Sqrt(float64(len(c.servers))/max(1, total.workerCount)))
	getSupply := func(server *serverState) float64 {
		return max(server.getSupply(), float64(server.Load.UsableSlotCount)*minSlotSpeed*(1+server.demandWeight)+server.incoming)
	}
	var totalNeed, totalSupply float64
	for _, server := range c.servers {
		totalNeed += getNeed(server)
		totalSupply += getSupply(server)
	}
	if totalNeed == 0 || totalSupply == 0 || !total.isLineApplied {
		return
	}
	// With spare capacity a larger imbalance is harmless, and every move costs a reconnect.
	tolerance := min(max(minImbalance, (1-totalNeed/totalSupply)/8), 0.1)
	var donors, recipients []balance
	hasDrainingDonor := slices.ContainsFunc(c.servers, func(s *serverState) bool { return s.Draining && s.Load.WorkerCount > 0 })
	for _, server := range c.servers {
		share := totalSupply * getNeed(server) / totalNeed
		surplus := getSupply(server) - share
		isShort := -surplus > tolerance*share && getSupply(server) < ampleSupplyRatio*getNeed(server)
		if surplus > 0 { // A move is in the donor's measure.
			surplus *= server.getSupply() / getSupply(server)
		}
		switch {
		case surplus > 0 && server.needsWorker(): // It keeps one worker, however small its share.
			if workerCount := float64(server.Load.WorkerCount); workerCount > 1 {
				donors = append(donors, balance{server, min(surplus, server.getSupply()*(1-1/workerCount))})
			}
		case surplus > 0:
			donors = append(donors, balance{server, surplus})
		case isShort || hasDrainingDonor && surplus < 0:
			recipients = append(recipients, balance{server, surplus})
		}
	}
	slices.SortStableFunc(donors, func(a, b balance) int { return cmp.Compare(b.surplus, a.surplus) })
	slices.SortStableFunc(recipients, func(a, b balance) int { return cmp.Compare(a.surplus, b.surplus) })
	for _, recipient := range recipients {
		for deficit := -recipient.surplus; deficit > 0 && len(donors) > 0; {
			donor := &donors[0]
			capacity := min(deficit, donor.surplus)
			deficit -= capacity
			move := Move{To: recipient.server.Server, Capacity: capacity}
			if donor.surplus -= capacity; donor.surplus <= 0 {
				donors = donors[1:]
				if donor.server.Draining {
					move.Capacity = math.MaxFloat32
				}
			}
			donor.server.moves = append(donor.server.moves, move)
			c.nextRebalanceAt = now + rebalanceInterval
		}
	}
}

// updateDemandWeights shifts workers to a server that misses deadlines while others do not. Its slow disk
// or processor makes transfers slow, so it gets less from the same workers. Otherwise the budget's
// feedback would shed on all servers until that one has relief.
func (c *Controller) updateDemandWeights(elapsed time.Duration) {
	lowest := maxDemandWeight
	for _, server := range c.servers {
		if server.Admitted > 0 {
			server.demandWeight += min(demandWeightGain*server.missedWork/server.Admitted, maxDemandWeightRate*elapsed.Seconds())
		}
		lowest = min(lowest, server.demandWeight)
	}
	for _, server := range c.servers {
		server.demandWeight = min(server.demandWeight-lowest, maxDemandWeight) * math.Exp(-elapsed.Seconds()/demandWeightMemory.Seconds())
	}
}

// planStarvationMoves gives each server that needs a worker and has none its share of the largest
// server's workers, and at least one. Nothing that postpones planMoves applies here: an inexact move
// costs a reconnect, but a server without a worker misses even the lowest rendition.
func (c *Controller) planStarvationMoves(now time.Duration, total totals) {
	for _, starved := range c.servers {
		if !starved.needsWorker() || starved.Load.WorkerCount > 0 || starved.incoming > 0 || now < starved.nextStarvationMoveAt {
			continue
		}
		donor := slices.MaxFunc(c.servers, func(a, b *serverState) int { return cmp.Compare(a.countRemainingWorkers(), b.countRemainingWorkers()) })
		// A server's last worker would only move back and forth, and a pool that small is about to get a delegate.
		if remainingCount := donor.countRemainingWorkers(); remainingCount == 0 || remainingCount == 1 && c.tuning.Delegation {
			continue
		}
		share := max(1/float64(donor.Load.WorkerCount), min(starved.Admitted/max(total.admitted, 1), maxStarvationShare))
		if starved.isFullySubstituted() { // One worker suffices to notice that the server is reachable again.
			share = 1 / float64(donor.Load.WorkerCount)
		}
		donor.moves = append(donor.moves, Move{To: starved.Server, Capacity: share * (donor.Load.Capacity + donor.Load.UnprovenCapacity)})
		starved.nextStarvationMoveAt, c.nextRebalanceAt = now+rebalanceInterval, now+rebalanceInterval
	}
}

// needsWorker also considers the queue, because a new owner counts a channel's demand only from its next segment.
func (s *serverState) needsWorker() bool {
	return !s.Draining && (s.Admitted > 0 || s.Load.QueuedJobCount > 0)
}

// countRemainingWorkers assumes that each pending move takes one worker.
func (s *serverState) countRemainingWorkers() int { return max(0, s.Load.WorkerCount-len(s.moves)) }

// getSupply returns the capacity that the server has or is about to have. A worker that has just
// arrived is both incoming and unproven.
func (s *serverState) getSupply() float64 {
	return s.Load.Capacity + max(s.incoming, s.Load.UnprovenCapacity)
}
