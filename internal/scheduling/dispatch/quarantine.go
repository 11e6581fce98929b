package dispatch

import (
	"context"
	"fmt"
	"maps"
	"sync"
	"time"

	"github.com/pocket-arena/sparecast/internal/cluster/peer"
	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
	"github.com/pocket-arena/sparecast/internal/protocols/workerproto"
)

const (
	quarantineDuration = 10 * time.Minute
	// quarantineCloseDelay keeps a quarantined worker's stream open until the controller has told the servers
	// that missed the announcement. Otherwise the worker could join one of them at once, and publish its results there.
	quarantineCloseDelay = timing.Failover
	// maxQuarantinedWorkers bounds the list of one server. Beyond it, disable the pool.
	maxQuarantinedWorkers = 1000
	// maxReportAge exceeds the time in which a remaining time travels between servers. A smaller difference
	// is not adopted, or servers would prolong each other's copies for ever.
	maxReportAge = timing.Session
)

// announceQuarantinesMethod fails on a server of release 0.4.0.
var announceQuarantinesMethod = peer.Method[[]Quarantine, struct{}]("/peer/v1/dispatch/quarantines")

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
	// unannounced lists the quarantines that this server has begun since announceQuarantines last ran.
	unannounced []Quarantine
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
	name := WorkerName{Pool: identity.Pool, Name: identity.Name}
	d.quarantine.setEndTime(name, monotonic.Now()+quarantineDuration)
	if len(d.quarantine.unannounced) < maxQuarantinedWorkers {
		d.quarantine.unannounced = append(d.quarantine.unannounced, Quarantine{WorkerName: name, Remaining: quarantineDuration})
	}
	if s := d.sessionsByIdentity[identity]; s != nil {
		d.removeSession(s, endReasonQuarantined)
		time.AfterFunc(quarantineCloseDelay, s.stream.Close)
	}
}

// announceQuarantines sends the new quarantines to all other servers, in one call each. A server that fails to
// answer learns them from the controller.
func (d *Dispatcher) announceQuarantines(ctx context.Context, routines *sync.WaitGroup) {
	d.mutex.Lock()
	quarantines := d.quarantine.unannounced
	d.quarantine.unannounced = nil
	d.mutex.Unlock()
	if len(quarantines) == 0 {
		return
	}
	view, _ := d.options.Membership.GetView()
	for _, server := range view.Servers {
		if server.ID != view.Self {
			routines.Go(func() {
				ctx, cancel := context.WithTimeout(ctx, timing.Failure)
				defer cancel()
				_, _ = announceQuarantinesMethod.Call(ctx, d.options.PeerClient, server.PeerURL, quarantines)
			})
		}
	}
}

func (d *Dispatcher) receiveQuarantines(_ context.Context, quarantines []Quarantine) (struct{}, error) {
	d.AdoptQuarantines(quarantines)
	return struct{}{}, nil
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
	var hasAdopted bool
	for _, reported := range quarantines {
		if endTime := now + reported.Remaining; endTime > max(now, d.quarantine.endTimes[reported.WorkerName])+maxReportAge {
			d.quarantine.setEndTime(reported.WorkerName, endTime)
			hasAdopted = true
		}
	}
	if hasAdopted { // A worker may have moved here before its verdict.
		for _, s := range d.sessions {
			if d.quarantine.checkWorker(s.identity) != nil {
				d.closeSession(s, endReasonQuarantined)
			}
		}
	}
}

// ListQuarantines returns the quarantines that this server keeps.
func (d *Dispatcher) ListQuarantines() []Quarantine {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.quarantine.listRemaining(monotonic.Now())
}
