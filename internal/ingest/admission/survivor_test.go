package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCPUQueueCountsFromOneSampleForTwoSeconds(t *testing.T) {
	m := newModel(t, 10_000, 0.8)
	m.advance(time.Second, Usage{CPUQueue: ComputeLatencyShare(240 * time.Millisecond), WriteLatency: 1})
	require.False(t, m.HasCPUQueue())
	m.advance(SampleInterval, Usage{CPUQueue: ComputeLatencyShare(260 * time.Millisecond)})
	m.advance(pressureDuration-SampleInterval, Usage{})
	require.True(t, m.HasCPUQueue())
	m.advance(SampleInterval, Usage{})
	require.False(t, m.HasCPUQueue())
}

func TestPendingTakeoverKeepsTheLimitOfTheWholeCluster(t *testing.T) {
	for _, layout := range []Layout{{ServerCount: 3}, {ServerCount: 3, UnusedWeight: 1, HasPendingTakeover: true}} {
		require.InDelta(t, 2.0/3, layout.computeUsableShare(), 1e-9, "%+v", layout)
	}
}

func TestQueueIsSaturationAfterThreeSamplesUnlessTheSourcesAreAligned(t *testing.T) {
	for name, test := range map[string]struct {
		countSources  func(index int) int
		expectedDelay time.Duration
	}{
		"even":     {func(int) int { return 10 }, 750 * time.Millisecond},
		"takeover": {func(index int) int { return min(10, max(0, 10*(2*windowLength-8-index))) }, 750 * time.Millisecond},
		"aligned":  {func(index int) int { return max(0, 80-20*(index%windowLength)) }, 2 * time.Second},
	} {
		m := newModel(t, 10_000, 0.8)
		for index := range 2 * windowLength {
			m.addSamples(SampleInterval, Sample{SourceCount: test.countSources(index)})
		}
		var delay time.Duration
		for index, isSaturated := 2*windowLength, false; !isSaturated && delay < time.Minute; index++ {
			m.addSamples(SampleInterval, Sample{SourceCount: test.countSources(index), Usage: Usage{CPUQueue: 0.3}})
			_, isSaturated = m.FindBottleneck()
			delay += SampleInterval
		}
		require.Equal(t, test.expectedDelay, delay, name)
		require.InDelta(t, 0.3, m.GetDelay().Seconds(), 1e-6)
	}
}

func TestJobsAreGivenUpAtALongDelayAndLaterForALinkThanForTheCores(t *testing.T) {
	for usage, expected := range map[Usage][2]bool{{CPUQueue: 0.4}: {false, false}, {CPUQueue: 0.6}: {true, true}, {WriteLatency: 0.6}: {false, true}} {
		m := newModel(t, 10_000, 0.8)
		m.addSamples(8*time.Second, Sample{SourceCount: 10})
		for _, isOverloaded := range expected {
			m.addSamples(time.Second, Sample{SourceCount: 10, Usage: usage})
			require.Equal(t, isOverloaded, m.IsOverloaded(), usage)
		}
	}
}
