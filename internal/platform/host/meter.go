package host

import (
	"time"
)

// Meter measures CPU usage between its calls.
type Meter struct {
	host     *Host
	previous usage
}

// NewMeter returns a meter whose first measurement starts now.
func (h *Host) NewMeter() *Meter { return &Meter{host: h, previous: h.readProcessUsage()} }

// readProcessUsage is readUsage without running children, whose search reads a file per thread.
func (h *Host) readProcessUsage() usage {
	return usage{idle: h.sumCPUTimes(idleIndex, ioWaitIndex), own: h.readStatTimes("self").sum(), cgroup: h.quota.readUsage()}
}

// Measure returns the cores that this process used, and the share of GetCores that was not idle.
func (m *Meter) Measure(elapsed time.Duration) (ownCores, busyShare float64) {
	before, after := m.previous, m.host.readProcessUsage()
	m.previous = after
	return (after.own - before.own).Seconds() / elapsed.Seconds(), max(0, 1-m.host.computeUnusedCores(before, after, elapsed)/m.host.GetCores())
}

func (h *Host) computeUnusedCores(before, after usage, elapsed time.Duration) float64 {
	return min((after.idle-before.idle).Seconds()/elapsed.Seconds(), h.quota.cores-(after.cgroup-before.cgroup).Seconds()/elapsed.Seconds())
}
