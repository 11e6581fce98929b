package etcd

import (
	"fmt"
	"strings"
	"time"
)

// Status describes the group as this server last saw it, normally less than a second ago.
type Status struct {
	Leader  string         `json:"leader"`   // Empty if there is none.
	IsReady bool           `json:"is_ready"` // See Store.IsReady.
	Members []MemberStatus `json:"members"`
}

// MemberStatus describes one configured member.
type MemberStatus struct {
	Name          string `json:"name"`
	State         State  `json:"state"`
	IsVoter       bool   `json:"is_voter"`       // According to the leader.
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

// GetStatus returns the status without blocking.
func (s *Store) GetStatus() Status {
	latest := s.poller.getReports()
	status := Status{IsReady: s.IsReady()}
	var members configuration
	if leader := latest.findLeader(); leader != nil {
		status.Leader, members = leader.Name, leader.Configuration
	}
	for _, name := range s.options.listMemberNames() {
		member := MemberStatus{Name: name, State: StateUnreachable, IsVoter: members[members.findID(name)]}
		if r := latest[name]; r != nil {
			member.State, member.IsReplicating, member.DatabaseSize = r.State, r.isReplicating(), r.DatabaseSize
			if r.HasFailed || r.IsUnreadable {
				member.Error = "local failure; see this server's log"
			}
		} else if err := s.poller.getError(name); err != nil {
			member.Error = err.Error()
		}
		status.Members = append(status.Members, member)
	}
	return status
}

func (s Status) describeMembers() string {
	var descriptions []string
	for _, member := range s.Members {
		descriptions = append(descriptions, strings.TrimSuffix(fmt.Sprintf("%s is %s: %s", member.Name, member.State, member.Error), ": "))
	}
	return strings.Join(descriptions, "; ")
}
