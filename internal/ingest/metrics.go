package ingest

import (
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	publishers   *prometheus.GaugeVec
	segments     *prometheus.CounterVec
	bytes        *prometheus.CounterVec
	refusals     *prometheus.CounterVec
	saveDuration prometheus.Histogram
	lateAttempts prometheus.Counter
}

func newMetrics(registerer prometheus.Registerer) *metrics {
	factory, labels := promauto.With(registerer), []string{"protocol"}
	return &metrics{
		publishers: factory.NewGaugeVec(prometheus.GaugeOpts{
			Name: "sparecast_ingest_publishers", Help: "Connected continuous streams.",
		}, labels),
		segments: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "sparecast_ingest_segments_total", Help: "Source segments saved through this server.",
		}, labels),
		bytes: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "sparecast_ingest_bytes_total", Help: "Bytes of the source segments saved through this server.",
		}, labels),
		refusals: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "sparecast_ingest_refusals_total", Help: "Refused requests and streams that ended with an error, by HTTP status or its equivalent.",
		}, []string{"protocol", "status"}),
		lateAttempts: factory.NewCounter(prometheus.CounterOpts{
			Name: "sparecast_ingest_late_attempts_total", Help: "Retries that found a source segment unsaved 8 s after its first attempt on this server.",
		}),
		saveDuration: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "sparecast_ingest_save_seconds", Help: "Time from the last byte of a source segment to its commit.",
			Buckets: prometheus.ExponentialBuckets(1.0/64, 2, 11),
		}),
	}
}

func (m *metrics) countSegment(protocol string, size int, receiveTime time.Time) {
	m.segments.WithLabelValues(protocol).Inc()
	m.bytes.WithLabelValues(protocol).Add(float64(size))
	m.saveDuration.Observe(time.Since(receiveTime).Seconds())
}

func (m *metrics) countRefusal(protocol string, status int) {
	m.refusals.WithLabelValues(protocol, strconv.Itoa(status)).Inc()
}
