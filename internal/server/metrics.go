package server

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// registerMetrics exports the state that belongs to no single component.
func (s *server) registerMetrics() error {
	addGauge := func(name, help string, getValue func() float64) {
		promauto.With(s.metrics).NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, getValue)
	}
	addGauge("sparecast_has_quorum", "1 while this server reaches a majority of the etcd members.", func() float64 {
		if view, _ := s.membership.GetView(); view.HasQuorum {
			return 1
		}
		return 0
	})
	addGauge("sparecast_cluster_servers_down", "Registered servers that send no heartbeats.", func() (count float64) {
		view, _ := s.membership.GetView()
		for _, server := range view.Servers {
			if !server.Live {
				count++
			}
		}
		return count
	})
	ladder := promauto.With(s.metrics).NewGaugeVec(prometheus.GaugeOpts{
		Name: "sparecast_ladder_index", Help: "Position of a rendition in the ladder; 0 is the lowest.",
	}, []string{"rendition"})
	for index, rendition := range s.config.Ladder {
		ladder.WithLabelValues(rendition.Name).Set(float64(index))
	}
	return nil
}
