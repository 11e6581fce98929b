package scheduler

import (
	"time"

	"github.com/pocket-arena/sparecast/internal/platform/timing"
	"github.com/pocket-arena/sparecast/internal/scheduling/job"
)

// slowTransferTime is the time for an attempt's fetch and upload above which they count as slow.
const slowTransferTime = timing.Failure

// TransferCounts describe the network path between a server and its workers. Each attempt counts at most once.
type TransferCounts struct {
	Fast int `json:"fast"`
	Slow int `json:"slow"`
}

// RecordWaiting reports that a worker is still fetching a bundle's input, or has no slot for it.
func (s *Scheduler) RecordWaiting(now time.Duration, workerID WorkerID, bundle job.Bundle) {
	if a := s.findReportedAttempt(now, workerID, bundle); a != nil {
		s.countTransfer(a, false)
	}
}

// countTransfer is called while an attempt's worker reports that the encode has not begun, during its upload,
// and at its delivery. A wait for a slot is no transfer time, so an attempt that had none free does not count.
func (s *Scheduler) countTransfer(a *attempt, isDelivered bool) {
	if a.isTransferCounted || !a.hadFreeSlot || a.isInherited {
		return
	}
	if s.now-a.assignedAt-a.encodeTime > slowTransferTime {
		a.isTransferCounted = true
		s.transferCounts.Slow++
	} else if isDelivered {
		s.transferCounts.Fast++
	}
}
