package etcd

import (
	"time"

	"github.com/pocket-arena/sparecast/internal/platform/budget"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
)

const (
	// The reserve covers several elections. A group that is overloaded, or has no quorum, exhausts it.
	successesPerRetry, reservedRetryCount = 5, 200
	// unbudgetedRetryDelay applies once every attempt of a call has failed and the budget is spent.
	unbudgetedRetryDelay = 3 * timing.Poll
	retryDelay           = 10 * time.Millisecond
)

// attemptSchedule decides when one call starts its extra attempts. Each needs the budget, except
// for one per member after a new leader was elected, and for a delayed one when no attempt is pending.
type attemptSchedule struct {
	retries     *budget.Budget
	memberCount int
	hedgeDelay  time.Duration
	// transferTime is the extra time that a large message needs. backoff starts at it and doubles with
	// each attempt under the same leader, or the copies of a slow message would crowd each other out.
	transferTime, backoff time.Duration
	backoffEnd            time.Time

	leader                     memberID
	startedCount, pendingCount int
	cycleStart                 int // The index of an attempt on the preferred member.
	exemptCount                int // Attempts that need no budget.
	lastStart                  time.Time
}

// restartCycle makes the next attempt use the preferred member again.
func (s *attemptSchedule) restartCycle() { s.cycleStart = s.startedCount }

// selectMember returns the rank of the member for the attempt with the given index.
func (s *attemptSchedule) selectMember(index int) int { return (index - s.cycleStart) % s.memberCount }

// recordStart returns the index of the attempt.
func (s *attemptSchedule) recordStart() int {
	s.startedCount++
	s.pendingCount++
	s.lastStart = time.Now()
	return s.startedCount - 1
}

// recordFailure reports whether the attempt was the newest, which is repeated after delay.
func (s *attemptSchedule) recordFailure(index int) (delay time.Duration, isNewest bool) {
	s.pendingCount--
	if index != s.startedCount-1 {
		return 0, false
	}
	s.backoff, s.backoffEnd = s.transferTime, time.Time{}
	return min(retryDelay*time.Duration(1+s.startedCount/s.memberCount), s.hedgeDelay), true
}

// decideAttempt reports whether to start an attempt now, and the delay until the next decision.
func (s *attemptSchedule) decideAttempt(leader memberID) (delay time.Duration, isAllowed bool) {
	hasLeaderChanged := leader != s.leader
	s.leader = leader
	if hasLeaderChanged && leader != 0 {
		s.exemptCount = s.memberCount
	}
	switch {
	case !hasLeaderChanged && s.transferTime > 0 && time.Now().Before(s.backoffEnd):
		return s.hedgeDelay, false
	case s.exemptCount > 0:
		s.exemptCount--
	case !s.retries.TryWithdraw() && (s.pendingCount > 0 || time.Since(s.lastStart) < unbudgetedRetryDelay):
		return minHedgeDelay, false
	}
	if hasLeaderChanged {
		s.backoff = s.transferTime
	} else {
		s.backoff *= 2
	}
	s.backoffEnd = time.Now().Add(s.backoff)
	return s.hedgeDelay, true
}
