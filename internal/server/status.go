package server

import (
	"context"
	"net/http"
	"sync"

	"github.com/pocket-arena/sparecast/internal/admin"
	"github.com/pocket-arena/sparecast/internal/cluster"
	"github.com/pocket-arena/sparecast/internal/httpapi"
	"github.com/pocket-arena/sparecast/internal/peer"
	"github.com/pocket-arena/sparecast/internal/playlist"
	"github.com/pocket-arena/sparecast/internal/shard"
)

// serverReport is what one server contributes to the cluster's status.
type serverReport struct {
	Shards          shard.Statistics
	WorkerCount     int
	PublisherCount  int
	UnderReplicated int
}

var getServerReport = peer.Method[struct{}, serverReport]("/peer/v1/server/report")

func (s *server) buildReport(context.Context, struct{}) (serverReport, error) {
	return serverReport{PublisherCount: s.ingest.CountPublishers(),
		Shards:          s.shards.GetStatistics(),
		WorkerCount:     s.dispatcher.GetStatus().Load.WorkerCount,
		UnderReplicated: s.replica.GetStatus().UnderReplicated,
	}, nil
}

func (s *server) serveStatus(w http.ResponseWriter, r *http.Request) {
	httpapi.WriteJSON(w, http.StatusOK, s.collectStatus(r.Context()))
}

// collectStatus works without a quorum, and with unreachable servers.
func (s *server) collectStatus(ctx context.Context) admin.Status {
	view, _ := s.membership.GetView()
	load := s.controller.GetStatus()
	status := admin.Status{
		ClusterID: s.config.ClusterID, Server: s.config.Name, Controller: load.Controller, Encoder: s.config.Encoder.Kind,
		HasQuorum: view.HasQuorum, ShardCount: s.config.ShardCount, Channels: s.registry.CountChannels(),
		Capacity: load.Capacity, Demand: load.Demand,
		Renditions: make([]admin.RenditionStatus, len(s.config.Ladder)),
	}
	if load.Line.IsShedding() {
		status.CutLine = admin.CutLine{Rendition: s.config.Ladder.GetName(load.Line.Rendition), ShedShare: load.ShedShare}
	}
	for _, pool := range s.registry.GetPools() {
		poolStatus := admin.PoolStatus{Pool: pool}
		for _, usage := range load.Pools {
			if usage.Name == pool.Name {
				poolStatus.WorkerCount, poolStatus.SlotCount, poolStatus.Capacity = usage.WorkerCount, usage.SlotCount, usage.Capacity
			}
		}
		status.Pools = append(status.Pools, poolStatus)
	}
	var reports []serverReport
	status.Servers, reports = s.collectReports(ctx, view)
	for index := range status.Renditions {
		totals := &status.Renditions[index]
		totals.Name = s.config.Ladder[index].Name
		for _, report := range reports {
			if index < len(report.Shards.Renditions) {
				outcomes := report.Shards.Renditions[index]
				totals.Published += int64(outcomes[playlist.NoGap])
				totals.Shed += int64(outcomes[playlist.GapShed])
				totals.Missed += int64(outcomes[playlist.GapDeadline])
			}
		}
	}
	return status
}

func (s *server) collectReports(ctx context.Context, view *cluster.View) ([]admin.ServerStatus, []serverReport) {
	ctx, cancel := context.WithTimeout(ctx, peerCallTimeout)
	defer cancel()
	statuses, reports := make([]admin.ServerStatus, len(view.Servers)), make([]serverReport, len(view.Servers))
	shardCounts := s.shards.CountShardsByServer()
	var group sync.WaitGroup
	for index, server := range view.Servers {
		status := &statuses[index]
		*status = admin.ServerStatus{
			Name: server.Name, Zone: server.Zone, URL: server.PublicURL, Live: server.Live, Draining: server.Draining,
			ShardCount: shardCounts[server.ID],
		}
		if !server.Live {
			continue
		}
		status.EtcdRole = s.getEtcdRole(server.Name)
		group.Go(func() {
			report, err := getServerReport.Call(ctx, s.peerClient, server.PeerURL, struct{}{})
			if err != nil {
				status.Error = err.Error()
			}
			reports[index] = report
			status.WorkerCount, status.PublisherCount, status.UnderReplicated = report.WorkerCount, report.PublisherCount, report.UnderReplicated
		})
	}
	group.Wait()
	return statuses, reports
}

func (s *server) getEtcdRole(name string) string {
	status := s.metadata.GetStatus()
	for _, member := range status.Members {
		switch {
		case member.Name != name:
		case name == status.Leader:
			return admin.EtcdLeader
		case member.IsVoter:
			return admin.EtcdFollower
		default:
			return admin.EtcdLearner
		}
	}
	return admin.EtcdClient
}
