package server

import (
	"errors"
	"net/http"
	"slices"
	"strings"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	dto "github.com/prometheus/client_model/go"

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

func newMetricsHandler(gatherer prometheus.Gatherer) http.Handler {
	return promhttp.HandlerFor(gatherer, promhttp.HandlerOpts{MaxRequestsInFlight: 8})
}
