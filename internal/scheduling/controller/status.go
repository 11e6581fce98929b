package controller

import (
	"cmp"
	"slices"
	"time"

	"github.com/pocket-arena/sparecast/internal/cluster"
	"github.com/pocket-arena/sparecast/internal/scheduling/dispatch"
	"github.com/pocket-arena/sparecast/internal/scheduling/scheduler"
	"github.com/pocket-arena/sparecast/internal/scheduling/shedding"
)

// Status is the cluster as the controller sees it. Capacity and demand are cost-weighted output
// pixels per second.
type Status struct {
	Controller string `json:"controller"` // The server's name; "" before the first answer.
	// AgeSeconds is the time since this server received the status: at most 1 while the controller answers.
	AgeSeconds float64       `json:"age_seconds"`
	Line       shedding.Line `json:"line"`
	ShedShare  float64       `json:"shed_share"` // Of the demand for Line.Rendition.
	Capacity   float64       `json:"capacity"`
	Demand     float64       `json:"demand"`   // Of the full ladder.
	Admitted   float64       `json:"admitted"` // The part of Demand that Line does not shed.

	ChannelCount          int `json:"channel_count"`
	ProtectedChannelCount int `json:"protected_channel_count"`
	EconomyChannelCount   int `json:"economy_channel_count"`
	WorkerCount           int `json:"worker_count"`
	VerifiedWorkerCount   int `json:"verified_worker_count"`
	SlotCount             int `json:"slot_count"`
	BusySlotCount         int `json:"busy_slot_count"`
	QueuedJobCount        int `json:"queued_job_count"`

	Servers     []ServerStatus         `json:"servers"` // Sorted by name.
	Pools       []scheduler.PoolStatus `json:"pools"`   // Sorted by name.
	Quarantined []dispatch.WorkerName  `json:"quarantined,omitempty"`
	Quarantines []dispatch.Quarantine  `json:"quarantines,omitempty"`
}

// ServerStatus is one server's part of a Status.
type ServerStatus struct {
	Name string `json:"name"`
	shedding.ServerStatus
	SlotCount      int `json:"slot_count"`
	BusySlotCount  int `json:"busy_slot_count"`
	QueuedJobCount int `json:"queued_job_count"`
}

func buildStatus(view *cluster.View, totals shedding.Status, servers map[cluster.ServerID]dispatch.Status) *Status {
	status := &Status{
		Line: totals.Line, ShedShare: totals.ShedShare, Capacity: totals.Capacity, Demand: totals.Demand, Admitted: totals.Admitted,
		ChannelCount: totals.ChannelCount, WorkerCount: totals.WorkerCount, SlotCount: totals.SlotCount,
		ProtectedChannelCount: totals.ProtectedChannelCount, EconomyChannelCount: totals.EconomyChannelCount,
		Pools: []scheduler.PoolStatus{},
	}
	remainingTimes := make(map[dispatch.WorkerName]time.Duration)
	for _, reported := range totals.Servers {
		server, _ := view.FindServer(reported.Server)
		details := servers[reported.Server]
		load := details.Load
		status.Servers = append(status.Servers, ServerStatus{
			Name: server.Name, ServerStatus: reported,
			SlotCount: load.SlotCount, BusySlotCount: load.BusySlotCount, QueuedJobCount: load.QueuedJobCount,
		})
		status.BusySlotCount += load.BusySlotCount
		status.QueuedJobCount += load.QueuedJobCount
		status.VerifiedWorkerCount += details.VerifiedCount
		for _, name := range details.Quarantined {
			remainingTimes[name] = max(remainingTimes[name], 0)
		}
		for _, quarantine := range details.Quarantines {
			remainingTimes[quarantine.WorkerName] = max(remainingTimes[quarantine.WorkerName], quarantine.Remaining)
		}
		for _, pool := range details.Pools {
			status.addPool(pool)
		}
	}
	for name, remaining := range remainingTimes {
		status.Quarantined = append(status.Quarantined, name)
		status.Quarantines = append(status.Quarantines, dispatch.Quarantine{WorkerName: name, Remaining: remaining})
	}
	slices.SortFunc(status.Servers, func(a, b ServerStatus) int { return cmp.Compare(a.Name, b.Name) })
	return status
}

func (s *Status) addPool(part scheduler.PoolStatus) {
	index, found := slices.BinarySearchFunc(s.Pools, part.Name, func(p scheduler.PoolStatus, name string) int { return cmp.Compare(p.Name, name) })
	if !found {
		s.Pools = slices.Insert(s.Pools, index, scheduler.PoolStatus{Name: part.Name})
	}
	sum := &s.Pools[index]
	sum.WorkerCount += part.WorkerCount
	sum.SlotCount += part.SlotCount
	sum.BusySlotCount += part.BusySlotCount
	sum.Capacity += part.Capacity
}
