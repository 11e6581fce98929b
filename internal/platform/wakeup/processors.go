// Package wakeup limits how often the Go runtime wakes threads. A server's work comes in thousands
// of short events per second, and on a virtual machine a wake-up costs more CPU time than most of
// them (journal/server-cpu.md).
package wakeup

import (
	"context"
	"math"
	"os"
	"runtime"
	"runtime/metrics"
	"slices"
	"syscall"
	"time"

	"github.com/pocket-arena/sparecast/internal/platform/notify"
)

const (
	sampleInterval = 200 * time.Millisecond
	// A peak keeps its processors for peakLength samples. A load that has needed them in sustainedCount of the latest
	// historyLength samples keeps them too. A second processor costs about 6% of a light load's CPU time, and four cost 12%.
	peakLength, sustainedCount, historyLength = 5, 10, 50
	// One processor never wakes another, which saves up to a fifth of a lightly loaded server's CPU time. It is
	// enough below both limits. The wait also shows a processor that is held by disk calls, or whose
	// thread gets too little of a shared core.
	maxSingleBusyCores = 0.9
	maxSingleWait      = 5 * time.Millisecond
	// headroom is the number of processors per busy core. A saturated process therefore at least
	// doubles its processors with each sample.
	headroom = 2.5
)

// bursts has one pending call of PrepareForBurst.
var bursts = make(chan struct{}, 1)

// PrepareForBurst makes ScaleProcessors use its limit at once, as after a peak. The samples would take up to 0.6 s to get there.
func PrepareForBurst() { notify.Send(bursts) }

// ScaleProcessors makes GOMAXPROCS follow the CPU usage until ctx ends, because the runtime wakes an
// idle processor for nearly every goroutine that becomes runnable. The value at the call is the upper
// limit. The environment variable GOMAXPROCS turns the scaling off.
func ScaleProcessors(ctx context.Context) {
	if os.Getenv("GOMAXPROCS") != "" {
		return
	}
	s := scaler{limit: runtime.GOMAXPROCS(0)}
	defer runtime.GOMAXPROCS(s.limit)
	var waits waitMeter
	var starvation starvationMeter
	previousTime, previousUsage := time.Now(), readCPUTime()
	ticker := time.NewTicker(sampleInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-bursts:
			runtime.GOMAXPROCS(s.addCount(s.limit))
		case <-ticker.C:
			now, usage := time.Now(), readCPUTime()
			elapsed, meanWait := now.Sub(previousTime), waits.measureMeanWait()
			if starvation.isStarved() {
				meanWait = max(meanWait, maxSingleWait)
			}
			runtime.GOMAXPROCS(s.addSample(float64(usage-previousUsage)/float64(elapsed), meanWait))
			previousTime, previousUsage = now, usage
		}
	}
}

type scaler struct {
	limit                     int
	counts                    [historyLength]int
	sampleCount, currentCount int
}

// addSample returns the number of processors to use.
func (s *scaler) addSample(busyCores float64, meanWait time.Duration) int {
	if busyCores >= maxSingleBusyCores && s.currentCount == 1 {
		busyCores *= 2 // A burst then takes one sample less to get its processors.
	}
	count := 1
	if busyCores >= maxSingleBusyCores || meanWait >= maxSingleWait {
		count = max(2, int(math.Ceil(headroom*busyCores)))
	}
	return s.addCount(count)
}

// addCount is addSample for a sample that needs count processors.
func (s *scaler) addCount(count int) int {
	s.counts[s.sampleCount%historyLength] = count
	s.sampleCount++
	sorted := s.counts
	slices.Sort(sorted[:])
	count = sorted[historyLength-sustainedCount]
	for age := range min(peakLength, s.sampleCount) {
		count = max(count, s.counts[(s.sampleCount-1-age)%historyLength])
	}
	s.currentCount = min(s.limit, count)
	return s.currentCount
}

// waitMeter measures how long runnable goroutines wait for a processor.
type waitMeter struct {
	samples        [1]metrics.Sample
	count, seconds float64 // Totals at the previous call.
}

// measureMeanWait returns the mean since the previous call, rounded down to the histogram's buckets.
func (m *waitMeter) measureMeanWait() time.Duration {
	m.samples[0].Name = "/sched/latencies:seconds"
	metrics.Read(m.samples[:])
	histogram := m.samples[0].Value.Float64Histogram()
	var count, seconds float64
	for index, bucketCount := range histogram.Counts {
		count += float64(bucketCount)
		seconds += float64(bucketCount) * max(0, histogram.Buckets[index])
	}
	mean := (seconds - m.seconds) / max(1, count-m.count)
	m.count, m.seconds = count, seconds
	return time.Duration(mean * float64(time.Second))
}

func readCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
