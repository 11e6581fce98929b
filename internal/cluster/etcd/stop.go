package etcd

// This file holds what a member does at a planned stop, so that the others can later prove that they hold every commit.

import (
	"context"
	"slices"

	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
)

// waitForDemotions delays a planned stop while this member is needed to take an unreachable one's vote.
func (s *supervisor) waitForDemotions(i *instance) {
	ctx, cancel := context.WithTimeout(i.ctx, absenceTimeout+2*admissionTimeout)
	defer cancel()
	for i.isCaughtUp() {
		members := i.getConfiguration()
		isUnsettled := func(name string) bool {
			id := members.findID(name)
			return id == 0 || (members[id] && members.countVoters() > s.countRequiredVoters(i))
		}
		joined := s.listJoinedNames(i)
		missing := s.poller.fetchReports(ctx, successorTimeout).listMissing(joined)
		if 2*len(missing) >= len(joined) || !slices.ContainsFunc(missing, isUnsettled) || !monotonic.Sleep(ctx, fastPollInterval) {
			return
		}
	}
}

// giveUpVote demotes this member, which has stopped, so that its absence makes it no suspect in a recovery.
// That needs a quorum of the others.
func (s *supervisor) giveUpVote() {
	if len(s.options.Members) == 1 {
		return
	}
	ctx := context.Background()
	if leader := s.poller.fetchReports(ctx, successorTimeout).findLeader(); leader != nil {
		err := requestReplacement(ctx, s.options, leader, newDemotion(s.options.Name, leader.Configuration))
		s.options.Logger.Info("giving up the metadata vote", "error", err)
	}
}
