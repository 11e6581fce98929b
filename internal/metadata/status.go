package metadata

import (
	"fmt"
	"strings"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// Status describes the group as this server last saw it, normally less than a second ago.
type Status struct {
	Leader  string         `json:"leader"`   // Empty if there is none.
	IsReady bool           `json:"is_ready"` // See Store.IsReady.
	Members []MemberStatus `json:"members"`
}

// MemberStatus describes one configured member.
type MemberStatus struct {
	Name         string `json:"name"`
	State        State  `json:"state"`
	IsVoter      bool   `json:"is_voter"` // According to the leader.
	IsCaughtUp   bool   `json:"is_caught_up"`
	DatabaseSize int64  `json:"database_bytes"`
	Error        string `json:"error,omitempty"`
}

// IsReady reports whether the group has a leader and this server's member, if any, has caught up
// and votes. A rolling restart must wait for it before it stops the next server.
func (s *Store) IsReady() bool {
	if s.supervisor == nil {
		return s.poller.getReports().findLeader() != nil
	}
	i := s.supervisor.instance.Load()
	return i != nil && i.isCaughtUp.Load() && i.server.Lead() != 0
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
			member.State, member.IsCaughtUp, member.DatabaseSize = r.State, r.IsCaughtUp, r.DatabaseSize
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

type metrics struct {
	callDuration  *prometheus.HistogramVec
	callFailures  *prometheus.CounterVec
	extraAttempts prometheus.Counter
}

func newMetrics(s *Store) *metrics {
	factory := promauto.With(s.options.Registerer)
	addGauge := func(name, help string, get func(Status) int64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 { return float64(get(s.GetStatus())) })
	}
	addGauge("sparecast_metadata_caught_up_members", "Members that are reachable, have caught up and vote.", func(status Status) (count int64) {
		for _, member := range status.Members {
			if member.IsCaughtUp && member.IsVoter {
				count++
			}
		}
		return count
	})
	addGauge("sparecast_metadata_configured_members", "Members in the configuration.", func(status Status) int64 { return int64(len(status.Members)) })
	addGauge("sparecast_metadata_database_bytes", "Size of the largest member's database file.", func(status Status) (size int64) {
		for _, member := range status.Members {
			size = max(size, member.DatabaseSize)
		}
		return size
	})
	return &metrics{
		callDuration: factory.NewHistogramVec(prometheus.HistogramOpts{
			Name: "sparecast_metadata_call_duration_seconds", Help: "Duration of successful calls, including retries.",
			Buckets: prometheus.ExponentialBuckets(0.001, 2, 13),
		}, []string{"method"}),
		callFailures: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "sparecast_metadata_call_failures_total", Help: "Calls that no member answered in time.",
		}, []string{"method"}),
		extraAttempts: factory.NewCounter(prometheus.CounterOpts{
			Name: "sparecast_metadata_extra_attempts_total", Help: "Hedged and retried attempts.",
		}),
	}
}
