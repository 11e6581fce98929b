package shedding

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/pocket-arena/sparecast/internal/media"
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
	// From minStandbyWorkerCount workers per server, each server keeps one even if none is spare.
	minStandbyWorkerCount = 20
	// A server with ampleSupplyRatio times the capacity that it needs gets no more, whatever its share.
	// Otherwise the first few broadcasts of an idle cluster would each attract thousands of workers.
	ampleSupplyRatio = 1.5
	// maxSlotRatio bounds a server's slots per admitted work, relative to the cluster's. slotRatioNoise widens
	// that, by the inverse root of a server's workers, for small pools of unequal workers.
	maxSlotRatio, slotRatioNoise = 1.05, 3
	// A server below maxGrowingShare of its fair demand may be receiving shards. Its workers are in full use moveTime after
	// their move is planned, so it gets them for the demand that its growth over growthWindow will have reached then.
	maxGrowingShare        = 0.9
	growthWindow, moveTime = media.TargetDuration / 2, 3 * media.TargetDuration / 2
)

// planMoves gives every server capacity in proportion to its admitted demand. One line applies to
// all, so a server below its share would miss deadlines while the others have idle workers.
func (c *Controller) planMoves(now time.Duration, total totals) {
	type balance struct {
		server  *serverState
		surplus float64
	}
	// A server with few shards may receive more at any time, so it gets some of the spare workers, by its weight.
	minNeed := min(standbyShare*total.admitted, max(0, total.capacity-total.admitted)) / float64(len(c.servers))
	// A share below one worker would move one back and forth, and lose its measurements each time.
	if minNeed*total.workerCount < total.admitted+minNeed*float64(len(c.servers)-1) {
		minNeed = 0
	}
	// A returned server gets its first worker before its shards, because all others wait for that one.
	if total.workerCount >= float64(minStandbyWorkerCount*len(c.servers)) {
		minNeed = max(minNeed, total.admitted/total.workerCount)
	}
	var totalWeight float64
	for _, server := range c.servers {
		totalWeight += server.getWeight()
		server.demandShares.addSample(now, server.Demand/max(1, total.demand))
		if server.needsWorker() || !server.Draining && minNeed > 0 {
			c.planFirstMove(now, server)
		}
	}
	if now < c.nextRebalanceAt {
		return
	}
	getNeed := func(server *serverState) float64 {
		if server.Draining || !server.hasWorkers() {
			return 0
		}
		admitted := server.Admitted
		if !total.isLineApplied { // The reports are under different lines, as throughout a gradual change of the pool.
			admitted = server.Demand * total.admitted / max(1, total.demand)
		}
		admitted += total.admitted * server.forecastShareGrowth(now, server.getWeight()/totalWeight)
		return max(minNeed*server.getWeight(), admitted+server.assignedWork+server.Load.Backlog/backlogHorizon.Seconds())
	}
	// An overloaded server measures little capacity in its workers, and misses deadlines. More workers would
	// overload it further, and be lost to the other servers (journal/scaling.md). So its slots count anyway.
	minSlotSpeed := total.slotSpeed / (maxSlotRatio + slotRatioNoise*math.Sqrt(float64(len(c.servers))/max(1, total.workerCount)))
	getSupply := func(server *serverState) float64 {
		return max(server.getSupply(), float64(server.Load.UsableSlotCount)*minSlotSpeed+server.incoming)
	}
	var totalNeed, totalSupply float64
	for _, server := range c.servers {
		totalNeed += getNeed(server)
		totalSupply += getSupply(server)
	}
	if totalNeed == 0 || totalSupply == 0 {
		return
	}
	// With spare capacity a larger imbalance is harmless, and every move costs a reconnect.
	tolerance := min(max(minImbalance, (1-totalNeed/totalSupply)/8), 0.1)
	if !total.isLineApplied {
		tolerance = 0.1
	}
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

// forecastShareGrowth returns the part of the cluster's demand that the server will gain within moveTime.
func (s *serverState) forecastShareGrowth(now time.Duration, fairShare float64) float64 {
	share := s.demandShares.findFirst(now)
	if share >= maxGrowingShare*fairShare {
		return 0
	}
	return min(fairShare-share, max(0, share-s.demandShares.findFirst(0))*float64(moveTime)/float64(growthWindow))
}

// planFirstMove sends one worker to a server without any. The others follow once that one has shown that the server is reachable.
func (c *Controller) planFirstMove(now time.Duration, recipient *serverState) {
	donor := slices.MaxFunc(c.servers, func(a, b *serverState) int { return cmp.Compare(a.countRemainingWorkers(), b.countRemainingWorkers()) })
	// A server's last worker would only move back and forth.
	if !recipient.hasWorkers() && donor.hasWorkers() && recipient.incoming == 0 && now >= recipient.nextFirstMoveAt && donor.countRemainingWorkers() > 1 {
		donor.moves = append(donor.moves, Move{To: recipient.Server, Capacity: (donor.Load.Capacity + donor.Load.UnprovenCapacity) / float64(donor.Load.WorkerCount)})
		recipient.nextFirstMoveAt = now + rebalanceInterval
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
