package shedding

import (
	"slices"

	"github.com/pocket-arena/sparecast/internal/scheduling/scheduler"
)

// totals sums the latest reports.
type totals struct {
	capacity, unprovenCapacity         float64
	movingCapacity                     float64 // The part of capacity that is between two servers.
	demand, admitted                   float64
	slowWork                           float64 // In addition to admitted.
	backlog, abandonedWork, missedWork float64
	workerCount, busyWorkerCount       float64
	busyCapacity                       float64 // Of the slots that encode, or that waiting jobs cannot use.
	largestStep                        float64 // The work of the highest rendition of an average channel.
	slotSpeed                          float64 // The mean capacity of a usable slot.
	lossRate                           float64 // The share of the slots that has kept leaving per second.
	// hasOverdueReport is set while a server may have failed, whose workers then also count as unproven at the others.
	hasOverdueReport bool
	isLineApplied    bool // Whether admitted was measured under the current line.
}

func (c *Controller) sumReports() totals {
	total, channelCount := totals{isLineApplied: true}, 0
	var slotCount int
	var losses scheduler.Losses
	for _, server := range c.servers {
		server.incoming = 0
	}
	for _, server := range c.servers {
		for destination, capacity := range server.Load.Outgoing {
			if index, found := c.findServer(destination); found {
				c.servers[index].incoming += capacity
			}
		}
	}
	for _, server := range c.servers {
		total.capacity += server.Load.Capacity + server.incoming
		if server.Load.Unreachable[c.soleScheduler] == 0 { // Otherwise its workers are idle because they get no job.
			total.unprovenCapacity += max(0, server.Load.UnprovenCapacity-server.incoming) // A worker that has just arrived is both.
			total.workerCount += float64(server.Load.WorkerCount)
		}
		total.hasOverdueReport = total.hasOverdueReport || c.decidedAt-server.reportedAt > ReportInterval*3/2
		total.movingCapacity += server.incoming
		total.demand += server.Demand
		for index, share := range server.Load.Losses.Recent {
			losses.Recent[index] += share * server.Load.Capacity
		}
		total.admitted += server.Admitted
		total.slowWork += server.SlowWork
		total.backlog += server.Load.Backlog
		total.missedWork += server.missedWork
		total.abandonedWork += server.abandonedWork
		busyShare := 1.0
		if load := &server.Load; load.QueuedJobCount == 0 {
			busyShare = min(1, float64(load.BusySlotCount)/float64(max(1, load.UsableSlotCount)))
		}
		total.busyCapacity += busyShare * (server.Load.Capacity + server.incoming)
		total.slotSpeed += server.Load.Capacity + server.Load.UnprovenCapacity
		slotCount += server.Load.UsableSlotCount
		channelCount += server.ChannelCount
		for _, group := range server.Groups {
			if work := group.getCheapestWork(); len(work) > 0 {
				total.largestStep += float64(work[len(work)-1])
			}
		}
		total.busyWorkerCount += float64(server.Load.BusyWorkerCount)
		total.isLineApplied = total.isLineApplied && server.Line == c.line
		server.abandonedWork, server.missedWork = 0, 0
	}
	total.lossRate = slices.Min(losses.Recent[:]) / max(1, total.capacity) / scheduler.LossInterval.Seconds()
	total.slotSpeed /= float64(max(1, slotCount))
	total.largestStep /= float64(max(1, channelCount))
	return total
}
