// Package wakeup limits how often the Go runtime wakes threads. A server's work comes in thousands
// of short events per second, and on a virtual machine a wake-up costs more CPU time than most of
// them (journal/server-cpu.md).
package wakeup

import (
	"context"
	"math"
	"os"
	"runtime"
	"slices"
	"syscall"
	"time"

	"github.com/pocket-arena/sparecast/internal/monotonic"
)

const (
	sampleInterval = 200 * time.Millisecond
	// historyLength is the number of samples for which a peak keeps its processors.
	historyLength = 50
	// minProcessorCount leaves one processor for goroutines while another waits for the disk.
	minProcessorCount = 2
	// headroom is the number of processors per busy core. A saturated process therefore at least
	// doubles its processors with each sample.
	headroom = 2.5
)

// ScaleProcessors makes GOMAXPROCS follow the CPU usage until ctx ends, because the runtime wakes an
// idle processor for nearly every goroutine that becomes runnable. The value at the call is the upper
// limit. The environment variable GOMAXPROCS turns the scaling off.
func ScaleProcessors(ctx context.Context) {
	if os.Getenv("GOMAXPROCS") != "" {
		return
	}
	s := scaler{limit: runtime.GOMAXPROCS(0)}
	defer runtime.GOMAXPROCS(s.limit)
	previousTime, previousUsage := time.Now(), readCPUTime()
	monotonic.Repeat(ctx, sampleInterval, func() {
		now, usage := time.Now(), readCPUTime()
		runtime.GOMAXPROCS(s.addSample(float64(usage-previousUsage) / float64(now.Sub(previousTime))))
		previousTime, previousUsage = now, usage
	})
}

type scaler struct {
	limit       int
	busyCores   [historyLength]float64
	sampleCount int
}

// addSample returns the number of processors to use.
func (s *scaler) addSample(busyCores float64) int {
	s.busyCores[s.sampleCount%historyLength] = busyCores
	s.sampleCount++
	return min(s.limit, max(minProcessorCount, int(math.Ceil(headroom*slices.Max(s.busyCores[:])))))
}

func readCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
