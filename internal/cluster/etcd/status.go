package etcd

import (
	"errors"
	"fmt"
	"strings"
	"time"
)

const maxUsedSize = 8 << 30

// Status describes the group as this server last saw it, normally less than a second ago.
type Status struct {
	Leader  string         `json:"leader"`   // Empty if there is none.
	IsReady bool           `json:"is_ready"` // See Store.IsReady.
	Members []MemberStatus `json:"members"`
	// Problem says what the stopped members are waiting for.
	Problem string `json:"problem,omitempty"`
	// NeedsOperator says that only the return of a member, or ForceRecovery, ends that wait.
	NeedsOperator bool `json:"needs_operator"`
}

// MemberStatus describes one configured member.
type MemberStatus struct {
	Name          string `json:"name"`
	Zone          string `json:"zone,omitempty"` // Empty while it is unreachable.
	State         State  `json:"state"`
	IsVoter       bool   `json:"is_voter"`       // According to the leader, or else to the newest log.
	IsLearner     bool   `json:"is_learner"`     // Likewise. Both are false if no reachable member knows.
	IsReplicating bool   `json:"is_replicating"` // It has confirmed within the last second that it holds every commit.
	DatabaseSize  int64  `json:"database_bytes"`
	Error         string `json:"error,omitempty"`
}

// IsReady reports whether the group has a leader and this server's member, if any, replicates
// and votes. A rolling restart must wait for it before it stops the next server.
func (s *Store) IsReady() bool {
	if s.supervisor == nil {
		return s.poller.getReports().findLeader() != nil
	}
	i := s.supervisor.instance.Load()
	return i != nil && i.isReplicating() && i.server.Lead() != 0
}

// HasStalledMember reports whether this server's member does not vote, or has completed no
// confirmation for stalledTimeout. Unlike IsReady, it is unaffected by an election or a slow group.
func (s *Store) HasStalledMember() bool {
	if s.supervisor == nil {
		return false
	}
	i := s.supervisor.instance.Load()
	return i == nil || !i.isCaughtUp() || time.Since(i.confirmation.Load().end) > stalledTimeout
}

// IsFull reports whether the database holds more than maxUsedSize. Callers must then add no lasting keys.
// Nothing else is refused, so running broadcasts continue and deletions end the condition.
func (s *Store) IsFull() bool {
	leader := s.poller.getReports().findLeader()
	return leader != nil && leader.UsedSize > maxUsedSize
}

// GetStatus returns the status without blocking.
func (s *Store) GetStatus() Status {
	latest := s.poller.getReports()
	status := Status{IsReady: s.IsReady()}
	members, names := latest.findConfiguration(), s.options.listMemberNames()
	if leader := latest.findLeader(); leader != nil {
		status.Leader = leader.Name
	} else if source, err := latest.selectRecoverySource(names); err != nil {
		status.Problem, status.NeedsOperator = err.Error(), errors.Is(err, errNoProof) && s.poller.areAbsent(latest.listMissing(names)...)
	} else if source.HasFailed {
		status.Problem, status.NeedsOperator = describeFailedSource(source), source.IsWaiting
	}
	for _, name := range names {
		member := MemberStatus{Name: name, State: StateUnreachable, IsVoter: members[members.findID(name)]}
		member.IsLearner = members.findID(name) != 0 && !member.IsVoter
		if r := latest[name]; r != nil {
			member.Zone, member.State, member.IsReplicating, member.DatabaseSize = r.Zone, r.State, r.isReplicating(), r.DatabaseSize
			if r.HasFailed || r.IsUnreadable || r.IsDamaged {
				member.Error = "disk is failing or damaged; see this server's log"
			}
		} else if err := s.poller.getError(name); err != nil {
			member.Error = err.Error()
		}
		status.Members = append(status.Members, member)
	}
	return status
}

func describeFailedSource(source *report) string {
	return fmt.Sprintf("member %q has the newest log, but cannot run; repair its disk, or stop its server before you run `sparecast server recover`", source.Name)
}

func (s Status) describeMembers() string {
	var descriptions []string
	for _, member := range s.Members {
		descriptions = append(descriptions, strings.TrimSuffix(fmt.Sprintf("%s is %s: %s", member.Name, member.State, member.Error), ": "))
	}
	return strings.Join(descriptions, "; ")
}
