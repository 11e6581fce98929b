package etcd

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	callDuration  *prometheus.HistogramVec
	callFailures  *prometheus.CounterVec
	extraAttempts prometheus.Counter
}

func newMetrics(s *Store) *metrics {
	factory := promauto.With(s.options.Registerer)
	addGauge := func(name, help string, get func(Status) int64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 { return float64(get(s.GetStatus())) })
	}
	addGauge("sparecast_metadata_caught_up_members", "Members that are reachable, replicate and vote.", func(status Status) (count int64) {
		for _, member := range status.Members {
			if member.IsReplicating && member.IsVoter {
				count++
			}
		}
		return count
	})
	addGauge("sparecast_metadata_configured_members", "Members in the configuration.", func(status Status) int64 { return int64(len(status.Members)) })
	addGauge("sparecast_metadata_database_bytes", "Size of the largest member's database.", func(status Status) (size int64) {
		for _, member := range status.Members {
			size = max(size, member.DatabaseSize)
		}
		return size
	})
	addGauge("sparecast_metadata_needs_operator", "1 while the members wait because an unreachable one may hold newer commits.", func(status Status) int64 {
		if status.NeedsOperator {
			return 1
		}
		return 0
	})
	factory.NewCounterFunc(prometheus.CounterOpts{Name: "sparecast_metadata_damage_total", Help: "Times that this server has found its copy of the metadata damaged."}, func() float64 {
		if s.supervisor == nil {
			return 0
		}
		return float64(s.supervisor.damageCount.Load())
	})
	return &metrics{
		callDuration: factory.NewHistogramVec(prometheus.HistogramOpts{
			Name: "sparecast_metadata_call_duration_seconds", Help: "Duration of successful calls, including retries.",
			Buckets: prometheus.ExponentialBuckets(0.001, 2, 13),
		}, []string{"method"}),
		callFailures: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "sparecast_metadata_call_failures_total", Help: "Calls that no member answered in time.",
		}, []string{"method"}),
		extraAttempts: factory.NewCounter(prometheus.CounterOpts{
			Name: "sparecast_metadata_extra_attempts_total", Help: "Hedged and retried attempts.",
		}),
	}
}
