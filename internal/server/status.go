package server

import (
	"context"
	"encoding/json"
	"net/http"
	"slices"
	"strings"
	"sync"

	"github.com/pocket-arena/sparecast/internal/archive"
	"github.com/pocket-arena/sparecast/internal/cluster"
	"github.com/pocket-arena/sparecast/internal/cluster/etcd"
	"github.com/pocket-arena/sparecast/internal/cluster/peer"
	"github.com/pocket-arena/sparecast/internal/operations/admin"
	"github.com/pocket-arena/sparecast/internal/platform/batch"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
	"github.com/pocket-arena/sparecast/internal/protocols/httpapi"
	"github.com/pocket-arena/sparecast/internal/scheduling/controller"
	"github.com/pocket-arena/sparecast/internal/scheduling/verification"
	"github.com/pocket-arena/sparecast/internal/shard"
	"github.com/pocket-arena/sparecast/internal/storage/object"
)

const minStatusInterval = timing.Tick

// serverReport is what one server contributes to the cluster's status.
type serverReport struct {
	Shards          shard.Statistics
	FailedShards    map[int]string
	WorkerCount     int
	PublisherCount  int
	UnderReplicated int
	Archive         *archive.Status
	DiskFailing     bool
	DiskFull        bool
	Bottleneck      string
	Unresponsive    []string
	Certificates    []admin.ExpiringCertificate
	Settings        map[string]string // The cluster-wide ones; nil from a server of release 0.3.
	Verifiers       []string          // As from Dispatcher.ListVerifiers; nil only from a server of an earlier release.
	Disputes        []verification.Dispute
	IsWitness       bool // Set once a server with metadata_only has loaded the settings.
}

var getServerReport = peer.Method[struct{}, serverReport]("/peer/v1/server/report")

func (s *server) buildReport(context.Context, struct{}) (serverReport, error) {
	storage := s.replica.GetStatus()
	return serverReport{
		IsWitness:  s.config.MetadataOnly && s.registry.IsLoaded(),
		Bottleneck: string(s.getSaturation().Bottleneck), Certificates: s.tls.listExpiringCertificates(), Settings: s.getSettings().DescribeClusterWideSettings(s.secrets),
		FailedShards: s.shards.ListFailures(), Verifiers: s.dispatcher.ListVerifiers(), Disputes: s.dispatcher.ListDisputes(),
		Shards: s.shards.GetStatistics(), WorkerCount: s.dispatcher.GetStatus().SessionCount, PublisherCount: s.ingest.CountPublishers(),
		Archive:         s.archive.GetStatus(),
		UnderReplicated: storage.UnderReplicated + s.spool.CountUnderReplicated() + s.thumbnails.CountUnderReplicated(), DiskFailing: storage.Failing, Unresponsive: storage.Unresponsive,
		DiskFull: storage.Full || s.isDiskTooSmall.Load(),
	}, nil
}

func (s *server) serveStatus(w http.ResponseWriter, r *http.Request) {
	s.setPlaybackCookie(w, r)
	if content, err := s.statusReads.Do(r.Context(), struct{}{}); err != nil {
		admin.WriteError(w, err)
	} else {
		httpapi.WriteEncodedJSON(w, http.StatusOK, content)
	}
}

// newStatusReads lets concurrent requests share the calls to all servers, which pass no gate.
func (s *server) newStatusReads() *batch.Group[struct{}, []byte] {
	return batch.NewGroup(minStatusInterval, 2*minStatusInterval, func([]struct{}) ([][]byte, error) {
		content, err := json.Marshal(s.collectStatus(s.lifetime))
		return [][]byte{content}, err
	})
}

// collectStatus works without a quorum, and with unreachable servers.
func (s *server) collectStatus(ctx context.Context) admin.Status {
	view, _ := s.membership.GetView()
	load := s.controller.GetStatus()
	shardCount := s.shards.CountShards() // It only grows, so a later list lacks none of these.
	ladders := s.mergeLadders()
	var witnessReports map[string]serverReport
	var group sync.WaitGroup
	group.Go(func() { witnessReports = s.collectWitnessReports(ctx, view) })
	servers, reports := s.collectServerStatuses(ctx, view, ladders)
	group.Wait()
	status := admin.Status{
		ClusterID: s.config.ClusterID, Server: s.config.Name, Controller: load.Controller, Encoder: s.config.Encoder.Kind,
		HasQuorum: view.HasQuorum, ShardCount: shardCount, Channels: s.registry.CountChannels(),
		Metadata: s.describeMetadata(), IsStarting: !s.isStarted.Load(), LoadAgeSeconds: load.AgeSeconds,
		Capacity: load.Capacity, Demand: load.Demand, Admitted: load.Admitted,
		Servers: servers, Renditions: s.convertOutcomes(ladders, shard.Statistics{}), Pools: []admin.PoolStatus{},
	}
	for index, member := range status.Metadata.Members {
		status.Metadata.Members[index].ExpiringCertificates = witnessReports[member.Name].Certificates
	}
	status.SettingConflicts = findSettingConflicts(servers, reports, witnessReports)
	s.recordSettingConflicts(status.SettingConflicts)
	status.Verification = describeVerification(load, reports)
	if s.isStarted.Load() {
		status.FormatVersion = int(s.format.GetVersion())
	}
	status.CutLine = admin.CutLine{
		IsProtected: load.Line.Rank.IsProtected, Priority: load.Line.Rank.Priority, Viewers: load.Line.Rank.Viewers,
		ProtectedChannelCount: load.ProtectedChannelCount, EconomyChannelCount: load.EconomyChannelCount, SlowChannelCount: load.SlowChannelCount,
		HasEconomy: s.getEfforts().HasEconomy,
		Bottleneck: string(load.Bottleneck),
	}
	if rendition := load.Line.FindRendition(ladders.steps); rendition > 0 {
		status.CutLine.Rendition, status.CutLine.ShedShare = ladders.steps.GetName(rendition), load.ShedShare
	}
	status.CutLine.Description = status.DescribeCutLine()
	for _, pool := range s.registry.GetPools() {
		status.Pools = append(status.Pools, admin.PoolStatus{Pool: pool})
	}
	for _, usage := range load.Pools {
		if index, isFound := slices.BinarySearchFunc(status.Pools, usage.Name, func(pool admin.PoolStatus, name string) int { return strings.Compare(pool.Name, name) }); isFound {
			pool := &status.Pools[index]
			pool.WorkerCount, pool.SlotCount, pool.Capacity = usage.WorkerCount, usage.SlotCount, usage.Capacity
		}
	}
	for serverIndex, server := range status.Servers {
		status.Servers[serverIndex].State = status.DescribeServerState(server)
		for index, counts := range server.Renditions {
			status.Renditions[index].Add(counts)
		}
	}
	s.describeLayout(&status, view)
	status.IsWebhookWithheld = admin.IsWebhookWithheld(s.registry)
	status.Problems = status.Diagnose()
	return status
}

func (s *server) collectServerStatuses(ctx context.Context, view *cluster.View, ladders mergedLadders) ([]admin.ServerStatus, []serverReport) {
	ctx, cancel := context.WithTimeout(ctx, peerCallTimeout)
	defer cancel()
	statuses := make([]admin.ServerStatus, len(view.Servers))
	reports := make([]serverReport, len(view.Servers))
	shards := s.shards.ListShardsByServer()
	var group sync.WaitGroup
	for index, server := range view.Servers {
		status := &statuses[index]
		*status = admin.ServerStatus{
			Name: server.Name, Zone: server.Zone, URL: server.PublicURL, Live: server.IsLive(), Draining: server.IsDraining(), Slow: server.IsSlow(), Reason: server.Reason,
			ShardCount: len(shards[server.ID]), Shards: shards[server.ID], SegmentPrefix: object.FormatHolderPrefix(server.ID),
		}
		if !server.IsLive() {
			continue
		}
		status.EtcdRole = getEtcdRole(s.metadata.GetStatus(), server.Name)
		group.Go(func() {
			report, err := getServerReport.Call(ctx, s.peerClient, server.PeerURL, struct{}{})
			if err != nil {
				status.Error = err.Error()
				return
			}
			reports[index], status.ExpiringCertificates = report, report.Certificates
			status.Renditions, status.DiskFailing = s.convertOutcomes(ladders, report.Shards), report.DiskFailing
			status.FailedShards, status.DiskFull, status.Unresponsive = report.FailedShards, report.DiskFull, report.Unresponsive
			status.Bottleneck, status.Archive = report.Bottleneck, report.Archive
			status.WorkerCount, status.PublisherCount, status.UnderReplicated = report.WorkerCount, report.PublisherCount, report.UnderReplicated
		})
	}
	group.Wait()
	return statuses, reports
}

func (s *server) describeMetadata() admin.MetadataStatus {
	status := s.metadata.GetStatus()
	described := admin.MetadataStatus{Problem: status.Problem, NeedsOperator: status.NeedsOperator, Members: []admin.MemberStatus{}}
	for index, member := range status.Members {
		if member.State == etcd.StateUnreachable && s.isLiveAtAnotherAddress(member.Name) {
			status.Members[index].IsReplicating = true // Otherwise it would lose its vote.
		}
		described.Members = append(described.Members, admin.MemberStatus{
			Name: member.Name, Zone: member.Zone, State: string(member.State), Role: getEtcdRole(status, member.Name), Error: member.Error,
		})
	}
	return described
}

// isLiveAtAnotherAddress reports whether a member has moved from the configured address, at which this server polls it,
// to one that the others reach.
func (s *server) isLiveAtAnotherAddress(name string) bool {
	view, _ := s.membership.GetView()
	registered, _ := view.FindServer(cluster.ComputeServerID(name))
	return view.HasQuorum && registered.IsResponsive() && view.GetSelf().IsResponsive() && s.hasMemberMoved(registered)
}

func getEtcdRole(status etcd.Status, name string) string {
	for _, member := range status.Members {
		switch {
		case member.Name != name:
		case member.IsLearner || (status.Leader != "" && !member.IsVoter): // It may have yet to join.
			return admin.EtcdLearner
		case !member.IsReplicating || !member.IsVoter:
			return admin.EtcdLagging
		case name == status.Leader:
			return admin.EtcdLeader
		default:
			return admin.EtcdFollower
		}
	}
	return admin.EtcdClient
}

// countVerifiers is exact below verification.MinWorkerCount.
func countVerifiers(reports []serverReport) (count int) {
	var names []string
	for _, report := range reports {
		if names = append(names, report.Verifiers...); report.Verifiers == nil {
			count += report.WorkerCount
		}
	}
	return count + verification.CountVoters(names)
}

func describeVerification(load controller.Status, reports []serverReport) admin.VerificationStatus {
	described := admin.VerificationStatus{IsPoolTooSmall: countVerifiers(reports) < verification.MinWorkerCount, VerifiedWorkerCount: load.VerifiedWorkerCount}
	for _, worker := range load.Quarantined {
		described.Quarantined = append(described.Quarantined, worker.Pool+"/"+worker.Name)
	}
	for _, report := range reports {
		described.Disputed = append(described.Disputed, report.Disputes...)
	}
	slices.SortFunc(described.Disputed, func(a, b verification.Dispute) int { return strings.Compare(a.Worker, b.Worker) })
	slices.Sort(described.Quarantined)
	described.Quarantined = slices.Compact(described.Quarantined)
	return described
}
