package server

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/pocket-arena/sparecast/internal/ingest/admission"
	"github.com/pocket-arena/sparecast/internal/platform/socket"
)

// registerMetrics exports the state that belongs to no single component.
func (s *server) registerMetrics() error {
	addGauge := func(name, help string, getValue func() float64) {
		promauto.With(s.metrics).NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, getValue)
	}
	addGauge("sparecast_has_quorum", "1 while this server reaches a majority of the etcd members.", func() float64 {
		if view, _ := s.membership.GetView(); view.HasQuorum || s.config.MetadataOnly && s.metadata.IsReady() {
			return 1
		}
		return 0
	})
	addGauge("sparecast_cluster_servers_down", "Registered servers that send no heartbeats.", func() (count float64) {
		view, _ := s.membership.GetView()
		for _, server := range view.Servers {
			if !server.IsLive() {
				count++
			}
		}
		return count
	})
	addGauge("sparecast_cluster_setting_conflicts", "Cluster-wide settings whose values differ between the live servers.", s.conflicts.countKeys)
	s.registerExpiryMetrics()
	promauto.With(s.metrics).NewCounterFunc(prometheus.CounterOpts{
		Name: "sparecast_sent_bytes_total", Help: "Bytes written to the TCP connections of clients and other servers, without etcd's.",
	}, func() float64 { return float64(socket.CountSentBytes()) })
	addGauge("sparecast_server_slow", "1 while this server has given up its work because its links are slow or lossy.", func() float64 {
		if view, _ := s.membership.GetView(); view.GetSelf().IsSlow() && view.HasQuorum { // The heartbeats of every server are late without a quorum.
			return 1
		}
		return 0
	})
	addGauge("sparecast_server_weight", "This server's share of the work, relative to the strongest server's.", s.steering.GetWeight)
	addGauge("sparecast_viewers_paced", "1 while viewers' requests are delayed because the cores or the link are saturated.", func() float64 {
		if s.pacer.IsActive() {
			return 1
		}
		return 0
	})
	for resource := range admission.ResourceCount {
		promauto.With(s.metrics).NewGaugeFunc(prometheus.GaugeOpts{
			Name: "sparecast_resource_usage", Help: "Used share of a resource that admission watches.", ConstLabels: prometheus.Labels{"resource": resource.String()},
		}, func() float64 { return s.admission.GetUsage()[resource] })
	}
	s.metrics.MustRegister(ladderCollector{s})
	return nil
}
