package scheduler

import (
	"time"

	"github.com/pocket-arena/sparecast/internal/media"
)

// If many transfers are late at once, the cause is this server, or a link that they share. A second attempt or
// a shorter slice would then wait just as long, and its own transfers would prolong the congestion.

const (
	// A congestion takes minCongestedCount late transfers, on minCongestedShare of the busy workers. The
	// hidden queues of a few workers with false slots are none.
	minCongestedShare = 0.3
	minCongestedCount = 4
	congestionHold    = media.TargetDuration
	// toleratedTransferDelay is how much longer than predicted a slow link can take for a fetch or an upload.
	toleratedTransferDelay = 2 * DefaultHeartbeatInterval
)

func (s *Scheduler) isCongested() bool { return s.now < s.congestedUntil }

// ReportCongestion tells the scheduler that the server's links or cores are nearly full, before many transfers are late.
func (s *Scheduler) ReportCongestion(now time.Duration) {
	s.congestedUntil = max(s.congestedUntil, now+congestionHold/4)
}

// reviewCongestion is called by each sweep.
func (s *Scheduler) reviewCongestion() {
	var busyWorkerCount, lateWorkerCount, lateAttemptCount int
	for _, w := range s.workers {
		if len(w.attempts) == 0 || w.liveness != responsive {
			continue
		}
		previousCount := lateAttemptCount
		for _, a := range w.attempts {
			if a.getTransferDelay(s.now) > toleratedTransferDelay {
				lateAttemptCount++
			}
		}
		busyWorkerCount, lateWorkerCount = busyWorkerCount+1, lateWorkerCount+min(1, lateAttemptCount-previousCount)
	}
	if lateAttemptCount >= minCongestedCount && float64(lateWorkerCount) > minCongestedShare*float64(busyWorkerCount) {
		s.congestedUntil = s.now + congestionHold
	}
}

// getTransferDelay returns for how long the attempt's fetch or upload has been overdue.
func (a *attempt) getTransferDelay(now time.Duration) time.Duration {
	if a.phase == uploading {
		return now - a.predictDelivery()
	}
	return a.startDelay
}
