package dispatch

import (
	"fmt"
	"maps"
	"time"

	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
	"github.com/pocket-arena/sparecast/internal/protocols/workerproto"
)

const (
	quarantineDuration = 10 * time.Minute
	// maxQuarantinedWorkers bounds the list of one server. Beyond it, disable the pool.
	maxQuarantinedWorkers = 1000
)

// WorkerName identifies a worker across its restarts.
type WorkerName struct {
	Pool string `json:"pool"`
	Name string `json:"name"`
}

// quarantine lists the workers that sent an invalid result or message, or whose pictures are wrong.
type quarantine struct {
	localEndTimes map[WorkerName]time.Duration
	remote        map[WorkerName]bool // Quarantined by other servers.
}

func (q *quarantine) checkWorker(identity workerproto.Identity) error {
	name := WorkerName{Pool: identity.Pool, Name: identity.Name}
	if _, isLocal := q.localEndTimes[name]; isLocal || q.remote[name] {
		return fmt.Errorf("worker %q of pool %q is quarantined for up to %v after sending invalid data or wrong pictures", name.Name, name.Pool, quarantineDuration)
	}
	return nil
}

func (q *quarantine) removeExpired(now time.Duration) {
	maps.DeleteFunc(q.localEndTimes, func(_ WorkerName, endTime time.Duration) bool { return endTime <= now })
}

// quarantineWorker disconnects a worker and refuses it from now on. The caller holds the mutex.
func (d *Dispatcher) quarantineWorker(identity workerproto.Identity, cause error) {
	d.logger.Warn("worker quarantined", "pool", identity.Pool, "worker", identity.Name, "cause", cause)
	if len(d.quarantine.localEndTimes) < maxQuarantinedWorkers {
		d.quarantine.localEndTimes[WorkerName{Pool: identity.Pool, Name: identity.Name}] = monotonic.Now() + quarantineDuration
	}
	if s := d.sessionsByIdentity[identity]; s != nil {
		d.closeSession(s, endReasonQuarantined)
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
