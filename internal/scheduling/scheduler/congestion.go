package scheduler

import (
	"time"

	"github.com/pocket-arena/sparecast/internal/media"
)

// If many transfers are late at once, the cause is this server, or a link that they share. A second attempt or
// a shorter slice would then wait just as long, and its own transfers would prolong the congestion.

const (
	// minCongestedShare and minCongestedCount are the attempts with a late transfer that make a congestion.
	minCongestedShare = 0.3
	minCongestedCount = 4
	congestionHold    = media.TargetDuration
	// toleratedTransferDelay is how much longer than predicted a slow link can take for a fetch or an upload.
	toleratedTransferDelay = 2 * DefaultHeartbeatInterval
)

func (s *Scheduler) isCongested() bool { return s.now < s.congestedUntil }

// reviewCongestion is called by each sweep.
func (s *Scheduler) reviewCongestion() {
	var busyCount, lateCount int
	for _, w := range s.workers {
		for _, a := range w.attempts {
			if w.liveness == responsive && a.phase != waiting {
				if busyCount++; a.getTransferDelay(s.now) > toleratedTransferDelay {
					lateCount++
				}
			}
		}
	}
	if s.tuning.BoundedMatching && lateCount >= minCongestedCount && float64(lateCount) > minCongestedShare*float64(busyCount) {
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
