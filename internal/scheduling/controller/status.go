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
// pixels per second. Every server receives it, so its size must not grow with their number.
type Status struct {
	shedding.Status
	Controller string `json:"controller"` // The server's name; "" before the first answer.
	// AgeSeconds is the time since this server received the status: at most 1 while the controller answers.
	AgeSeconds float64 `json:"age_seconds"`

	VerifiedWorkerCount int `json:"verified_worker_count"`
	BusySlotCount       int `json:"busy_slot_count"`
	QueuedJobCount      int `json:"queued_job_count"`

	Pools       []scheduler.PoolStatus `json:"pools"` // Sorted by name.
	Quarantined []dispatch.WorkerName  `json:"quarantined,omitempty"`
	Quarantines []dispatch.Quarantine  `json:"quarantines,omitempty"`
}

func buildStatus(view *cluster.View, totals shedding.Status, servers map[cluster.ServerID]dispatch.Status) Status {
	status := Status{Status: totals, Controller: view.GetSelf().Name, Pools: []scheduler.PoolStatus{}}
	remainingTimes := make(map[dispatch.WorkerName]time.Duration)
	for _, details := range servers {
		load := details.Load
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
