package part

import (
	"syscall"
	"time"

	"github.com/pocket-arena/sparecast/internal/tools/bench/audience"
	"github.com/pocket-arena/sparecast/internal/tools/bench/link"
	"github.com/pocket-arena/sparecast/internal/tools/scenario"
)

// CountConnections returns the peak number of connections of a plan's publishers and workers.
func CountConnections(plan *scenario.Plan, hasWorkers bool) int {
	changes := make([]int, plan.Duration/time.Second+2)
	addMember := func(start, end time.Duration, exit scenario.Exit, connectionCount int) {
		if exit == scenario.ExitSilent {
			end += link.SilenceDuration
		}
		changes[start/time.Second] += connectionCount
		changes[min(end, plan.Duration)/time.Second+1] -= connectionCount
	}
	for _, channel := range plan.Channels {
		for _, broadcast := range channel.Broadcasts {
			addMember(broadcast.Start, broadcast.End, broadcast.Exit, 2) // The second is for hedges.
		}
	}
	for index := 0; hasWorkers && index < len(plan.Workers); index++ {
		worker := &plan.Workers[index]
		// The control stream, an idle connection to the successor, and a download and an upload for each slot.
		addMember(worker.Start, worker.GetStopTime(), worker.Exit, 2+2*worker.Slots)
	}
	peak, current := 0, 0
	for _, change := range changes {
		current += change
		peak = max(peak, current)
	}
	return peak
}

// CountRequiredParts returns the fewest parts that keep each process within descriptorLimit.
func CountRequiredParts(plan *scenario.Plan, hasWorkers bool, serverCount, descriptorLimit int) int {
	const minAvailable = 256
	// Members are not spread exactly evenly, and a worker that moves briefly uses two servers.
	available := max(minAvailable, (descriptorLimit-audience.MaxTransferConnections-2*serverCount)*9/10)
	required := CountConnections(plan, hasWorkers) + 2*serverCount*(plan.RankCount/audience.CountChannelsPerConnection(serverCount)+1)
	return (required + available - 1) / available
}

// GetDescriptorLimit returns the number of descriptors that this process may open.
func GetDescriptorLimit() int {
	var limit syscall.Rlimit
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // It fails only for an invalid argument.
	return int(min(limit.Cur, 1<<30))
}
