package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func (m *model) addSamples(duration time.Duration, sample Sample) {
	for range duration / SampleInterval {
		m.now += SampleInterval
		sample.Layout.ServerCount = 4
		m.AddSample(m.now, sample)
	}
}

func TestFloodIsBoundedByTheCoresThatOthersLeave(t *testing.T) {
	for _, test := range []struct {
		foreignCPU    float64
		duration      time.Duration
		expectedCount int
	}{{0.5, time.Minute, 300}, {1, time.Minute, 200}, {1, 6 * time.Second, 600}} {
		m := newModel(t, 10_000, 0.8)
		m.addSamples(test.duration, Sample{ForeignCPU: test.foreignCPU})
		count, err := m.admitUntilRefused(Request{}, true)
		require.InDelta(t, test.expectedCount, count, 1, "%+v", test)
		require.ErrorContains(t, err, "60% of its cpu")
	}
}

func TestOutageMakesNoRoomForAFlood(t *testing.T) {
	for name, outage := range map[string]Sample{
		"no quorum":  {IsOutOfService: true},
		"starvation": {Usage: Usage{CPU: 0.1, CPUQueue: 0.2}, ForeignCPU: 0.9},
	} {
		m := newModel(t, 10_000, 0.8)
		m.live = make([]LiveChannel, 300)
		m.advance(time.Minute, Usage{CPU: 0.6})
		outage.Channels = m.live
		m.addSamples(8*time.Second, outage)
		for range windowLength + historyLength {
			m.advance(SampleInterval, Usage{CPU: 0.6})
			count, _ := m.admitUntilRefused(Request{}, true)
			require.Zero(t, count, name)
		}
		m.advance(4*time.Second, Usage{CPU: 0.3})
		count, _ := m.admitUntilRefused(Request{}, true)
		require.InDelta(t, 300, count, 1, "a server in service must still learn that its channels are cheaper")
	}
}

func TestStandingCPUQueueRefusesAndSheds(t *testing.T) {
	m := newModel(t, 10_000, 0.8)
	queued := Sample{Usage: Usage{CPUQueue: ComputeLatencyShare(time.Second)}}
	m.addSamples(500*time.Millisecond, queued)
	require.Empty(t, m.GetIngestRefusal(0))
	m.addSamples(SampleInterval, queued)
	require.Contains(t, m.GetIngestRefusal(0), "cpu_queue")
	require.True(t, m.RefusesHedges(false))
	require.False(t, m.HasSpareCPU())
	m.addSamples(2*time.Second, queued)
	bottleneck, isSaturated := m.FindBottleneck()
	require.True(t, isSaturated)
	require.Equal(t, CPUQueue, bottleneck)
	require.False(t, m.IsStarved(), "the load is the server's own, and would overload its successor too")
	queued.ForeignCPU = 0.5
	m.addSamples(time.Second, queued)
	require.True(t, m.IsStarved())
	m.addSamples(SampleInterval, Sample{ForeignCPU: 0.5})
	require.False(t, m.IsStarved())
	require.Empty(t, m.GetIngestRefusal(0))
}

// See journal/bugs/constant-cpu-shortage-flaps-ladder.md.
func TestCPUShareIsThatOfTheCurrentQuota(t *testing.T) {
	m := newModel(t, 10_000, 0.8)
	m.addSamples(pressureDuration, Sample{Usage: Usage{CPU: 0.1}, ForeignCPU: 0.9, RevokedCPU: 0.9})
	require.InDelta(t, 1, m.GetPressure().CPUShare, 1e-9)
}
