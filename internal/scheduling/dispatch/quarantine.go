package dispatch

import (
	"fmt"
	"maps"
	"time"

	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
	"github.com/pocket-arena/sparecast/internal/protocols/workerproto"
)

const (
	quarantineDuration = 10 * time.Minute
	// quarantineCloseDelay keeps a quarantined worker's stream open until the other servers know the quarantine.
	// Otherwise the worker would join one of them at once, and publish its results there.
	quarantineCloseDelay = timing.Failover
	// maxQuarantinedWorkers bounds the list of one server. Beyond it, disable the pool.
	maxQuarantinedWorkers = 1000
	// maxReportAge exceeds the time in which a remaining time travels between servers. A smaller difference
	// is not adopted, or servers would prolong each other's copies for ever.
	maxReportAge = timing.Session
)

// WorkerName identifies a worker across its restarts.
type WorkerName struct {
	Pool string `json:"pool"`
	Name string `json:"name"`
}

// Quarantine is the rest of one worker's quarantine. Every server keeps and reports a copy, so it outlasts the restart of any.
type Quarantine struct {
	WorkerName
	Remaining time.Duration `json:"remaining"`
}

// quarantine lists the workers that sent an invalid result or message, or whose pictures are wrong.
type quarantine struct {
	endTimes map[WorkerName]time.Duration
	remote   map[WorkerName]bool // Listed by the controller. Servers of release 0.3.0 report no remaining time.
}

func (q *quarantine) checkWorker(identity workerproto.Identity) error {
	name := WorkerName{Pool: identity.Pool, Name: identity.Name}
	if _, isKnown := q.endTimes[name]; isKnown || q.remote[name] {
		return fmt.Errorf("worker %q of pool %q is quarantined for up to %v after sending invalid data or wrong pictures", name.Name, name.Pool, quarantineDuration)
	}
	return nil
}

func (q *quarantine) hasPool(pool string) bool {
	for name := range q.endTimes {
		if name.Pool == pool {
			return true
		}
	}
	return false
}

func (q *quarantine) setEndTime(name WorkerName, endTime time.Duration) {
	if _, isKnown := q.endTimes[name]; isKnown || len(q.endTimes) < maxQuarantinedWorkers {
		q.endTimes[name] = endTime
	}
}

func (q *quarantine) listRemaining(now time.Duration) (quarantines []Quarantine) {
	for name, endTime := range q.endTimes {
		quarantines = append(quarantines, Quarantine{WorkerName: name, Remaining: endTime - now})
	}
	return quarantines
}

func (q *quarantine) removeExpired(now time.Duration) {
	maps.DeleteFunc(q.endTimes, func(_ WorkerName, endTime time.Duration) bool { return endTime <= now })
}

// quarantineWorker ends a worker's session and refuses it from now on. The caller holds the mutex.
func (d *Dispatcher) quarantineWorker(identity workerproto.Identity, cause error) {
	d.logger.Warn("worker quarantined", "pool", identity.Pool, "worker", identity.Name, "cause", cause)
	d.quarantine.setEndTime(WorkerName{Pool: identity.Pool, Name: identity.Name}, monotonic.Now()+quarantineDuration)
	if s := d.sessionsByIdentity[identity]; s != nil {
		d.removeSession(s, endReasonQuarantined)
		time.AfterFunc(quarantineCloseDelay, s.stream.Close)
	}
}

// SetRemoteQuarantine replaces the list of workers that other servers have quarantined.
func (d *Dispatcher) SetRemoteQuarantine(names []WorkerName) {
	remote := make(map[WorkerName]bool, len(names))
	for _, name := range names {
		remote[name] = true
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.quarantine.remote = remote
}

// AdoptQuarantines keeps the quarantines that other servers have reported until their end.
func (d *Dispatcher) AdoptQuarantines(quarantines []Quarantine) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	now := monotonic.Now()
	for _, reported := range quarantines {
		if endTime := now + reported.Remaining; endTime > max(now, d.quarantine.endTimes[reported.WorkerName])+maxReportAge {
			d.quarantine.setEndTime(reported.WorkerName, endTime)
		}
	}
}

// ListQuarantines returns the quarantines that this server keeps.
func (d *Dispatcher) ListQuarantines() []Quarantine {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.quarantine.listRemaining(monotonic.Now())
}
