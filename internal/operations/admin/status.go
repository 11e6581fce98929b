package admin

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/pocket-arena/sparecast/internal/archive"
	"github.com/pocket-arena/sparecast/internal/cluster"
	"github.com/pocket-arena/sparecast/internal/cluster/registry"
	"github.com/pocket-arena/sparecast/internal/scheduling/verification"
)

// Values of ServerStatus.EtcdRole.
const (
	EtcdLeader   = "leader"
	EtcdFollower = "follower"
	EtcdLearner  = "learner"
	EtcdLagging  = "lagging" // A voter that is unreachable, stopped or not replicating.
	EtcdClient   = "client"
)

// Status is the response of GET /v1/status: the cluster as one server sees it.
type Status struct {
	ClusterID  string `json:"cluster_id"`
	Server     string `json:"server"` // The server that answered.
	Controller string `json:"controller"`
	Encoder    string `json:"encoder"`
	HasQuorum  bool   `json:"has_quorum"`
	// IsStarting is set until the server has joined the cluster, which takes a quorum.
	IsStarting bool                   `json:"starting"`
	ShardCount int                    `json:"shard_count"`
	Servers    []ServerStatus         `json:"servers"`
	Channels   registry.ChannelCounts `json:"channels"`
	// FormatVersion is the one that the servers write. It rises once all of them run a release that reads the next.
	FormatVersion int            `json:"format_version,omitempty"` // Unknown until the server has started.
	Metadata      MetadataStatus `json:"metadata"`
	// Capacity is what the workers can encode, Demand what the full ladder of every live channel
	// needs, and Admitted the part of Demand that is not shed, in cost-weighted pixels per second.
	Capacity     float64            `json:"capacity"`
	Demand       float64            `json:"demand"`
	Admitted     float64            `json:"admitted"`
	CutLine      CutLine            `json:"cut_line"`
	Renditions   []RenditionStatus  `json:"renditions"` // Lowest first.
	Pools        []PoolStatus       `json:"pools"`
	Verification VerificationStatus `json:"verification"`
	// SettingConflicts is expected during a rolling restart that changes a setting.
	SettingConflicts  []SettingConflict `json:"setting_conflicts,omitempty"`
	IsWebhookWithheld bool              `json:"webhook_withheld,omitempty"`
	// LoadAgeSeconds is the age of Capacity, Demand, Admitted, CutLine and Pools, which come from the controller.
	LoadAgeSeconds float64   `json:"load_age_seconds"`
	Problems       []Problem `json:"problems"` // The result of Diagnose.
}

// VerificationStatus describes the checks of the workers' pictures.
type VerificationStatus struct {
	// IsPoolTooSmall says that too few workers are attached for two of them to remove a third.
	IsPoolTooSmall bool `json:"pool_too_small"`
	// VerifiedWorkerCount is the number of workers whose latest checked result was right.
	VerifiedWorkerCount int `json:"verified_workers"`
	// Quarantined lists, as pool/name, the workers that are refused for wrong pictures or invalid data.
	Quarantined []string `json:"quarantined,omitempty"`
	// Disputed lists the workers that are accused of wrong pictures, by too few votes to remove them.
	Disputed []verification.Dispute `json:"disputed,omitempty"`
}

// MetadataStatus describes the etcd members. It is current even without a quorum.
type MetadataStatus struct {
	Members []MemberStatus `json:"members"`
	// Problem says what the members are waiting for while they have no leader.
	Problem string `json:"problem,omitempty"`
	// NeedsOperator says that the wait ends only with the return of a member or a forced recovery.
	NeedsOperator bool `json:"needs_operator"`
}

// MemberStatus describes one configured etcd member.
type MemberStatus struct {
	Name  string `json:"name"`
	Host  string `json:"host,omitempty"`
	Zone  string `json:"zone,omitempty"`
	State string `json:"state"` // unreachable, stopped, starting or running.
	Role  string `json:"role"`  // As ServerStatus.EtcdRole.
	Error string `json:"error,omitempty"`
	// ExpiringCertificates is as in ServerStatus, and is set only for a server with metadata_only.
	ExpiringCertificates []ExpiringCertificate `json:"expiring_certificates,omitempty"`
}

// ServerStatus describes one registered server.
type ServerStatus struct {
	Name string `json:"name"`
	Host string `json:"host,omitempty"` // Equal for servers that share one.
	Zone string `json:"zone,omitempty"`
	URL  string `json:"url"`
	// SegmentPrefix starts the names of the segments that an edge cache should fetch from this server.
	SegmentPrefix string         `json:"segment_prefix"`
	State         string         `json:"state"` // The result of Status.DescribeServerState.
	Live          bool           `json:"live"`
	Draining      bool           `json:"draining"`
	Slow          bool           `json:"slow,omitempty"`   // Implies Draining.
	Reason        cluster.Reason `json:"reason,omitempty"` // Why the server is draining, slow or down.
	EtcdRole      string         `json:"etcd_role,omitempty"`
	ShardCount    int            `json:"shard_count"`
	Shards        []int          `json:"shards,omitempty"` // Indexes of the owned shards.
	WorkerCount   int            `json:"worker_count"`
	// PublisherCount counts the connected streams (RTMP, SRT and continuous MPEG-TS).
	PublisherCount int `json:"publisher_count"`
	// UnderReplicated counts the server's objects that lack copies in two hosts and zones, on servers that are not draining.
	UnderReplicated int  `json:"under_replicated"`
	DiskFailing     bool `json:"disk_failing"`
	DiskFull        bool `json:"disk_full,omitempty"`
	// Unresponsive names the servers that this one's writes do not wait for, although they would add a zone.
	Unresponsive []string        `json:"unresponsive,omitempty"`
	Archive      *archive.Status `json:"archive,omitempty"`
	// Bottleneck is "cpu" or "disk_or_link" while the server is saturated.
	Bottleneck string `json:"bottleneck,omitempty"`
	// Renditions counts the entries that this server has listed since it started.
	Renditions []RenditionStatus `json:"renditions,omitempty"`
	// FailedShards says, by index, why the server cannot load or commit a shard that it owns.
	FailedShards map[int]string `json:"failed_shards,omitempty"`
	// ExpiringCertificates lists those within their warning period.
	ExpiringCertificates []ExpiringCertificate `json:"expiring_certificates,omitempty"`
	// Error says why the server's own figures are missing.
	Error string `json:"error,omitempty"`
}

// CutLine is the boundary of shedding. It runs through the unprotected channels or, if IsProtected is
// set, through the protected ones. On all of those channels, every rendition above Rendition is shed.
type CutLine struct {
	// Description says for an operator what the other fields mean.
	Description string `json:"description"`
	// IsProtected implies that the unprotected channels have only their lowest rendition.
	IsProtected           bool `json:"protected"`
	HasEconomy            bool `json:"has_economy"`             // The planned order starts with the switch to economy settings.
	ProtectedChannelCount int  `json:"protected_channel_count"` // Live ones.
	// SlowChannelCount counts the live channels on which idle capacity buys a lower bitrate.
	SlowChannelCount int `json:"slow_channel_count"`
	// EconomyChannelCount counts the live channels that are encoded with the cheaper settings.
	EconomyChannelCount int     `json:"economy_channel_count"`
	Rendition           string  `json:"rendition,omitempty"` // Empty if nothing is shed.
	ShedShare           float64 `json:"shed_share"`          // The fraction of channels on which Rendition is shed.
	// Priority and Viewers are those of the highest-ranked channels on which Rendition is shed or, without
	// a Rendition, that have economy settings. They have no meaning if that applies to all channels or none.
	Priority int `json:"priority"`
	Viewers  int `json:"viewers"`
	// Bottleneck is set while the servers, rather than the workers, limit the work. It has a value of ServerStatus.Bottleneck.
	Bottleneck string `json:"bottleneck,omitempty"`
}

// RenditionStatus counts playlist entries, summed over the running servers since each started.
type RenditionStatus struct {
	Name        string `json:"name"`
	IsLowest    bool   `json:"lowest,omitempty"` // It is the lowest of a ladder, and so never shed.
	Published   int64  `json:"published"`
	Shed        int64  `json:"shed"`
	Missed      int64  `json:"missed"`
	InputErrors int64  `json:"input_errors"` // Gaps whose source no encoder could process.
	// NotApplicable counts entries without a job because the source is no larger than the rendition.
	NotApplicable int64 `json:"not_applicable"`
}

// Add adds the counts of other.
func (r *RenditionStatus) Add(other RenditionStatus) {
	r.Published += other.Published
	r.Shed += other.Shed
	r.Missed += other.Missed
	r.InputErrors += other.InputErrors
	r.NotApplicable += other.NotApplicable
}

// PoolStatus describes one worker pool.
type PoolStatus struct {
	registry.Pool
	WorkerCount int     `json:"worker_count"`
	SlotCount   int     `json:"slot_count"`
	Capacity    float64 `json:"capacity"`
}

// CountWorkers returns the number of attached workers.
func (s Status) CountWorkers() (workerCount int) {
	for _, server := range s.Servers {
		workerCount += server.WorkerCount
	}
	return workerCount
}

// DescribeServerState names the most severe condition of server, for an operator.
func (s Status) DescribeServerState(server ServerStatus) string {
	switch {
	case server.Name == s.Server && !s.HasQuorum:
		return "no quorum"
	case server.Name == s.Server && s.hasNoPeer():
		return "no peer"
	case !server.Live && server.Name != s.Server:
		return "down"
	case server.Error != "":
		return "unreachable"
	case server.DiskFailing:
		return "disk failing"
	case len(server.FailedShards) > 0:
		return "shards failed"
	case server.DiskFull:
		return "disk full"
	case server.Slow:
		return "slow"
	case server.Draining:
		return "draining"
	}
	return "live"
}

// hasNoPeer reports whether the answering server knows other servers, and none of them answers.
func (s Status) hasNoPeer() bool {
	return len(s.Servers) > 1 && !slices.ContainsFunc(s.Servers, func(other ServerStatus) bool { return other.Name != s.Server && !other.isDown() })
}

// DescribeLoad relates the demand to the capacity, for an operator.
func (s Status) DescribeLoad() string {
	if s.Capacity <= 0 {
		return "no measured capacity"
	}
	return fmt.Sprintf("demand %.0f%% of capacity", 100*s.Demand/s.Capacity)
}

// CountWorkersWithoutSlots returns the number of attached workers that can take no job.
func (s Status) CountWorkersWithoutSlots() int {
	workerCount := s.CountWorkers()
	for _, pool := range s.Pools {
		workerCount -= pool.WorkerCount
	}
	return max(workerCount, 0)
}

// DescribeCutLine says what is shed, for an operator.
func (s Status) DescribeCutLine() string {
	line := s.CutLine
	class := "channels"
	var parts []string
	if line.IsProtected && len(s.Renditions) > 0 {
		class, parts = "protected channels", append(parts, "all but "+s.Renditions[0].Name+" on unprotected channels")
	} else if line.ProtectedChannelCount > 0 {
		class = "unprotected channels"
	}
	if index := slices.IndexFunc(s.Renditions, func(rendition RenditionStatus) bool { return rendition.Name == line.Rendition }); index >= 0 {
		var names []string
		for _, higher := range slices.Backward(s.Renditions[index+1:]) {
			names = append(names, higher.Name)
		}
		if line.ShedShare >= 1 {
			names = append(names, line.Rendition)
		}
		if len(names) > 0 {
			parts = append(parts, strings.Join(names, ", ")+" on all "+class)
		}
		if line.ShedShare < 1 {
			parts = append(parts, fmt.Sprintf("%s on %.0f%% of %s: all below priority %d, and at priority %[4]d those with the fewest viewers, up to about %d",
				line.Rendition, 100*line.ShedShare, class, line.Priority, line.Viewers))
		}
	}
	description := cmp.Or(strings.Join(parts, "; "), "nothing")
	if line.EconomyChannelCount > 0 {
		description += fmt.Sprintf("; economy settings on %d of %d live channels", line.EconomyChannelCount, max(s.Channels.Live, line.EconomyChannelCount))
	}
	if line.SlowChannelCount > 0 {
		description += fmt.Sprintf("; slow settings on %d of %d live channels", line.SlowChannelCount, max(s.Channels.Live, line.SlowChannelCount))
	}
	return description
}

// findLastShedRendition returns the name of the cut line's last step, or "".
func (s Status) findLastShedRendition() string {
	for index, rendition := range s.Renditions {
		if index > 0 && !rendition.IsLowest {
			return rendition.Name
		}
	}
	return ""
}
