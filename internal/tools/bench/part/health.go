package part

import (
	"context"
	"sync"
	"syscall"
	"time"

	"github.com/pocket-arena/sparecast/internal/platform/host"
	"github.com/pocket-arena/sparecast/internal/tools/bench/runclock"
)

const (
	// LagThreshold is the lateness of a timer from which it counts towards Health.LaggingTime.
	LagThreshold = 100 * time.Millisecond
	lagInterval  = 20 * time.Millisecond
	maxErrors    = 5
)

// Health says whether a part generated the planned load.
type Health struct {
	MaxLag      time.Duration // The greatest lateness of a timer.
	LaggingTime time.Duration // The sum of the latenesses above LagThreshold.
	CPUTime     time.Duration // User plus system, of the process.
	MaxRSSBytes int64
	// StealShare is the share of the allowed CPUs' time since time 0 that their hypervisor withheld.
	StealShare float64
	// OverloadCount counts the starts of broadcasts that were refused, and tried again a segment later.
	OverloadCount int
	// ErrorCount counts the workers and channels that stopped early; Errors holds the first few causes.
	ErrorCount int
	Errors     []string
}

type healthMonitor struct {
	mutex  sync.Mutex
	health Health
}

func (m *healthMonitor) addError(err error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.health.ErrorCount++
	if len(m.health.Errors) < maxErrors {
		m.health.Errors = append(m.health.Errors, err.Error())
	}
}

func (m *healthMonitor) countOverload() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.health.OverloadCount++
}

// measureSteal runs until ctx ends. Steal delays sockets and goroutines, although timers may stay within their limits.
func (m *healthMonitor) measureSteal(ctx context.Context, clock *runclock.Clock, machine *host.Host) {
	clock.SleepUntil(ctx, 0)
	initial := machine.ReadStealTime()
	for clock.SleepUntil(ctx, clock.Now()+time.Second) {
		share := (machine.ReadStealTime() - initial).Seconds() / clock.Now().Seconds()
		m.mutex.Lock()
		m.health.StealShare = share
		m.mutex.Unlock()
	}
}

// measureLag runs until ctx ends. Uploads, encodes and heartbeats are all driven by timers, so they
// are about as late as this one.
func (m *healthMonitor) measureLag(ctx context.Context, clock *runclock.Clock) {
	for due := lagInterval; clock.SleepUntil(ctx, due); due = clock.Now() + lagInterval {
		lag := clock.Now() - due
		m.mutex.Lock()
		m.health.MaxLag = max(m.health.MaxLag, lag)
		if lag > LagThreshold {
			m.health.LaggingTime += lag
		}
		m.mutex.Unlock()
	}
}

func (m *healthMonitor) getHealth() Health {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for an invalid argument.
	m.health.CPUTime, m.health.MaxRSSBytes = time.Duration(usage.Utime.Nano()+usage.Stime.Nano()), usage.Maxrss<<10
	return m.health
}
