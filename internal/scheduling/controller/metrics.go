package controller

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// registerMetrics exports the cluster status. Every server has the same values: aggregate with max, not sum.
func (c *Controller) registerMetrics() {
	addGauge := func(name, help string, getValue func(Status) float64) {
		promauto.With(c.options.Registerer).NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help},
			func() float64 { return getValue(c.GetStatus()) })
	}
	addGauge("sparecast_cluster_capacity", "Cost-weighted pixels per second that the cluster's workers can encode.",
		func(s Status) float64 { return s.Capacity })
	addGauge("sparecast_cluster_demand", "Cost-weighted pixels per second of the full ladder of all live channels.",
		func(s Status) float64 { return s.Demand })
	addGauge("sparecast_cluster_admitted", "The part of the demand that is not shed.",
		func(s Status) float64 { return s.Admitted })
	addGauge("sparecast_cluster_cut_line_rendition", "Index in the default ladder that the cut line runs through; 0 if nothing of it is shed.",
		func(s Status) float64 { return float64(s.Line.FindRendition(c.options.Ladder)) })
	addGauge("sparecast_cluster_economy_channels", "Live channels that are encoded with economy settings.",
		func(s Status) float64 { return float64(s.EconomyChannelCount) })
	addGauge("sparecast_cluster_slow_channels", "Live channels that are encoded with slow settings.",
		func(s Status) float64 { return float64(s.SlowChannelCount) })
	addGauge("sparecast_cluster_saturated", "1 while the servers, rather than the workers, limit the admitted work.",
		func(s Status) float64 { return float64(min(len(s.Bottleneck), 1)) })
	addGauge("sparecast_cluster_workers", "Usable workers on all servers.",
		func(s Status) float64 { return float64(s.WorkerCount) })
	addGauge("sparecast_cluster_status_age_seconds", "Time since this server last received the status from the controller.",
		func(s Status) float64 { return s.AgeSeconds })
}
