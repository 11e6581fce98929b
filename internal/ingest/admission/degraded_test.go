package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/storage/writelatency"
)

// Four servers admit 600 channels each, so three must admit 800.
func TestFailedServerDoesNotLowerTheCapacityOfTheCluster(t *testing.T) {
	m := newModel(t, 10_000, 0.8)
	m.AddSample(m.now, Sample{Layout: Layout{ServerCount: 4, UnusedWeight: 1}})
	count, _ := m.admitUntilRefused(Request{}, true)
	require.InDelta(t, 800, count, 1)
}

func TestSurvivorWithoutSpareCPUShedsAsSoonAsItIsCongested(t *testing.T) {
	for takenCount, expected := range map[int]bool{0: false, 200: true} {
		m := newModel(t, 10_000, 0.8)
		_, err := m.admitUntilRefused(Request{}, true)
		require.Error(t, err)
		m.advance(time.Minute, Usage{CPU: 0.6})
		for range takenCount {
			m.lastID++
			m.live = append(m.live, LiveChannel{ID: m.lastID})
		}
		m.advance(writelatency.CongestionDuration, Usage{CPU: 1, CPUQueue: 0.3})
		_, isSaturated := m.FindBottleneck()
		require.Equal(t, expected, isSaturated)
	}
}
