package etcd

import (
	"slices"
	"time"

	"go.etcd.io/etcd/server/v3/storage/mvcc"

	"github.com/pocket-arena/sparecast/internal/cluster/peer"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
)

const (
	getReportMethod = peer.Method[reportRequest, *report]("/peer/v1/metadata/report")
	// forwardReportsMethod returns the reports that the callee fetches during the call.
	forwardReportsMethod = peer.Method[struct{}, reports]("/peer/v1/metadata/forward-reports")

	reportTimeout      = timing.Failure
	fastPollInterval   = timing.Poll // While this server is not ready, or the member is slow.
	steadyPollInterval = timing.Failure / 2
	// absenceTimeout is how long a member is unreachable before it loses its vote, or a recovery proceeds without it.
	absenceTimeout = 5 * steadyPollInterval
)

type reportRequest struct {
	From string `json:"from,omitempty"` // The name of the server that asks.
	// HasLog is set if that server is a member with data.
	HasLog bool `json:"has_log,omitempty"`
	// IsReplicating is set if its group has a quorum.
	IsReplicating bool `json:"is_replicating,omitempty"`
}

// State is what a member's etcd is doing.
type State string

// The states of a member.
const (
	StateUnreachable State = "unreachable"
	StateStopped     State = "stopped"  // Waiting for a leader, or for a recovery.
	StateStarting    State = "starting" // Reading its disk, or starting or stopping etcd.
	StateRunning     State = "running"
)

// report is what a member tells the other servers about itself. It is immutable once published.
type report struct {
	Name        string   `json:"name"`
	Zone        string   `json:"zone,omitempty"`
	ClusterID   uint64   `json:"cluster_id"`
	MemberNames []string `json:"member_names"`
	State       State    `json:"state"`

	// IsDiskHung explains StateUnreachable. A member that cannot use its disk must not make the others wait.
	IsDiskHung bool `json:"is_disk_hung,omitempty"`

	// Set in StateStopped. StopID is random and changes with every stop, so two reports with the
	// same StopID prove that the member did not run in between.
	StopID       uint64   `json:"stop_id,omitempty"`
	Term         uint64   `json:"term,omitempty"`
	Last         position `json:"last,omitzero"`
	IsUnreadable bool     `json:"is_unreadable,omitempty"` // A log on its disk is corrupt.
	HasFailed    bool     `json:"has_failed,omitempty"`    // Its last run ended in a local error.
	// IsContinuous says that this process ran the member as a voter, and knows that the disk has not gone back since.
	IsContinuous bool          `json:"is_continuous,omitempty"`
	Settled      configuration `json:"settled,omitempty"`    // See raftLog.
	Unsettled    configuration `json:"unsettled,omitzero"`   // See raftLog. Nil from a release before 0.3.1.
	Markers      []string      `json:"markers,omitzero"`     // See demotions.go. Nil from a release before format version 5, which records none.
	IsWaiting    bool          `json:"is_waiting,omitempty"` // It has been stopped for over absenceTimeout.
	stopTime     time.Time

	// Set in StateRunning.
	ID            memberID              `json:"id,omitempty"`
	LeaderID      memberID              `json:"leader_id,omitempty"`
	Configuration configuration         `json:"configuration,omitempty"`
	IsCaughtUp    bool                  `json:"is_caught_up,omitempty"`  // It has held every commit at some time, and votes.
	IsInstalling  bool                  `json:"is_installing,omitempty"` // It is receiving or indexing a snapshot, and may answer no other message.
	IsLagging     bool                  `json:"is_lagging,omitempty"`    // It has caught up, but not confirmed that within maxConfirmationAge.
	IsDamaged     bool                  `json:"is_damaged,omitempty"`    // Its log is corrupt or deleted. It rejoins once it can be spared.
	Hash          mvcc.KeyValueHash     `json:"hash,omitzero"`           // Of the database at its last compaction.
	UsedSize      int64                 `json:"used_size,omitempty"`
	AppliedIndex  uint64                `json:"applied_index,omitempty"`
	DatabaseSize  int64                 `json:"database_size,omitempty"`
	CommitLatency time.Duration         `json:"commit_latency,omitempty"` // Expected, if this member were the leader.
	ReachedIDs    []memberID            `json:"reached_ids,omitempty"`    // The running members that answer its polls.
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

func (r *report) isReplicating() bool { return r.IsCaughtUp && !r.IsLagging }

// findLeader returns the report of a member that considers itself the leader, or nil. If an outdated
// report makes that two, it prefers the one that has applied more.
func (rs reports) findLeader() (leader *report) {
	for _, r := range rs {
		if r.ID != 0 && r.LeaderID == r.ID && (leader == nil || r.AppliedIndex > leader.AppliedIndex) {
			leader = r
		}
	}
	return leader
}

func (rs reports) isReachedByAny(id memberID) bool {
	for _, r := range rs {
		if slices.Contains(r.ReachedIDs, id) {
			return true
		}
	}
	return false
}

func (rs reports) countIntact() (count int) {
	for _, r := range rs {
		if r.isReplicating() && !r.IsDamaged {
			count++
		}
	}
	return count
}

// canSpareDamaged reports whether the named member may discard its memory and rejoin. Without an intact
// majority, the damaged members do so one at a time, while all others run.
func (rs reports) canSpareDamaged(name string, memberCount int) bool {
	if rs.countIntact() > memberCount/2 {
		return true
	}
	for _, r := range rs {
		if !r.isReplicating() || (r.IsDamaged && r.Name < name) {
			return false
		}
	}
	return len(rs) == memberCount && memberCount >= 3
}

// findConfiguration returns the leader's configuration, or else the newest that any member knows.
func (rs reports) findConfiguration() (members configuration) {
	if leader := rs.findLeader(); leader != nil {
		return leader.Configuration
	}
	var newestIndex uint64
	for _, r := range rs {
		if r.AppliedIndex > newestIndex {
			members, newestIndex = r.Configuration, r.AppliedIndex
		} else if r.Last.Index > newestIndex {
			members, newestIndex = r.Settled, r.Last.Index
		}
	}
	return members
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
