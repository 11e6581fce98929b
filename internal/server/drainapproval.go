package server

// Any server may receive a drain request. It decides on the servers' current reports and on the committed
// drains, which include those that are not reported yet. Its commit is conditional on all of those.

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/pocket-arena/sparecast/internal/cluster"
	"github.com/pocket-arena/sparecast/internal/cluster/etcd"
	"github.com/pocket-arena/sparecast/internal/cluster/peer"
	"github.com/pocket-arena/sparecast/internal/cluster/registry"
	"github.com/pocket-arena/sparecast/internal/operations/admin"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
	"github.com/pocket-arena/sparecast/internal/storage/redundancy"
)

const drainReportTimeout = timing.Failure / 2

var errDrainRefused = fmt.Errorf("%w: drain refused", registry.ErrConflict)

// drainReport is a server's part in the drains.
type drainReport struct {
	IsDraining       bool
	IsDiskUnwritable bool // Its disk is failing or full.
	Metadata         *admin.MetadataStatus

	ProcessID      string // Empty from release 0.3.1.
	AppliedVersion registry.Version
}

// isDrainingAfter returns the server's state once it has applied drain, which is its committed entry.
func (r drainReport) isDrainingAfter(drain registry.Drain) bool {
	if drain.ProcessID == r.ProcessID && drain.Version > r.AppliedVersion {
		return drain.IsDraining || r.IsDraining && r.ProcessID == ""
	}
	return r.IsDraining
}

var getDrainReport = peer.Method[struct{}, drainReport]("/peer/v1/server/drain-report")

func (s *server) buildDrainReport(context.Context, struct{}) (drainReport, error) {
	report := s.drain.buildReport()
	report.Metadata = new(s.describeMetadata())
	if !s.config.MetadataOnly && s.isStarted.Load() {
		report.IsDiskUnwritable = s.replica.GetStatus().Unwritable
	}
	return report, nil
}

// listRunningServers returns the peer URLs by name, also of the members with metadata_only, which never register.
func (s *server) listRunningServers() map[string]string {
	peerURLs := map[string]string{}
	statuses := s.metadata.GetStatus().Members
	for _, member := range s.config.Members {
		if slices.ContainsFunc(statuses, func(m etcd.MemberStatus) bool { return m.Name == member.Name && m.State != etcd.StateUnreachable }) {
			peerURLs[member.Name] = member.PeerURL
		}
	}
	view, _ := s.membership.GetView()
	for _, server := range view.Servers {
		if peerURLs[server.Name] = server.PeerURL; !server.IsLive() {
			delete(peerURLs, server.Name)
		}
	}
	return peerURLs
}

// drainReports is keyed by server name.
type drainReports map[string]drainReport

// listDraining takes the committed state for a server that has not answered.
func (r drainReports) listDraining(drains registry.Drains) (names []string) {
	for name, report := range r {
		if report.isDrainingAfter(drains[name]) {
			names = append(names, name)
		}
	}
	for name, drain := range drains {
		if _, hasAnswered := r[name]; !hasAnswered && drain.IsDraining {
			names = append(names, name)
		}
	}
	return names
}

// fetchDrainReports returns the current reports of the running servers that answer.
func (s *server) fetchDrainReports(ctx context.Context) drainReports {
	reports := drainReports{}
	ctx, cancel := context.WithTimeout(ctx, drainReportTimeout)
	defer cancel()
	var mutex sync.Mutex
	var calls sync.WaitGroup
	for name, peerURL := range s.listRunningServers() {
		calls.Go(func() {
			if report, err := getDrainReport.Call(ctx, s.peerClient, peerURL, struct{}{}); err == nil {
				mutex.Lock()
				defer mutex.Unlock()
				reports[name] = report
			}
		})
	}
	calls.Wait()
	return reports
}

// prepareDrainApproval returns the approve function of Registry.SetDrain for a drain of the server name.
func (s *server) prepareDrainApproval(ctx context.Context, name string) func(registry.Drains) error {
	reports := s.fetchDrainReports(ctx)
	view, _ := s.membership.GetView()
	metadata := s.describeMetadata()
	return func(drains registry.Drains) error { return checkDrain(name, view, metadata, reports, drains) }
}

func checkDrain(name string, view *cluster.View, metadata admin.MetadataStatus, reports drainReports, drains registry.Drains) error {
	draining := reports.listDraining(drains)
	for _, server := range view.Servers {
		if server.Reason == cluster.ReasonDrain { // It may not have answered.
			draining = append(draining, server.Name)
		}
	}
	remainingLevel := redundancy.MeasureLevel(view.Servers, func(server cluster.Server) bool {
		return server.IsEligible() && server.Name != name && !slices.Contains(draining, server.Name) && !reports[server.Name].IsDiskUnwritable
	})
	if _, storesSegments := view.FindServer(cluster.ComputeServerID(name)); storesSegments && remainingLevel < redundancy.TwoHosts {
		return fmt.Errorf("%w: draining server %q would leave fewer than two servers on different hosts to store segments", errDrainRefused, name)
	}
	if err := checkQuorumAfterStop(metadata, reports, name, draining); err != nil {
		return fmt.Errorf("%w: %w; restore the other members first, or accept an interruption and restart it without a drain", errDrainRefused, err)
	}
	return nil
}

// checkQuorumAfterStop also asks whether one of the remaining voters reaches a majority: two that this server
// reaches may not reach each other.
func checkQuorumAfterStop(metadata admin.MetadataStatus, reports drainReports, name string, draining []string) (err error) {
	if err := metadata.CheckStop(name, draining); err != nil {
		return err
	}
	for _, member := range metadata.Members {
		reported := reports[member.Name].Metadata
		if reported == nil || member.Role == admin.EtcdLearner || member.Name == name || slices.Contains(draining, member.Name) {
			continue
		}
		if err = reported.CheckStop(name, draining); err == nil {
			return nil
		}
		err = fmt.Errorf("%w, as seen from server %q", err, member.Name)
	}
	return err
}
