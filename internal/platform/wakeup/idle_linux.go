package wakeup

import (
	"fmt"
	"os"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
)

// idleWaitTime sums the durations of all calls of WaitForIdleProcessor, in nanoseconds. The work that they hold
// back is in no run queue, so ScaleProcessors would not see it otherwise.
var idleWaitTime atomic.Int64

// minStarvedShare of the time in WaitForIdleProcessor shows that requests wait for CPU time.
const minStarvedShare = 0.9

// starvationMeter compares idleWaitTime between its calls.
type starvationMeter struct{ measuredAt, waitTime time.Duration }

// isStarved reports whether hardly a processor was idle since the previous call.
func (m *starvationMeter) isStarved() bool {
	previous := *m
	m.measuredAt, m.waitTime = monotonic.Now(), time.Duration(idleWaitTime.Load())
	return float64(m.waitTime-previous.waitTime) > minStarvedShare*float64(m.measuredAt-previous.measuredAt)
}

// IdleWaiter tells when the Go scheduler has run out of goroutines. The scheduler polls the network only then, or after
// 10 ms without a poll, so the waiter is a descriptor that is always ready. runtime.Gosched would not do:
// while the yielding goroutine is runnable, the scheduler never polls, and each network hop of a commit takes those 10 ms.
type IdleWaiter struct{ descriptor syscall.RawConn }

// NewIdleWaiter opens a descriptor, which stays open while the waiter is reachable.
func NewIdleWaiter() (*IdleWaiter, error) {
	descriptor, err := unix.Eventfd(0, unix.EFD_NONBLOCK|unix.EFD_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("create an eventfd: %w", err)
	}
	raw, err := os.NewFile(uintptr(descriptor), "eventfd").SyscallConn()
	return &IdleWaiter{raw}, err
}

// WaitForIdleProcessor returns after the scheduler's next poll of the network.
func (w *IdleWaiter) WaitForIdleProcessor() {
	startedAt, isSignaled := monotonic.Now(), false
	// The poller is edge-triggered, so each write is an event. The counter has 64 bits, and is never read.
	_ = w.descriptor.Read(func(descriptor uintptr) (isDone bool) { // It fails only for a closed file.
		if isDone, isSignaled = isSignaled, true; isDone {
			return true
		}
		_, err := unix.Write(int(descriptor), []byte{1, 0, 0, 0, 0, 0, 0, 0})
		return err != nil
	})
	idleWaitTime.Add(int64(monotonic.Now() - startedAt))
}
