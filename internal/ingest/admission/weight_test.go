package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/cluster"
)

// weightModel is a server that has a condition whenever its weight exceeds its capacity.
type weightModel struct {
	WeightController
	now    time.Duration
	weight float64
}

func (m *weightModel) run(duration time.Duration, capacity float64, overload Condition) (overloadCount int, meanWeight float64) {
	const interval = time.Second / 2
	wasOverloaded := false
	for end := m.now + duration; m.now < end; m.now += interval {
		condition := ConditionHealthy
		if m.weight > capacity {
			condition = overload
		}
		if condition != ConditionHealthy && !wasOverloaded {
			overloadCount++
		}
		wasOverloaded = condition != ConditionHealthy
		m.weight = cluster.Server{Derating: m.AddSample(m.now, condition)}.GetWeight()
		meanWeight += m.weight * interval.Seconds() / duration.Seconds()
	}
	return overloadCount, meanWeight
}

func TestWeightIsFullSoonAfterAPassingFault(t *testing.T) {
	m := weightModel{weight: 1}
	for range 3 {
		m.run(5*time.Second, 0, ConditionSlow)
		require.Less(t, m.weight, 0.1)
		m.run(41*time.Second, 1, ConditionSlow)
		require.InDelta(t, 1, m.weight, 0)
		require.False(t, m.HasRelapsed())
		m.run(memoryDuration+time.Second, 1, ConditionSlow)
	}
}

func TestPausesAndPartitionsAreNoRelapses(t *testing.T) {
	m := weightModel{weight: 1}
	for range 5 {
		m.run(time.Second, 0, ConditionSlow)
		m.run(5*time.Second, 0, ConditionCutOff)
		m.run(10*time.Second, 1, ConditionSlow)
	}
	m.run(31*time.Second, 1, ConditionSlow)
	require.InDelta(t, 1, m.weight, 0)
	require.False(t, m.HasRelapsed())
}

func TestWeakServerIsRarelyOverloadedAndRecovers(t *testing.T) {
	for _, overload := range []Condition{ConditionBottleneck, ConditionSlow} {
		m := weightModel{weight: 1}
		overloadCount, meanWeight := m.run(time.Hour, 0.4, overload)
		require.LessOrEqual(t, overloadCount, 20)
		require.InDelta(t, 0.3, meanWeight, 0.1)
		require.True(t, m.HasRelapsed())
		m.run(15*time.Minute, 1, overload)
		require.InDelta(t, 1, m.weight, 0)
		require.False(t, m.HasRelapsed())
	}
}

func TestOnlyAServerThatStandsOutIsABottleneck(t *testing.T) {
	idle, queued, congested := Pressure{Latency: 20 * time.Millisecond, CPUShare: 0.5}, Pressure{Latency: 150 * time.Millisecond}, Pressure{Latency: time.Second}
	for name, test := range map[string]struct {
		own      Pressure
		others   []Pressure
		expected bool
	}{
		"slow writes":        {queued, []Pressure{idle, idle, queued}, true},
		"busy cores":         {Pressure{CPUShare: 0.95}, []Pressure{idle}, true},
		"all disks are slow": {queued, []Pressure{queued, queued}, false},
		"others lack room":   {congested, []Pressure{{Latency: 300 * time.Millisecond}, {CPUShare: 0.9}}, false},
		"others are as busy": {Pressure{CPUShare: 0.9}, []Pressure{{CPUShare: 0.8}}, false},
		"a small server":     {Pressure{Fullness: 0.95}, []Pressure{{Fullness: 0.4}}, true},
		"all are full":       {Pressure{Fullness: 1.05}, []Pressure{{Fullness: 0.9}}, false},
		"after a takeover":   {congested, []Pressure{{CPUShare: 0.6, PredictedCPUShare: 0.8}}, false},
		"no answer":          {congested, nil, false},
	} {
		require.Equal(t, test.expected, test.own.IsBottleneck(test.others), name)
	}
}

func TestViewersAreRefusedOnlyAfterARelapse(t *testing.T) {
	const requestCount = 10_000
	measureAdmittedShare := func(weight float64, hasRelapsed bool) (share float64) {
		s := NewSteering()
		s.SetWeight(weight, hasRelapsed)
		for range requestCount {
			require.NoError(t, s.AdmitViewerBytes(0), "playlists")
			if s.AdmitViewerBytes(3_000_000) == nil {
				share += 1.0 / requestCount
			}
		}
		return share
	}
	require.InDelta(t, 1, measureAdmittedShare(0.1, false), 1e-9)
	require.InDelta(t, 1, measureAdmittedShare(minViewerWeight, true), 1e-9)
	require.InDelta(t, 0.2, measureAdmittedShare(0.1, true), 0.05)
}
