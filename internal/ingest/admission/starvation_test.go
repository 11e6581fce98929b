package admission

import (
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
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

// Each request stays runnable for stepCount rounds of the scheduler.
func TestBacklogStaysOutOfTheRunQueue(t *testing.T) {
	const requestCount, stepCount = 2000, 10
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	p := NewPacer(1)
	p.AddSample(SampleInterval, 1)
	var runningCount atomic.Int64
	runningCounts := make([]int64, requestCount)
	var group sync.WaitGroup
	for index := range requestCount {
		group.Go(func() {
			p.WaitForCore(ClassWorker)
			runningCounts[index] = runningCount.Add(1)
			for range stepCount {
				runtime.Gosched()
			}
			runningCount.Add(-1)
		})
	}
	group.Wait()
	require.Less(t, slices.Max(runningCounts), int64(requestCount/10))
	require.Positive(t, p.TakeCoreWait())
	require.Zero(t, p.TakeCoreWait())
}

func TestSourcesPassTheBacklogsOfOtherClasses(t *testing.T) {
	const requestCount = 500
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	p := NewPacer(1)
	p.AddSample(SampleInterval, 1)
	var startedCounts [classCount]atomic.Int64
	var sheddableCount int64 // When the last source starts.
	var group sync.WaitGroup
	start := make(chan struct{})
	for index := range 2 * requestCount {
		class := []Class{ClassSheddable, ClassSource}[index%2]
		group.Go(func() {
			<-start
			p.WaitForCore(class)
			if startedCounts[class].Add(1) == requestCount && class == ClassSource {
				sheddableCount = startedCounts[ClassSheddable].Load()
			}
		})
	}
	close(start)
	group.Wait()
	require.Less(t, sheddableCount, int64(requestCount/2))
}

func TestWorkersDoNotUseTheHandshakeRateOfPublishers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := NewPacer(1)
		for range 1000 {
			require.NoError(t, p.WaitForHandshake(t.Context(), true))
			require.NoError(t, p.WaitForHandshake(t.Context(), false))
		}
		p.AddSample(time.Second, 1)
		var group sync.WaitGroup
		for range 5000 {
			group.Go(func() { _ = p.WaitForHandshake(t.Context(), true) })
		}
		synctest.Wait()
		start := time.Now()
		for range maxBurst / handshakeTokens {
			require.NoError(t, p.WaitForHandshake(t.Context(), false))
		}
		require.Zero(t, time.Since(start))
		group.Wait()
	})
}

func TestHandshakeTimesOutInItsQueueForACore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := NewPacer(1)
		p.ActivateGate()
		p.gate.semaphores[classHandshake] <- struct{}{} // The head of the queue does not get the core.
		start := time.Now()
		require.ErrorIs(t, p.WaitForHandshake(t.Context(), false), errHandshakeRate)
		require.Equal(t, time.Second, time.Since(start))
		require.NoError(t, p.WaitForHandshake(t.Context(), true))
	})
}

func TestSurvivorWithFullCoresShedsAtAShortQueue(t *testing.T) {
	for _, test := range []struct {
		channelCount           int
		cpuShare, unusedWeight float64
		expected               bool
	}{{850, 1, 1, true}, {850, 1, 0, false}, {850, 0.9, 1, false}, {500, 1, 1, false}} {
		m := newModel(t, 10_000, 0.8)
		for range 3 {
			m.AddSample(m.now, Sample{
				Usage: Usage{CPU: test.cpuShare, CPUQueue: ComputeLatencyShare(80 * time.Millisecond)}, Channels: make([]LiveChannel, test.channelCount),
				Layout: Layout{ServerCount: 3, UnusedWeight: test.unusedWeight},
			})
		}
		_, isSaturated := m.FindBottleneck()
		require.Equal(t, test.expected, isSaturated, "%+v", test)
	}
}
