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

// mergeNames adds the members that only other servers are configured with, as during a change of the list.
func (rs reports) mergeNames(names []string) []string {
	merged := slices.Clone(names)
	for _, r := range rs {
		merged = append(merged, r.MemberNames...)
	}
	slices.Sort(merged)
	return slices.Compact(merged)
}

// listGroup returns the members of which a recovery from source needs a majority. While any member is
// unreachable, those that have never joined are left out; they hold no commit, and join afterwards.
func (rs reports) listGroup(source *report, names []string) []string {
	group := rs.mergeNames(names)
	if len(rs) == len(group) || source.Unsettled == nil {
		return group
	}
	return slices.DeleteFunc(group, func(name string) bool {
		r := rs[name]
		return source.Settled.findID(name) == 0 && source.Unsettled.findID(name) == 0 && (r == nil || (r.Last.Index == 0 && !r.IsUnreadable))
	})
}

// planRoles returns, by name, whether each member votes after a recovery from source.
//
// The first commit must need a majority of the group, so that of two concurrent recoveries at most one
// succeeds. It must also need the former voters, because one that has missed this recovery would be a witness
// in the next. So a member that had no vote, or is unreachable, gets one only if the count requires it.
// The voter of an unreachable member never runs.
func (rs reports) planRoles(source *report, names []string) (roles map[string]bool, err error) {
	group := rs.listGroup(source, names)
	var unreachable, demoted []string
	var reachableCount, voterCount, healthyVoterCount int
	roles = map[string]bool{}
	addVoter := func(name string) {
		roles[name] = true
		if voterCount++; rs[name] != nil && !rs[name].HasFailed {
			healthyVoterCount++
		}
	}
	for _, name := range group {
		if !slices.Contains(source.MemberNames, name) {
			continue
		}
		if roles[name] = false; rs[name] == nil {
			unreachable = append(unreachable, name)
			continue
		}
		reachableCount++
		if id := source.Settled.findID(name); id != 0 && !source.Settled[id] && name != source.Name {
			demoted = append(demoted, name)
		} else {
			addVoter(name)
		}
	}
	for ; len(demoted) > 0 && healthyVoterCount <= len(group)/2; demoted = demoted[1:] {
		addVoter(demoted[0])
	}
	for _, name := range slices.Concat(unreachable, demoted) {
		if voterCount/2 < len(group)/2 {
			addVoter(name)
		}
	}
	switch {
	case len(group)-len(rs.listMissing(group)) <= len(group)/2:
		return nil, fmt.Errorf("members %q are unreachable, and the others are no majority", rs.listMissing(group))
	case reachableCount <= len(group)/2 || voterCount/2 < len(group)/2:
		return nil, fmt.Errorf("member %q is configured with members %q, expected %q", source.Name, source.MemberNames, group)
	}
	return roles, nil
}

// selectRecoverySource returns the member from whose log the group restarts, or the reason to wait.
// It returns both if only the proof, or a record of the recovery, is missing.
//
// A committed entry was on a majority of the voters' disks, so the newest of all logs has it even if
// a minority of those disks is empty, corrupt or old.
func (rs reports) selectRecoverySource(names []string) (*report, error) {
	var withData, healthy []*report
	merged := rs.mergeNames(names)
	for _, name := range merged {
		switch r := rs[name]; {
		case r == nil:
		case r.State != StateStopped:
			return nil, fmt.Errorf("member %q is %s", name, r.State)
		case r.Last.Index > 0:
			if withData = append(withData, r); !r.HasFailed {
				healthy = append(healthy, r)
			}
		}
	}
	if len(withData) == 0 {
		return rs.selectFirstMember(names)
	}
	newest := findNewestReport(withData)
	if len(healthy) <= len(merged)/2 {
		return rs.checkSource(newest, newest, names)
	}
	// A member that cannot run is passed over, unless only its log is certain to hold every commit.
	source, err := rs.checkSource(findNewestReport(healthy), newest, names)
	if errors.Is(err, errNoProof) && newest.Last.compare(source.Last) > 0 {
		if failed, err := rs.checkSource(newest, newest, names); failed != nil && !errors.Is(err, errNoProof) {
			return failed, err
		}
	}
	return source, err
}

func findNewestReport(stopped []*report) *report {
	return slices.MaxFunc(stopped, func(a, b *report) int { return a.Last.compare(b.Last) })
}

// checkSource returns the results of selectRecoverySource for a recovery from source. newest has the newest log in rs.
func (rs reports) checkSource(source, newest *report, names []string) (*report, error) {
	if _, err := rs.planRoles(source, names); err != nil {
		return nil, err
	}
	switch missing, group := rs.listMissing(rs.mergeNames(names)), rs.listGroup(source, names); {
	case (len(missing) == 0 && source.Last == newest.Last) || rs.provesCompleteness(source, group):
		return source, rs.checkMarkers(source, rs.listReturnedVotes(source, names))
	case len(missing) == 0:
		return source, fmt.Errorf("%w: member %q has a newer log, but cannot run", errNoProof, newest.Name)
	case len(group) == 1:
		return source, fmt.Errorf("%w: the disk of %q lists no other member, but may be an old copy; start the added members %q", errNoProof, source.Name, missing)
	default:
		return source, fmt.Errorf("%w while members %q are unreachable", errNoProof, missing)
	}
}

// selectFirstMember returns the member that starts a cluster without data, or the reason to wait.
func (rs reports) selectFirstMember(names []string) (*report, error) {
	if missing := rs.listMissing(names); len(missing) > 0 {
		return nil, fmt.Errorf("members %q are unreachable, and no other has data", missing)
	}
	for _, name := range names {
		switch r := rs[name]; {
		case !slices.Equal(r.MemberNames, names):
			return nil, fmt.Errorf("member %q is configured with members %q, expected %q", name, r.MemberNames, names)
		case r.IsUnreadable:
			return nil, errors.New("no member has a readable log; restore one, or empty the directories to start without data")
		}
	}
	return rs[names[0]], nil
}

// provesCompleteness reports whether the log of source holds every commit.
//
// The first commit that it lacks would have needed a majority of the voters that it lists. Each of
// those would be a suspect now: unreachable, or with a disk that has lost the entry. An old disk
// cannot be recognized, so one of the members that have restarted is a suspect too.
func (rs reports) provesCompleteness(source *report, names []string) bool {
	var unreachableCount, suspectCount, witnessCount int
	var hasRestarted, hasVoterRestarted bool
	unconfigured := maps.Clone(source.Settled)
	for _, name := range names {
		id, r := source.Settled.findID(name), rs[name]
		isVoter := source.Settled[id]
		delete(unconfigured, id)
		switch {
		case r == nil && id != 0 && !isVoter && !rs.mayHaveRegainedVote(name): // A commit has taken its vote away.
		case r == nil:
			unreachableCount++
		case r.Last.Index == 0 || r.IsUnreadable || r.Last.compare(source.Last) > 0:
			suspectCount++
		case isVoter:
			witnessCount++
			hasVoterRestarted = hasVoterRestarted || !r.IsContinuous
		case id == 0: // It may or may not have a vote.
			hasRestarted = hasRestarted || !r.IsContinuous
		}
	}
	unreachableCount += unconfigured.countVoters()
	if suspectCount += unreachableCount; hasRestarted || hasVoterRestarted {
		suspectCount++
	}
	if hasVoterRestarted {
		witnessCount--
	}
	// Every commit of two voters is on both. But an unreachable one may have resumed with a member that has no vote,
	// whose disk may be old. Half of four or more voters may be a majority of those that preceded a promotion.
	return suspectCount < witnessCount || (suspectCount == 1 && witnessCount == 1 && unreachableCount == 0)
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
	// Raft knows a snapshot's members at once, so a member can lead before its report lists them, or itself.
	if leader == nil || leader.IsInstalling || !leader.Configuration[leader.ID] {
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
