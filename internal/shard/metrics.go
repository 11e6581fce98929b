package shard

import (
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/pocket-arena/sparecast/internal/channel/timeline"
	"github.com/pocket-arena/sparecast/internal/media"
)

// Outcomes counts the entries of one rendition, indexed by timeline.GapReason.
type Outcomes [timeline.GapNotApplicable + 1]uint64

// Statistics describe the work of one server since it started.
type Statistics struct {
	LiveChannelCount int
	SourceCount      uint64
	Renditions       []Outcomes // By ladder index.
}

type metrics struct {
	sourceCount   atomic.Uint64
	entryCounts   [][timeline.GapNotApplicable + 1]atomic.Uint64
	claims        prometheus.Counter
	commitSeconds prometheus.Histogram
	saveSeconds   prometheus.Histogram
}

func newMetrics(registerer prometheus.Registerer, ladder media.Ladder, manager *Manager) *metrics {
	factory := promauto.With(registerer)
	buckets := []float64{0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1, 2, 4, 8}
	m := &metrics{
		entryCounts: make([][timeline.GapNotApplicable + 1]atomic.Uint64, len(ladder)),
		claims:      factory.NewCounter(prometheus.CounterOpts{Name: "sparecast_shard_claims_total", Help: "Shards that this server has claimed."}),
		commitSeconds: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "sparecast_commit_seconds", Help: "Duration of a transaction that appends to the shards' logs.", Buckets: buckets,
		}),
		saveSeconds: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "sparecast_source_commit_seconds", Help: "Time from a stored source segment reaching its owner to its listing.", Buckets: buckets,
		}),
	}
	factory.NewCounterFunc(prometheus.CounterOpts{Name: "sparecast_source_segments_total", Help: "Source segments that this server has saved."},
		func() float64 { return float64(m.sourceCount.Load()) })
	for rendition := range ladder {
		for reason, outcome := range [...]string{
			timeline.NoGap: "published", timeline.GapDeadline: "missed", timeline.GapShed: "shed", timeline.GapInput: "input",
			timeline.GapNotApplicable: "not_applicable",
		} {
			factory.NewCounterFunc(prometheus.CounterOpts{
				Name: "sparecast_entries_total", Help: "Rendition entries that this server has listed.",
				ConstLabels: prometheus.Labels{"rendition": ladder[rendition].Name, "outcome": outcome},
			}, func() float64 { return float64(m.entryCounts[rendition][reason].Load()) })
		}
	}
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "sparecast_shards_owned", Help: "Shards that this server serves."},
		func() float64 { return float64(len(manager.listShards())) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "sparecast_shards_failed", Help: "Shards that this server owns, but cannot load or commit."},
		func() float64 { return float64(len(manager.ListFailures())) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "sparecast_shards_unowned", Help: "Shards without a live owner, as this server sees them."},
		func() float64 { return float64(manager.CountShardsByServer()[0]) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "sparecast_live_channels", Help: "Live channels in the shards that this server serves."},
		func() float64 { return float64(manager.GetStatistics().LiveChannelCount) })
	return m
}

func (m *metrics) countRecord(record *timeline.Record) {
	switch record.Kind {
	case timeline.KindSource:
		m.sourceCount.Add(1)
	case timeline.KindEntry:
		m.entryCounts[record.Rendition][record.GetGapReason()].Add(1)
	}
}

// GetStatistics returns this server's counters.
func (m *Manager) GetStatistics() Statistics {
	statistics := Statistics{SourceCount: m.metrics.sourceCount.Load(), Renditions: make([]Outcomes, len(m.metrics.entryCounts))}
	for rendition := range statistics.Renditions {
		for reason := range statistics.Renditions[rendition] {
			statistics.Renditions[rendition][reason] = m.metrics.entryCounts[rendition][reason].Load()
		}
	}
	statistics.LiveChannelCount = len(m.ListLiveChannels())
	return statistics
}
