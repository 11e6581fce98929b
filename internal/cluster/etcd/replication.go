package etcd

import (
	"context"
	"time"

	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
)

const (
	confirmationInterval = timing.Heartbeat
	maxConfirmationAge   = timing.Failure
	// stalledTimeout exceeds the 2.5 s after which a server gives up its quorum by more than
	// confirmationInterval, so that a failure of the whole group is reported as the loss of the quorum.
	stalledTimeout = timing.Failover
)

// confirmation is a linearizable read that a voter has served itself. It proves that messages passed
// to and from the leader, and that the member had applied every entry committed before start.
type confirmation struct{ start, end time.Time }

func (i *instance) isCaughtUp() bool { return i.confirmation.Load() != nil }

func (i *instance) isReplicating() bool {
	return i.isCaughtUp() && time.Since(i.confirmation.Load().start) <= maxConfirmationAge
}

// confirmReplication keeps the instance's confirmation current. Before the first one, it promotes a
// learner that holds every committed entry.
func (s *supervisor) confirmReplication(i *instance) {
	confirm := func(timeout time.Duration) bool {
		ctx, cancel := context.WithTimeout(i.ctx, timeout)
		defer cancel()
		start := time.Now()
		if i.server.Lead() == 0 {
			return false
		}
		if _, err := i.confirmQuorum(ctx); err != nil {
			return false
		}
		if !i.isCaughtUp() {
			if !i.getConfiguration()[i.id] {
				_, _ = i.server.PromoteMember(ctx, uint64(i.id)) // The next attempt observes the outcome.
				return false
			}
			i.updateObservation()
			s.options.Logger.Info("metadata member has caught up and votes")
		}
		i.confirmation.Store(&confirmation{start, time.Now()})
		return true
	}
	for i.ctx.Err() == nil && !confirm(timing.Failure) {
		monotonic.Sleep(i.ctx, tickInterval)
	}
	monotonic.Repeat(i.ctx, confirmationInterval, func() { confirm(stalledTimeout) })
}
