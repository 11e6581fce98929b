package etcd

import (
	"errors"
	"fmt"
	"maps"
	"slices"
)

// This file holds the rules for starting and stopping a member, as pure functions of the reports.

// errNoProof is wrapped if the reachable members could resume, but an unreachable one may hold newer commits.
var errNoProof = errors.New("the reachable members may lack the last commits")

// findInvitation returns the voter identity that a recovery has assigned to a stopped member, or 0.
func (rs reports) findInvitation(stopped *report) memberID {
	for _, r := range rs {
		if invited, found := r.Invitations[stopped.Name]; found && invited.StopID == stopped.StopID {
			return invited.ID
		}
	}
	return 0
}

func (rs reports) listMissing(names []string) []string {
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return rs[name] != nil })
}

// selectRecoverySource returns the member from whose log the group restarts, or the reason to wait.
// With errNoProof it returns both.
//
// A committed entry was on a majority of the voters' disks, so the newest of all logs has it even if
// a minority of those disks is empty, corrupt or old.
func (rs reports) selectRecoverySource(names []string) (*report, error) {
	var withData, healthy []*report
	isAnyUnreadable, missing := false, rs.listMissing(names)
	for _, name := range names {
		r := rs[name]
		switch {
		case r == nil:
			continue
		case r.State != StateStopped:
			return nil, fmt.Errorf("member %q is %s", name, r.State)
		case !slices.Equal(r.MemberNames, names):
			return nil, fmt.Errorf("member %q is configured with members %q, expected %q", name, r.MemberNames, names)
		}
		isAnyUnreadable = isAnyUnreadable || r.IsUnreadable
		if r.Last.Index > 0 {
			withData = append(withData, r)
			if !r.HasFailed {
				healthy = append(healthy, r)
			}
		}
	}
	candidates := withData
	if len(healthy) > len(names)/2 {
		candidates = healthy // A member that cannot run counts as a lost disk.
	}
	switch {
	case len(rs) <= len(names)/2:
		return nil, fmt.Errorf("members %q are unreachable, and the others are no majority", missing)
	case len(candidates) > 0:
		source := slices.MaxFunc(candidates, func(a, b *report) int { return a.Last.compare(b.Last) })
		if len(missing) > 0 && !rs.provesCompleteness(source, names) {
			return source, fmt.Errorf("%w while members %q are unreachable", errNoProof, missing)
		}
		return source, nil
	case len(missing) > 0:
		return nil, fmt.Errorf("members %q are unreachable, and no other has data", missing)
	case isAnyUnreadable:
		return nil, errors.New("no member has a readable log; restore one, or empty the directories to start without data")
	default:
		return rs[names[0]], nil // The first start of the cluster.
	}
}

// provesCompleteness reports whether the log of source, the newest, holds every commit.
//
// The first commit that it lacks would have needed a majority of the voters that it lists. Each of
// those would be a suspect now: unreachable, or with a disk that has lost the entry. An old disk
// cannot be recognized, so one of the members that have restarted is a suspect too.
func (rs reports) provesCompleteness(source *report, names []string) bool {
	var suspectCount, witnessCount int
	var hasRestarted, hasVoterRestarted bool
	unconfigured := maps.Clone(source.Settled)
	for _, name := range names {
		id, r := source.Settled.findID(name), rs[name]
		isVoter := source.Settled[id]
		delete(unconfigured, id)
		switch {
		case r == nil && id != 0 && !isVoter: // A commit has taken its vote away.
		case r == nil || r.Last.Index == 0 || r.IsUnreadable || r.Last.compare(source.Last) > 0:
			suspectCount++
		case isVoter:
			witnessCount++
			hasVoterRestarted = hasVoterRestarted || !r.IsContinuous
		case id == 0: // It may or may not have a vote.
			hasRestarted = hasRestarted || !r.IsContinuous
		}
	}
	if suspectCount += unconfigured.countVoters(); hasRestarted || hasVoterRestarted {
		suspectCount++
	}
	if hasVoterRestarted {
		witnessCount--
	}
	// Half of four or more voters may be a majority of those that preceded a promotion.
	return suspectCount < witnessCount || (suspectCount == 1 && witnessCount == 1)
}

// canElectLeader reports whether, for some running member, a majority of the voters that it knows
// is running or about to.
func (rs reports) canElectLeader() bool {
	for _, candidate := range rs {
		voterCount := candidate.Configuration.countVoters()
		if voterCount == 0 && candidate.Invitations == nil {
			continue // It is not running, or has not received a log yet.
		}
		if candidate.Invitations != nil && !candidate.Configuration[candidate.ID] {
			return true // It leads a recovery, and is still applying its log.
		}
		count := 0
		for _, r := range rs {
			invited, isInvited := candidate.Invitations[r.Name]
			isInvited = isInvited && (r.ID == invited.ID || r.StopID == invited.StopID)
			if candidate.Configuration[r.ID] || isInvited || r.State == StateStarting {
				count++
			}
		}
		if count > voterCount/2 {
			return true
		}
	}
	return false
}

// isExcluded reports whether the leader's configuration lacks the identity of self. isCertain is false
// if the leader's report may only be outdated.
func (rs reports) isExcluded(self *report) (isExcluded, isCertain bool) {
	leader := rs.findLeader()
	if leader == nil {
		return false, false
	}
	_, isPresent := leader.Configuration[self.ID]
	return !isPresent, !isPresent && self.IsCaughtUp && leader.AppliedIndex > self.AppliedIndex
}

// hasDiverged reports whether a majority of memberCount agrees on another hash of the same revisions as self.
func (rs reports) hasDiverged(self *report, memberCount int) bool {
	counts := map[uint32]int{}
	for _, r := range rs {
		if r.Hash.Revision != 0 && r.Hash.Revision == self.Hash.Revision && r.Hash.CompactRevision == self.Hash.CompactRevision && r.Hash.Hash != self.Hash.Hash {
			if counts[r.Hash.Hash]++; counts[r.Hash.Hash] > memberCount/2 {
				return true
			}
		}
	}
	return false
}
