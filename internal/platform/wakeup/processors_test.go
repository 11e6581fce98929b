package wakeup

import (
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSaturatedProcessReachesLimitWithinFourSamples(t *testing.T) {
	s := scaler{limit: 64}
	count := s.addSample(0, 0)
	require.Equal(t, 1, count)
	for range 4 {
		count = s.addSample(float64(count), 0)
	}
	require.Equal(t, 64, count)
}

func TestLoadKeepsItsProcessorsLongerThanAPeak(t *testing.T) {
	for _, test := range []struct{ busyCount, keptCount int }{{busyCount: 1, keptCount: peakLength - 1}, {busyCount: sustainedCount, keptCount: historyLength - sustainedCount}} {
		s := scaler{limit: 32}
		for range test.busyCount {
			require.Equal(t, 10, s.addSample(4, 0))
		}
		for range test.keptCount {
			require.Equal(t, 10, s.addSample(0.1, 0))
		}
		require.Equal(t, 1, s.addSample(0.1, 0))
	}
}

func TestWaitingGoroutinesGetASecondProcessor(t *testing.T) {
	s := scaler{limit: 32}
	require.Equal(t, 1, s.addSample(0.5, time.Millisecond))
	require.Equal(t, 2, s.addSample(0.1, 20*time.Millisecond))
}

func TestWaitMeterSeesAnOverloadedProcessor(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	var meter waitMeter
	meter.measureMeanWait()
	var group sync.WaitGroup
	for range 200 { // The runtime samples one goroutine in eight.
		group.Go(func() {
			for start := time.Now(); time.Since(start) < time.Millisecond; {
				continue
			}
		})
	}
	group.Wait()
	require.Greater(t, meter.measureMeanWait(), maxSingleWait)
}

func TestLimitOverridesMinimum(t *testing.T) {
	s := scaler{limit: 1}
	require.Equal(t, 1, s.addSample(1, 0))
}
