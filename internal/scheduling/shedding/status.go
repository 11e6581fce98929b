package shedding

import "github.com/pocket-arena/sparecast/internal/cluster"

// Status is the controller's view of the cluster. Capacity and demand are work per second.
type Status struct {
	Line Line `json:"line"`
	// ShedShare is the part of the demand for Line.Rendition that is shed, within the line's class.
	ShedShare             float64        `json:"shed_share"`
	ProtectedChannelCount int            `json:"protected_channel_count"`
	EconomyChannelCount   int            `json:"economy_channel_count"`
	Capacity              float64        `json:"capacity"`
	Demand                float64        `json:"demand"`
	Admitted              float64        `json:"admitted"`
	Backlog               float64        `json:"backlog"`
	ChannelCount          int            `json:"channel_count"`
	WorkerCount           int            `json:"worker_count"`
	SlotCount             int            `json:"slot_count"`
	Servers               []ServerStatus `json:"servers"`
}

// ServerStatus is one server's part of a Status.
type ServerStatus struct {
	Server       cluster.ServerID `json:"server"`
	Capacity     float64          `json:"capacity"` // Includes workers on their way to the server.
	Demand       float64          `json:"demand"`
	Admitted     float64          `json:"admitted"`
	ChannelCount int              `json:"channel_count"`
	WorkerCount  int              `json:"worker_count"`
}

// GetStatus returns the sums of the latest reports.
func (c *Controller) GetStatus() Status {
	status := Status{Line: c.line, ShedShare: c.computeShedShare(), Servers: make([]ServerStatus, 0, len(c.servers))}
	for _, server := range c.servers {
		capacity := server.Load.Capacity + server.incoming
		status.Servers = append(status.Servers, ServerStatus{
			Server: server.Server, Capacity: capacity, Demand: server.Demand, Admitted: server.Admitted,
			ChannelCount: server.ChannelCount, WorkerCount: server.Load.WorkerCount,
		})
		status.Capacity += capacity
		status.Demand += server.Demand
		status.Admitted += server.Admitted
		status.Backlog += server.Load.Backlog
		status.ChannelCount += server.ChannelCount
		status.ProtectedChannelCount += server.ProtectedChannelCount
		status.EconomyChannelCount += server.EconomyChannelCount
		status.WorkerCount += server.Load.WorkerCount
		status.SlotCount += server.Load.SlotCount
	}
	return status
}

func (c *Controller) computeShedShare() float64 {
	var shed, demand float64
	for _, server := range c.servers {
		for _, group := range server.Groups {
			if rendition := c.line.Rendition; rendition < len(group.Work) && group.Rank.IsProtected == c.line.Rank.IsProtected {
				demand += float64(group.Work[rendition])
				if c.line.selectJobs(group.Rank, len(group.Work)).Count == rendition {
					shed += float64(group.Work[rendition])
				}
			}
		}
	}
	return shed / max(demand, 1)
}
