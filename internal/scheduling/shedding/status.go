package shedding

import (
	"cmp"
	"slices"
)

// Status is the controller's view of the cluster. Capacity and demand are work per second. Every server
// receives it, so it has no element per server.
type Status struct {
	Line Line `json:"line"`
	// ShedShare is the part of the demand for Line.PixelRate that is shed, within the line's class.
	ShedShare             float64 `json:"shed_share"`
	ProtectedChannelCount int     `json:"protected_channel_count"`
	EconomyChannelCount   int     `json:"economy_channel_count"`
	SlowChannelCount      int     `json:"slow_channel_count,omitempty"`
	Capacity              float64 `json:"capacity"`
	Demand                float64 `json:"demand"`
	Admitted              float64 `json:"admitted"`
	Backlog               float64 `json:"backlog"`
	ChannelCount          int     `json:"channel_count"`
	WorkerCount           int     `json:"worker_count"`
	SlotCount             int     `json:"slot_count"`
	// Bottleneck is set while the servers, rather than the workers, limit Admitted.
	Bottleneck Bottleneck `json:"bottleneck,omitempty"`
}

// GetStatus returns the sums of the latest reports.
func (c *Controller) GetStatus() Status {
	status := Status{Line: c.line, ShedShare: c.computeShedShare()}
	if c.saturation.isActive {
		status.Bottleneck = cmp.Or(c.saturation.bottleneck, BottleneckWrites)
	}
	for _, server := range c.servers {
		status.Capacity += server.Load.Capacity + server.incoming
		status.Demand += server.Demand
		status.Admitted += server.Admitted
		status.Backlog += server.Load.Backlog
		status.ChannelCount += server.ChannelCount
		status.ProtectedChannelCount += server.ProtectedChannelCount
		status.EconomyChannelCount += server.EconomyChannelCount
		status.SlowChannelCount += server.SlowChannelCount
		status.WorkerCount += server.Load.WorkerCount
		status.SlotCount += server.Load.SlotCount
	}
	return status
}

func (c *Controller) computeShedShare() float64 {
	var shed, demand float64
	for _, server := range c.servers {
		index, found := slices.BinarySearch(server.PixelRates, c.line.PixelRate)
		for _, group := range server.Groups {
			if found && index < len(group.Work) && group.Rank.IsProtected == c.line.Rank.IsProtected {
				if demand += float64(group.Work[index]); c.line.Action == ActionShed && group.Rank.Compare(c.line.Rank) <= 0 {
					shed += float64(group.Work[index])
				}
			}
		}
	}
	return shed / max(demand, 1)
}
