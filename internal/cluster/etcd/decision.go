package etcd

import (
	"errors"
	"fmt"
	"slices"
)

// This file holds the rules for starting and stopping a member, as pure functions of the reports.

// findInvitation returns the voter identity that a recovery has assigned to a stopped member, or 0.
func (rs reports) findInvitation(stopped *report) memberID {
	for _, r := range rs {
		if invited, found := r.Invitations[stopped.Name]; found && invited.StopID == stopped.StopID {
			return invited.ID
		}
	}
	return 0
}

// selectRecoverySource returns the member from whose log the group restarts, or the reason to wait.
//
// A committed entry was on a majority of the disks, so the newest of all logs has it even if a
// minority of the disks is empty, corrupt or old. An old disk cannot be recognized, which is why
// a majority of the reports is not enough.
func (rs reports) selectRecoverySource(names []string) (*report, error) {
	var withData, healthy []*report
	isAnyUnreadable := false
	for _, name := range names {
		r := rs[name]
		switch {
		case r == nil:
			return nil, fmt.Errorf("member %q is unreachable", name)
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
	case len(candidates) > 0:
		return slices.MaxFunc(candidates, func(a, b *report) int { return a.Last.compare(b.Last) }), nil
	case isAnyUnreadable:
		return nil, errors.New("no member has a readable log; restore one, or empty the directories to start without data")
	default:
		return rs[names[0]], nil // The first start of the cluster.
	}
}

// isLeaderless reports whether every member is reachable and none of them leads. Only then may a
// running member stop for a recovery, since otherwise it could not start again. The followers'
// opinions do not count: a learner has no election timeout, so it never forgets its last leader.
func (rs reports) isLeaderless(names []string) bool {
	return rs.findLeader() == nil && !slices.ContainsFunc(names, func(name string) bool { return rs[name] == nil })
}

// canElectLeader reports whether, for some running member, a majority of the voters that it knows
// is running or about to.
func (rs reports) canElectLeader() bool {
	for _, candidate := range rs {
		voterCount := candidate.Configuration.countVoters()
		if voterCount == 0 && candidate.Invitations == nil {
			continue // It is not running, or has not received a log yet.
		}
		count := 0
		for _, r := range rs {
			// A candidate that leads a recovery may still be applying the entries that add its voters.
			invited, isInvited := candidate.Invitations[r.Name]
			isInvited = isInvited && (r.ID == invited.ID || r.StopID == invited.StopID)
			isRecovering := isInvited || (r == candidate && r.Invitations != nil)
			if candidate.Configuration[r.ID] || isRecovering || r.State == StateStarting {
				count++
			}
		}
		if count > voterCount/2 {
			return true
		}
	}
	return false
}

// isExcluded reports whether the leader's configuration lacks id.
func (rs reports) isExcluded(id memberID) bool {
	leader := rs.findLeader()
	if leader == nil {
		return false
	}
	_, isPresent := leader.Configuration[id]
	return !isPresent
}
