package server

// Any server may receive a drain request, and the views lag. So one server at a time decides, on the
// others' current states. It holds that lock only in memory, so its failure releases it.

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/pocket-arena/sparecast/internal/cluster"
	"github.com/pocket-arena/sparecast/internal/cluster/etcd"
	"github.com/pocket-arena/sparecast/internal/cluster/peer"
	"github.com/pocket-arena/sparecast/internal/operations/admin"
	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
)

const (
	drainReportTimeout = timing.Failure / 2
	// refusalDelay is how long a reason to refuse must last. A server that has just become ready may not be known as such.
	refusalDelay = timing.Failure
)

var errDrainRefused = errors.New("drain refused")

// drainReport is a server's part in the drains.
type drainReport struct {
	IsDraining       bool
	IsApproving      bool                  // It holds the lock, or asks for it.
	IsDiskUnwritable bool                  // Its disk is failing or full.
	Metadata         *admin.MetadataStatus // Nil from release 0.3.0.

	// Version identifies the last request that set IsDraining. It is the precondition of setDraining.
	Version    string
	VersionAge time.Duration
}

var getDrainReport = peer.Method[struct{}, drainReport]("/peer/v1/server/drain-report")

func (s *server) buildDrainReport(context.Context, struct{}) (drainReport, error) {
	report := s.drain.buildReport()
	report.IsApproving, report.Metadata = s.drain.isApproving.Load(), new(s.describeMetadata())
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
		if peerURLs[server.Name] = server.PeerURL; !server.Live {
			delete(peerURLs, server.Name)
		}
	}
	return peerURLs
}

// drainReports is keyed by server name.
type drainReports map[string]drainReport

func (r drainReports) listNames(isMatch func(drainReport) bool) (names []string) {
	for name, report := range r {
		if isMatch(report) {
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

// startDrain drains the server name, unless the cluster could not continue without it and the other draining servers.
func (s *server) startDrain(ctx context.Context, name, peerURL string) error {
	for startTime := time.Now(); ; {
		err := s.runWithDrainLock(ctx, func() error {
			if err := s.checkDrain(ctx, name); err != nil {
				return err
			}
			return s.sendDrainRequest(ctx, peerURL, true)
		})
		if !errors.Is(err, errDrainRefused) || time.Since(startTime) > refusalDelay || !monotonic.Sleep(ctx, timing.Heartbeat) {
			return err
		}
	}
}

// runWithDrainLock announces its intent before it reads the others', so of two servers at least one sees
// the other. The one with the higher name then withdraws.
func (s *server) runWithDrainLock(ctx context.Context, run func() error) error {
	s.drain.approvalMutex.Lock()
	defer s.drain.approvalMutex.Unlock()
	defer s.drain.isApproving.Store(false)
	for {
		s.drain.isApproving.Store(true)
		others := s.fetchDrainReports(ctx).listNames(func(report drainReport) bool { return report.IsApproving })
		if others = slices.DeleteFunc(others, func(name string) bool { return name == s.config.Name }); len(others) == 0 && ctx.Err() == nil {
			return run()
		}
		s.drain.isApproving.Store(len(others) > 0 && s.config.Name < slices.Min(others))
		if !monotonic.Sleep(ctx, timing.Tick+rand.N(timing.Poll)) {
			return fmt.Errorf("wait for the drain requests at servers %q: %w", others, ctx.Err())
		}
	}
}

func (s *server) checkDrain(ctx context.Context, name string) error {
	reports := s.fetchDrainReports(ctx)
	draining := reports.listNames(func(report drainReport) bool { return report.IsDraining })
	view, _ := s.membership.GetView()
	remainingCount := 0
	for _, server := range view.Servers {
		if server.Draining && !server.Slow { // It may not have answered.
			draining = append(draining, server.Name)
		}
		if server.IsEligible() && server.Name != name && !slices.Contains(draining, server.Name) && !reports[server.Name].IsDiskUnwritable {
			remainingCount++
		}
	}
	if _, storesSegments := view.FindServer(cluster.ComputeServerID(name)); storesSegments && remainingCount < 2 {
		return fmt.Errorf("%w: draining server %q would leave fewer than two servers to store segments", errDrainRefused, name)
	}
	if err := checkQuorumAfterStop(s.describeMetadata(), reports, name, draining); err != nil {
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
