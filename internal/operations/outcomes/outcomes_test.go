package outcomes

import (
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/channel/timeline"
	"github.com/pocket-arena/sparecast/internal/media"
)

const segmentCount = int64(Retention / media.TargetDuration)

func TestRunEndsAtAnotherOutcomeASilenceOrAnotherOwner(t *testing.T) {
	var log Log
	for _, step := range []struct {
		second time.Duration
		entry  Entry
	}{
		{0, Entry{Sequence: 0, Rendition: timeline.SourceIndex}}, {4, Entry{Sequence: 1, Rendition: timeline.SourceIndex}},
		{24, Entry{Sequence: 2, Rendition: timeline.SourceIndex}},
		{2, Entry{Sequence: 0}}, {6, Entry{Sequence: 1, Gap: timeline.GapDeadline, Fallback: 1}}, {10, Entry{Sequence: 2}}, {18, Entry{Sequence: 4}},
	} {
		log.addEntry(1, step.entry, step.second*time.Second)
	}
	runs := log.ListRuns(1, 30*time.Second)
	Sort(runs)
	require.Equal(t, []Run{
		{Entry{Sequence: 0, Rendition: timeline.SourceIndex}, 2, 30 * time.Second, 26 * time.Second},
		{Entry{Sequence: 0}, 1, 28 * time.Second, 28 * time.Second},
		{Entry{Sequence: 1, Gap: timeline.GapDeadline, Fallback: 1}, 1, 24 * time.Second, 24 * time.Second},
		{Entry{Sequence: 2, Rendition: timeline.SourceIndex}, 1, 6 * time.Second, 6 * time.Second},
		{Entry{Sequence: 2}, 1, 20 * time.Second, 20 * time.Second},
		{Entry{Sequence: 4}, 1, 12 * time.Second, 12 * time.Second},
	}, runs)
	require.Len(t, log.ListRuns(1, Retention+20*time.Second), 1)
	log.DeleteExpired(Retention + 30*time.Second)
	require.Empty(t, log.channels)
}

// addSegments adds Retention of a channel whose alternatingCount highest renditions change with every segment.
func addSegments(log *Log, id channel.ID, alternatingCount int) {
	for sequence := range segmentCount {
		for rendition := timeline.SourceIndex; rendition < 4; rendition++ {
			entry := Entry{Sequence: sequence, Rendition: rendition}
			if rendition >= 4-alternatingCount {
				entry.Gap = timeline.GapReason(sequence % 2)
			}
			log.addEntry(id, entry, time.Duration(sequence)*media.TargetDuration)
		}
	}
}

func TestRunCountIsBounded(t *testing.T) {
	for alternatingCount, expected := range map[int]int{0: 5, 1: 4 + int(segmentCount), 4: 5 + maxClosedRunCount} {
		var log Log
		addSegments(&log, 1, alternatingCount)
		require.Len(t, log.ListRuns(1, Retention), expected)
	}
}

func BenchmarkMemoryOf30000Channels(b *testing.B) {
	for name, alternatingCount := range map[string]int{"steady": 0, "alternating": 4} {
		b.Run(name, func(b *testing.B) {
			var log Log
			for b.Loop() {
				log.channels = nil
				for id := range channel.ID(30_000) {
					addSegments(&log, id, alternatingCount)
				}
			}
			var statistics runtime.MemStats
			runtime.GC()
			runtime.ReadMemStats(&statistics)
			b.ReportMetric(float64(statistics.HeapAlloc)/1e6, "heap-MB")
			runtime.KeepAlive(&log)
		})
	}
}
