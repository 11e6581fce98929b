package shard

import (
	"sync"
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
	Renditions       []Outcomes // By index in the configured ladder.
	// OtherRenditions has the names that only named ladders have.
	OtherRenditions map[string]Outcomes `json:",omitempty"`
}

type entryCounts [len(Outcomes{})]atomic.Uint64

var outcomeLabels = [len(Outcomes{})]string{
	timeline.NoGap: "published", timeline.GapDeadline: "missed", timeline.GapShed: "shed", timeline.GapInput: "input", timeline.GapNotApplicable: "not_applicable",
}

type metrics struct {
	sourceCount   atomic.Uint64
	entryCounts   sync.Map // The *entryCounts of each rendition name.
	factory       promauto.Factory
	claims        prometheus.Counter
	commitSeconds prometheus.Histogram
	saveSeconds   prometheus.Histogram
}

func newMetrics(registerer prometheus.Registerer, ladder media.Ladder, manager *Manager) *metrics {
	factory := promauto.With(registerer)
	buckets := []float64{0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1, 2, 4, 8}
	m := &metrics{
		factory: factory,
		claims:  factory.NewCounter(prometheus.CounterOpts{Name: "sparecast_shard_claims_total", Help: "Shards that this server has claimed."}),
		commitSeconds: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "sparecast_commit_seconds", Help: "Duration of a transaction that appends to the shards' logs.", Buckets: buckets,
		}),
		saveSeconds: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "sparecast_source_commit_seconds", Help: "Time from a stored source segment reaching its owner to its listing.", Buckets: buckets,
		}),
	}
	factory.NewCounterFunc(prometheus.CounterOpts{Name: "sparecast_source_segments_total", Help: "Source segments that this server has saved."},
		func() float64 { return float64(m.sourceCount.Load()) })
	for _, rendition := range ladder {
		m.getEntryCounts(rendition.Name)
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

// getEntryCounts registers the series of a rendition at its first use.
func (m *metrics) getEntryCounts(name string) *entryCounts {
	if counts, exists := m.entryCounts.Load(name); exists {
		return counts.(*entryCounts)
	}
	stored, exists := m.entryCounts.LoadOrStore(name, new(entryCounts))
	counts := stored.(*entryCounts)
	for reason := 0; reason < len(outcomeLabels) && !exists; reason++ {
		m.factory.NewCounterFunc(prometheus.CounterOpts{
			Name: "sparecast_entries_total", Help: "Rendition entries that this server has listed.",
			ConstLabels: prometheus.Labels{"rendition": name, "outcome": outcomeLabels[reason]},
		}, func() float64 { return float64(counts[reason].Load()) })
	}
	return counts
}

func (m *metrics) countRecord(record *timeline.Record) {
	switch record.Kind {
	case timeline.KindSource:
		m.sourceCount.Add(1)
	case timeline.KindEntry:
		m.getEntryCounts(record.GetLadder().GetName(record.Rendition))[record.GetGapReason()].Add(1)
	}
}

// GetStatistics returns this server's counters.
func (m *Manager) GetStatistics() Statistics {
	ladder := m.options.Settings.Ladder
	statistics := Statistics{SourceCount: m.metrics.sourceCount.Load(), Renditions: make([]Outcomes, len(ladder)), OtherRenditions: map[string]Outcomes{}}
	for name, counts := range m.metrics.entryCounts.Range {
		var outcomes Outcomes
		for reason := range outcomes {
			outcomes[reason] = counts.(*entryCounts)[reason].Load()
		}
		if index := ladder.FindIndex(name.(string)); index >= 0 {
			statistics.Renditions[index] = outcomes
		} else {
			statistics.OtherRenditions[name.(string)] = outcomes
		}
	}
	statistics.LiveChannelCount = len(m.ListLiveChannels())
	return statistics
}
