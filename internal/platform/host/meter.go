package host

import (
	"time"
)

// quotaInterval is the period at which a Meter reads the CPU quota.
const quotaInterval = time.Second

// Meter measures CPU usage between its calls.
type Meter struct {
	host     *Host
	previous usage
	// limited is host with the current quota, which an operator may change at any time. quotaAge is the time since it was read.
	limited  *Host
	quotaAge time.Duration
}

// NewMeter returns a meter whose first measurement starts now.
func (h *Host) NewMeter() *Meter { return &Meter{host: h, previous: h.readProcessUsage()} }

// readProcessUsage is readUsage without running children, whose search reads a file per thread.
func (h *Host) readProcessUsage() usage {
	return usage{
		idle: h.sumCPUTimes(idleIndex, ioWaitIndex), nice: h.sumCPUTimes(niceIndex),
		own: h.readStatTimes("self").sum(), cgroup: h.quota.readUsage(),
	}
}

// Load is the use of the cores between two calls of Meter.Measure.
type Load struct {
	OwnCores float64 // Used by this process.
	// BusyShare is the share of GetCores that was not idle.
	BusyShare float64
	// ForeignShare is the part of BusyShare that this process cannot take back: the time of other processes
	// with a normal priority, of the kernel's interrupts and of the hypervisor.
	ForeignShare float64
	// RevokedShare is the part of GetCores that a quota which was lowered since the start withholds. ForeignShare includes it.
	RevokedShare float64
}

// Measure returns the load since the previous call.
func (m *Meter) Measure(elapsed time.Duration) Load {
	if m.quotaAge += elapsed; m.limited == nil || m.quotaAge >= quotaInterval {
		m.limited, m.quotaAge = &Host{root: m.host.root, affinity: m.host.affinity, quota: readCPUQuota(m.host.root)}, 0
	}
	before, after := m.previous, m.host.readProcessUsage()
	m.previous = after
	after.cgroup = max(after.cgroup, before.cgroup+after.own-before.own) // That of a new quota is unknown.
	load := Load{
		OwnCores:  (after.own - before.own).Seconds() / elapsed.Seconds(),
		BusyShare: max(0, 1-max(0, m.limited.computeUnusedCores(before, after, elapsed))/m.host.GetCores()),
	}
	load.RevokedShare = max(0, 1-m.limited.GetCores()/m.host.GetCores())
	after.idle += after.nice - before.nice
	load.ForeignShare = max(0, 1-m.limited.computeSpareCores(before, after, elapsed)/m.host.GetCores())
	return load
}

func (h *Host) computeUnusedCores(before, after usage, elapsed time.Duration) float64 {
	return min((after.idle-before.idle).Seconds()/elapsed.Seconds(), h.quota.cores-(after.cgroup-before.cgroup).Seconds()/elapsed.Seconds())
}
