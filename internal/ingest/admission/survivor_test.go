package admission

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCPUQueueCountsFromOneSampleForTwoSeconds(t *testing.T) {
	m := newModel(t, 10_000, 0.8)
	m.advance(time.Second, Usage{CPUQueue: ComputeLatencyShare(40 * time.Millisecond), WriteLatency: 1})
	require.False(t, m.HasCPUQueue())
	m.advance(SampleInterval, Usage{CPUQueue: ComputeLatencyShare(60 * time.Millisecond)})
	m.advance(pressureDuration-SampleInterval, Usage{})
	require.True(t, m.HasCPUQueue())
	m.advance(SampleInterval, Usage{})
	require.False(t, m.HasCPUQueue())
}

func TestSurvivorShedsAtAStandingCPUQueueAlreadyDuringTheTakeover(t *testing.T) {
	for name, test := range map[string]struct {
		layout   Layout
		expected bool
	}{
		"no failure": {layout: Layout{ServerCount: 3}},
		"takeover":   {layout: Layout{ServerCount: 3, UnusedWeight: 1, HasPendingTakeover: true}, expected: true},
	} {
		m := newModel(t, 10_000, 0.8)
		for range 3 {
			_, isSaturated := m.FindBottleneck()
			require.False(t, isSaturated, name)
			m.AddSample(m.now, Sample{Usage: Usage{CPU: 0.3, CPUQueue: ComputeLatencyShare(120 * time.Millisecond)}, Layout: test.layout})
		}
		_, isSaturated := m.FindBottleneck()
		require.Equal(t, test.expected, isSaturated, name)
		require.InDelta(t, 2.0/3, test.layout.computeUsableShare(), 1e-9, name)
	}
}

// A segment has about two transfers that can be shed, and a cache's ten requests.
func TestViewersPassTheBacklogOfSheddableTransfers(t *testing.T) {
	const segmentCount = 100
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	p := NewPacer(1)
	p.ActivateGate()
	var viewerCount, sheddableCount atomic.Int64
	var finalSheddableCount int64 // When the last viewer starts.
	var group sync.WaitGroup
	start := make(chan struct{})
	for index := range segmentCount * (2 + cacheRequestCount) {
		group.Go(func() {
			if <-start; index%(2+cacheRequestCount) < 2 {
				p.WaitForCore(ClassSheddable)
				sheddableCount.Add(1)
			} else if p.Wait(t.Context(), 0) == nil && p.Wait(t.Context(), 1) == nil && viewerCount.Add(1) == segmentCount*cacheRequestCount {
				finalSheddableCount = sheddableCount.Load()
			}
		})
	}
	close(start)
	group.Wait()
	require.EqualValues(t, segmentCount*cacheRequestCount, viewerCount.Load())
	require.Less(t, finalSheddableCount, int64(2*segmentCount))
}

func TestSaturatedServerDoesNotPaceOneCacheOfItsChannels(t *testing.T) {
	for name, test := range map[string]struct {
		channel         LiveChannel
		expectedIsPaced bool
	}{
		"standard":    {expectedIsPaced: true},
		"low latency": {channel: LiveChannel{HasLowLatency: true}},
	} {
		p := NewPacer(1)
		channels := make([]LiveChannel, 100)
		for index := range channels {
			channels[index] = test.channel
		}
		p.ReserveCacheRate(channels)
		for range len(channels) * cacheRequestCount * partsPerSegment / 4 { // Those of one second in low latency.
			require.NoError(t, p.Wait(t.Context(), 0))
		}
		p.AddSample(time.Second, 1)
		require.Equal(t, test.expectedIsPaced, p.IsActive(), name)
	}
}

func TestWorkersHandshakeOutlastsAFailover(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := NewPacer(1)
		p.ActivateGate()
		p.gate.semaphores[classWorkerHandshake] <- struct{}{} // The head of the queue does not get the core.
		start := time.Now()
		require.ErrorIs(t, p.WaitForHandshake(t.Context(), true), errHandshakeRate)
		require.Equal(t, 3*time.Second, time.Since(start))
	})
}
