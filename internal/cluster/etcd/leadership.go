package etcd

import (
	"context"
	"fmt"
	"math"
	"time"
)

const (
	slowCommitLatency = 100 * time.Millisecond
	slowRoundTrip     = 200 * time.Millisecond
	// resignationInterval is the period at which a leader compares its latencies with these limits.
	resignationInterval = 100 * time.Millisecond
	// slowPollTimeout lets a leader whose links are slow still learn that the others are fast.
	slowPollTimeout = 3 * time.Second
	// maxTransferRoundTrip is below the election timeout, after which Raft abandons a transfer.
	maxTransferRoundTrip = tickInterval * electionTickCount * 3 / 4
	successorTimeout     = 250 * time.Millisecond // A slower member does not succeed a leader that stops.
	transferTimeout      = time.Second
)

func (s *supervisor) estimateCommitLatency() time.Duration {
	return time.Duration(s.syncLatency.Load()) + s.poller.getQuorumRoundTrip()
}

// resignIfSlow gives up the leadership if this member's disk or network slows down the whole cluster.
func (s *supervisor) resignIfSlow(i *instance) {
	latency, roundTrip := s.estimateCommitLatency(), s.poller.getQuorumRoundTrip()
	if !i.isLeader() || latency <= slowCommitLatency {
		return
	}
	start := time.Now()
	fresh := s.poller.fetchReports(i.ctx, slowPollTimeout)
	roundTrip = min(roundTrip, time.Since(start))
	// A busy CPU also delays polls, above all while a member is down. A transfer would then only add
	// a stall, so the network is blamed only if this poll confirms it and the group is complete.
	isNetworkSlow := roundTrip > slowRoundTrip && fresh.countCaughtUp() == len(s.options.Members)
	isDiskSlow := time.Duration(s.syncLatency.Load()) > slowCommitLatency
	switch successor := fresh.selectSuccessor(i.id, latency/4); {
	case successor == nil || (!isNetworkSlow && !isDiskSlow):
	case roundTrip <= maxTransferRoundTrip:
		s.transferLeadership(i, successor)
	case isNetworkSlow && i.isLeader():
		// Stopping forces an election, and all the others are there to hold it.
		s.resignedAt.Store(new(time.Now()))
		i.cancel(fmt.Errorf("%w: it leads with a commit latency of %v", errMustRestart, latency))
	}
}

// HasResignedForSlowLinks reports whether this server's member has just stopped as the leader because
// its links are slow and another member's are not. It stays true as long as a call in progress may last.
func (s *Store) HasResignedForSlowLinks() bool {
	if s.supervisor == nil {
		return false
	}
	resignedAt := s.supervisor.resignedAt.Load()
	return resignedAt != nil && time.Since(*resignedAt) < callTimeout
}

// resignBeforeStop spares the others an election, if it can.
func (s *supervisor) resignBeforeStop(i *instance) {
	if !i.isLeader() {
		return
	}
	if successor := s.poller.fetchReports(i.ctx, successorTimeout).selectSuccessor(i.id, math.MaxInt64); successor != nil {
		s.transferLeadership(i, successor)
	}
}

// selectSuccessor returns the fastest caught-up follower whose commit latency is below maxLatency, or nil.
func (rs reports) selectSuccessor(leader memberID, maxLatency time.Duration) (successor *report) {
	for _, r := range rs {
		if r.ID != leader && r.IsCaughtUp && r.LeaderID == leader && r.CommitLatency < maxLatency {
			successor, maxLatency = r, r.CommitLatency
		}
	}
	return successor
}

func (s *supervisor) transferLeadership(i *instance, successor *report) {
	ctx, cancel := context.WithTimeout(i.ctx, transferTimeout)
	defer cancel()
	err := i.run(func() error { return i.server.MoveLeader(ctx, uint64(i.id), uint64(successor.ID)) })
	s.options.Logger.Info("transferring metadata leadership", "successor", successor.Name, "error", err)
}
