package host

import (
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
	"github.com/pocket-arena/sparecast/internal/platform/notify"
)

// journal/burst-pauses.md has the measurements behind each value.
const (
	// pauseInterval is two units of the times in /proc/stat.
	pauseInterval = 2 * clockTick
	pauseDuration = time.Millisecond
	// Polling at pauseInterval takes 3% of a core, so a host that has not been busy for activeTimeout is polled at sampleInterval.
	activeTimeout = 10 * time.Second
	// The host is busy from minHostShare of the allowed CPUs, and minHostCores, which exceeds one clockTick per interval.
	minHostShare, minHostCores = 0.25, 0.75
)

// Pauser suspends process groups for pauseDuration after each pauseInterval in which the host's work may be waiting for a CPU.
//
// Idle priority does not suffice: only a CPU with an empty run queue pulls waiting threads from others at once. Without
// the pauses, two of the host's threads can share a CPU for over 100 ms while an encoder runs on another.
type Pauser struct {
	host        *Host
	signalGroup func(groupID int, signal unix.Signal)
	groupAdded  chan struct{}

	mutex    sync.Mutex
	groupIDs []int
}

// NewPauser returns a pauser without process groups.
func (h *Host) NewPauser() *Pauser {
	p := &Pauser{host: h, groupAdded: make(chan struct{}, 1)}
	p.signalGroup = func(groupID int, signal unix.Signal) { _ = unix.Kill(-groupID, signal) } // The group may have ended.
	return p
}

// AddGroup includes a process group in the pauses until remove is called.
func (p *Pauser) AddGroup(groupID int) (remove func()) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.groupIDs = append(p.groupIDs, groupID)
	notify.Send(p.groupAdded)
	return func() {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.groupIDs = slices.DeleteFunc(p.groupIDs, func(id int) bool { return id == groupID })
	}
}

func (p *Pauser) listGroups() []int {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return slices.Clone(p.groupIDs)
}

// Run returns when ctx ends, and leaves no group suspended. It polls only while there are groups, and more than one CPU.
func (p *Pauser) Run(ctx context.Context) {
	for p.host.affinity.Count() > 1 {
		select {
		case <-ctx.Done():
			return
		case <-p.groupAdded:
			p.watchHost(ctx)
		}
	}
}

// watchHost measures the host's work by its user time. The encoders' counts as nice, but their system time does not.
func (p *Pauser) watchHost(ctx context.Context) {
	cpuCount := p.host.affinity.Count()
	previous, previousTime := p.host.sumCPUTimes(userIndex), time.Now()
	var lastBusyTime time.Time
	for interval := sampleInterval; len(p.listGroups()) > 0 && monotonic.Sleep(ctx, interval); {
		machineStat, now := p.host.readMachineStat(), time.Now()
		current := p.host.parseCPUTimes(machineStat, userIndex)
		isHostBusy := (current-previous).Seconds()/now.Sub(previousTime).Seconds() >= max(minHostCores, minHostShare*float64(cpuCount))
		// The count includes this thread. It also covers the CPUs that are not allowed, so it can only rule waiting out.
		mayThreadWait := parseRunnableCount(machineStat)-1 > int64(cpuCount)
		if isHostBusy && mayThreadWait {
			p.pauseGroups()
		}
		if isHostBusy {
			lastBusyTime, interval = now, pauseInterval
		} else if now.Sub(lastBusyTime) >= activeTimeout {
			interval = sampleInterval
		}
		previous, previousTime = current, now
	}
}

// pauseGroups suspends all groups together, since one that still ran would keep its CPU from becoming idle.
func (p *Pauser) pauseGroups() {
	groupIDs := p.listGroups()
	for _, groupID := range groupIDs {
		p.signalGroup(groupID, unix.SIGSTOP)
	}
	time.Sleep(pauseDuration)
	for _, groupID := range groupIDs {
		p.signalGroup(groupID, unix.SIGCONT)
	}
}
