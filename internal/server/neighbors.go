package server

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/pocket-arena/sparecast/internal/cluster"
	"github.com/pocket-arena/sparecast/internal/cluster/peer"
	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
)

const neighborPollInterval = timing.Failure

// neighborReport lets a server tell its own fault from a condition of the whole cluster.
type neighborReport struct {
	Disk              diskLoad
	CertificateExpiry time.Time // Zero without TLS.
}

// getNeighborReport fails on a server of an earlier release.
var getNeighborReport = peer.Method[struct{}, neighborReport]("/peer/v1/server/neighbor-report")

// neighborReports holds each neighbor's latest report. A failed call leaves the previous one.
type neighborReports struct {
	mutex    sync.Mutex
	byServer map[cluster.ServerID]neighborReport
}

func (s *server) buildNeighborReport(context.Context, struct{}) (neighborReport, error) {
	disk, err := s.describeDisk()
	return neighborReport{Disk: disk, CertificateExpiry: s.tls.getPeerCertificateExpiry()}, err
}

// pollNeighbors keeps s.neighbors current until ctx ends.
func (s *server) pollNeighbors(ctx context.Context) {
	s.fetchNeighborReports(ctx)
	monotonic.Repeat(ctx, neighborPollInterval, func() { s.fetchNeighborReports(ctx) })
}

func (s *server) fetchNeighborReports(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, peerCallTimeout)
	defer cancel()
	view, _ := s.membership.GetView()
	neighbors := view.ListNeighbors()
	var calls sync.WaitGroup
	for _, neighbor := range neighbors {
		if !neighbor.IsLive() {
			continue
		}
		calls.Go(func() {
			if report, err := getNeighborReport.Call(ctx, s.peerClient, neighbor.PeerURL, struct{}{}); err == nil {
				s.neighbors.mutex.Lock()
				defer s.neighbors.mutex.Unlock()
				s.neighbors.byServer[neighbor.ID] = report
			}
		})
	}
	calls.Wait()
	s.neighbors.mutex.Lock()
	defer s.neighbors.mutex.Unlock()
	maps.DeleteFunc(s.neighbors.byServer, func(id cluster.ServerID, _ neighborReport) bool {
		return !slices.ContainsFunc(neighbors, func(neighbor cluster.Server) bool { return neighbor.ID == id })
	})
}

// listNeighborReports returns the reports of the live neighbors.
func (s *server) listNeighborReports() (reports []neighborReport) {
	view, _ := s.membership.GetView()
	s.neighbors.mutex.Lock()
	defer s.neighbors.mutex.Unlock()
	for id, report := range s.neighbors.byServer {
		if neighbor, _ := view.FindServer(id); neighbor.IsLive() {
			reports = append(reports, report)
		}
	}
	return reports
}
