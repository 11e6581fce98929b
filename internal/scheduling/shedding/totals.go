package shedding

// totals sums the latest reports.
type totals struct {
	capacity, unprovenCapacity         float64
	demand, admitted                   float64
	backlog, abandonedWork, missedWork float64
	workerCount, busyWorkerCount       float64
	busyCapacity                       float64 // Of the slots that encode, or that waiting jobs cannot use.
	largestStep                        float64 // The work of the highest rendition of an average channel.
	slotSpeed                          float64 // The mean capacity of a usable slot.
	isLineApplied                      bool    // Whether admitted was measured under the current line.
}

func (c *Controller) sumReports() totals {
	total, channelCount := totals{isLineApplied: true}, 0
	var slotCount int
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
			total.unprovenCapacity += server.Load.UnprovenCapacity
			total.workerCount += float64(server.Load.WorkerCount)
		}
		total.demand += server.Demand
		total.admitted += server.Admitted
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
	total.slotSpeed /= float64(max(1, slotCount))
	total.largestStep /= float64(max(1, channelCount))
	return total
}
