package server

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"strings"
	"sync"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	dto "github.com/prometheus/client_model/go"

	"github.com/pocket-arena/sparecast/internal/cluster"
	"github.com/pocket-arena/sparecast/internal/cluster/etcd"
	"github.com/pocket-arena/sparecast/internal/protocols/httpapi"
)

var errMetadataOnly = errors.New("this server has metadata_only, and serves only /healthz, /readyz and /metrics; use another server")

// newMetadataOnlyHandler replaces the public handler of a server that starts none of the other components.
func (s *server) newMetadataOnlyHandler() http.Handler {
	mux := http.NewServeMux()
	s.registerProbes(mux)
	mux.Handle("GET /metrics", s.guardMetrics(newMetricsHandler(prometheus.GathererFunc(func() ([]*dto.MetricFamily, error) {
		families, err := s.metrics.Gather()
		return slices.DeleteFunc(families, func(family *dto.MetricFamily) bool {
			name, isOwn := strings.CutPrefix(family.GetName(), "sparecast_")
			return isOwn && name != "has_quorum" && !strings.HasPrefix(name, "metadata_") && !strings.HasPrefix(name, "certificate_")
		}), err
	}))))
	mux.HandleFunc("/", func(w http.ResponseWriter, _ *http.Request) {
		httpapi.WriteError(w, http.StatusServiceUnavailable, errMetadataOnly)
	})
	return mux
}

// collectWitnessReports returns the reports of the running servers with metadata_only, by name. No view has those.
func (s *server) collectWitnessReports(ctx context.Context, view *cluster.View) map[string]serverReport {
	peerURLs, reports := s.listPeerURLs(nil), map[string]serverReport{}
	for _, member := range s.metadata.GetStatus().Members {
		if registered, _ := view.FindServer(cluster.ComputeServerID(member.Name)); registered.IsLive() || member.State == etcd.StateUnreachable {
			delete(peerURLs, member.Name)
		}
	}
	var mutex sync.Mutex
	_ = checkEachServer(ctx, peerURLs, func(ctx context.Context, name, peerURL string) error {
		// The member's state shows a failure.
		if report, err := getServerReport.Call(ctx, s.peerClient, peerURL, struct{}{}); err == nil && report.IsWitness {
			mutex.Lock()
			defer mutex.Unlock()
			reports[name] = report
		}
		return nil
	})
	return reports
}

func newMetricsHandler(gatherer prometheus.Gatherer) http.Handler {
	return promhttp.HandlerFor(gatherer, promhttp.HandlerOpts{MaxRequestsInFlight: 8})
}
