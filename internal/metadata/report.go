package metadata

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/pocket-arena/sparecast/internal/monotonic"
	"github.com/pocket-arena/sparecast/internal/peer"
)

const (
	getReportMethod = peer.Method[struct{}, *report]("/peer/v1/metadata/report")

	reportTimeout      = time.Second
	fastPollInterval   = 100 * time.Millisecond // While this server is not ready.
	steadyPollInterval = 500 * time.Millisecond
)

// State is what a member's etcd is doing.
type State string

// The states of a member.
const (
	StateUnreachable State = "unreachable"
	StateStopped     State = "stopped"  // Waiting for a leader, or for all members.
	StateStarting    State = "starting" // Reading its disk, or starting or stopping etcd.
	StateRunning     State = "running"
)

// report is what a member tells the other servers about itself. It is immutable once published.
type report struct {
	Name        string   `json:"name"`
	ClusterID   uint64   `json:"cluster_id"`
	MemberNames []string `json:"member_names"`
	State       State    `json:"state"`

	// Set in StateStopped. StopID is random and changes with every stop, so two reports with the
	// same StopID prove that the member did not run in between.
	StopID       uint64   `json:"stop_id,omitempty"`
	Term         uint64   `json:"term,omitempty"`
	Last         position `json:"last,omitzero"`
	IsUnreadable bool     `json:"is_unreadable,omitempty"` // A log on its disk is corrupt.
	HasFailed    bool     `json:"has_failed,omitempty"`    // Its last run ended in a local error.

	// Set in StateRunning.
	ID            memberID              `json:"id,omitempty"`
	LeaderID      memberID              `json:"leader_id,omitempty"`
	Configuration configuration         `json:"configuration,omitempty"`
	IsCaughtUp    bool                  `json:"is_caught_up,omitempty"`
	AppliedIndex  uint64                `json:"applied_index,omitempty"`
	DatabaseSize  int64                 `json:"database_size,omitempty"`
	CommitLatency time.Duration         `json:"commit_latency,omitempty"` // Expected, if this member were the leader.
	Invitations   map[string]invitation `json:"invitations,omitempty"`    // By name, from the member that led a recovery.
}

// invitation assigns a new voter identity to a member. It is valid for one stop only, so the
// identity is used at most once.
type invitation struct {
	StopID uint64   `json:"stop_id"`
	ID     memberID `json:"id"`
}

// reports holds the reports of the reachable members by name.
type reports map[string]*report

// findLeader returns the report of a member that considers itself the leader, or nil.
func (rs reports) findLeader() *report {
	for _, r := range rs {
		if r.ID != 0 && r.LeaderID == r.ID {
			return r
		}
	}
	return nil
}

func (rs reports) countCaughtUp() (count int) {
	for _, r := range rs {
		if r.IsCaughtUp {
			count++
		}
	}
	return count
}

// hasMajorityBeyond reports whether a leader and a majority of memberCount have applied more than index.
func (rs reports) hasMajorityBeyond(index uint64, memberCount int) bool {
	count := 0
	for _, r := range rs {
		if r.IsCaughtUp && r.AppliedIndex > index {
			count++
		}
	}
	return count > memberCount/2 && rs.findLeader() != nil
}

// poller keeps the latest report of every member.
type poller struct {
	options        *Options
	getLocalReport func() *report // Nil on a server that is only a client.

	mutex  sync.Mutex
	latest reports
	errors map[string]error
	// roundTrips holds, for each other reachable member, the duration of the faster of its last two polls.
	roundTrips map[string]time.Duration
}

// pollMember polls one member until ctx ends. Members are polled independently, so a paused one delays no other.
func (p *poller) pollMember(ctx context.Context, member Member, isReady func() bool) {
	var previousRoundTrip time.Duration
	for ctx.Err() == nil {
		start := time.Now()
		r, err := p.fetchReport(ctx, member, reportTimeout)
		roundTrip := time.Since(start)
		p.mutex.Lock()
		if p.errors[member.Name] = err; err == nil {
			p.latest[member.Name] = r
			p.roundTrips[member.Name], previousRoundTrip = min(roundTrip, previousRoundTrip), roundTrip
		} else {
			delete(p.latest, member.Name)
			delete(p.roundTrips, member.Name)
		}
		p.mutex.Unlock()
		interval := fastPollInterval
		if isReady() && (err != nil || r.IsCaughtUp) {
			interval = steadyPollInterval
		}
		monotonic.Sleep(ctx, interval)
	}
}

func (p *poller) fetchReport(ctx context.Context, member Member, timeout time.Duration) (*report, error) {
	if member.Name == p.options.Name {
		return p.getLocalReport(), nil
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	r, err := getReportMethod.Call(ctx, p.options.PeerClient, member.PeerURL, struct{}{})
	switch {
	case err != nil:
		return nil, err
	case r == nil || r.Name != member.Name || r.ClusterID != p.options.computeEtcdClusterID():
		return nil, fmt.Errorf("the server at %s is not member %q of this cluster", member.PeerURL, member.Name)
	case r.State == StateUnreachable:
		return nil, fmt.Errorf("member %q has shut down", member.Name)
	}
	return r, nil
}

// fetchReports bypasses the cache. It omits the members that do not answer within timeout.
func (p *poller) fetchReports(ctx context.Context, timeout time.Duration) reports {
	results := make(chan *report)
	for _, member := range p.options.Members {
		go func() {
			r, _ := p.fetchReport(ctx, member, timeout) // pollMember records the errors.
			results <- r
		}()
	}
	fresh := reports{}
	for range p.options.Members {
		if r := <-results; r != nil {
			fresh[r.Name] = r
		}
	}
	return fresh
}

func (p *poller) getReports() reports {
	p.mutex.Lock()
	latest := maps.Clone(p.latest)
	p.mutex.Unlock()
	if p.getLocalReport != nil {
		latest[p.options.Name] = p.getLocalReport()
	}
	return latest
}

// getLeaderID returns the leader according to the local member, whose report is never stale, or else
// according to the others. It returns 0 if there is none.
func (p *poller) getLeaderID() memberID {
	latest := p.getReports()
	if local := latest[p.options.Name]; local != nil && local.IsCaughtUp {
		return local.LeaderID
	}
	if leader := latest.findLeader(); leader != nil {
		return leader.ID
	}
	return 0
}

// getQuorumRoundTrip returns the time in which a majority of the members, with this one, answers.
func (p *poller) getQuorumRoundTrip() time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	roundTrips, index := slices.Sorted(maps.Values(p.roundTrips)), len(p.options.Members)/2
	roundTrips = slices.Insert(roundTrips, 0, 0) // This member's own answer.
	if index >= len(roundTrips) {
		return reportTimeout
	}
	return roundTrips[index]
}

// getError returns the reason why a member is unreachable.
func (p *poller) getError(name string) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.errors[name]
}
