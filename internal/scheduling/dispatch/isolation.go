package dispatch

import (
	"context"
	"errors"
	"time"

	"github.com/pocket-arena/sparecast/internal/cluster"
	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
)

const (
	probeInterval = 200 * time.Millisecond
	// probeTimeout is close to delegationTimeout, so it fails only a delegate that is of no use anyway.
	probeTimeout = delegationTimeout * 4 / 5
	// isolationProbeCount is the number of consecutive failed probes that isolates a delegate.
	// Probes are counted, not seconds, so that a pause of this process is only one failure.
	isolationProbeCount = 2
	// isolationHold keeps the controller from returning workers before the membership has drained the server.
	isolationHold = 5 * time.Second
)

var errIsolated = errors.New("server's links to the other servers are slow or down; use another server")

// isolation is the state of a delegate that no other server answers in time.
type isolation struct {
	failureCount int           // Of consecutive probes.
	holdEndsAt   time.Duration // Until then the server's reports ask for no workers.
}

func (i isolation) isActive() bool { return i.failureCount >= isolationProbeCount }

// monitorIsolation makes an isolated delegate give up its workers. The membership needs seconds to
// show slow links, because its heartbeats cross them, and the jobs of all servers would expire
// meanwhile. Only the delegate refuses workers, so they have somewhere to go if all links are slow.
func (d *Dispatcher) monitorIsolation(ctx context.Context) {
	ticker := time.NewTicker(probeInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
		view, _ := d.options.Membership.GetView()
		others := view.ListEligible(view.Self)
		// The silence of a single other server does not say which of the two has failed.
		d.recordProbe(d.isDelegate(view) && len(others) > 1 && !d.probeServers(ctx, others))
	}
}

func (d *Dispatcher) isDelegate(view *cluster.View) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.tracker.GetDelegate() == view.Self
}

// probeServers reports whether any of servers answers a delegation of no jobs within probeTimeout.
func (d *Dispatcher) probeServers(ctx context.Context, servers []cluster.Server) bool {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	results := make(chan error, len(servers))
	for _, server := range servers {
		go func() {
			_, err := delegateMethod.Call(ctx, d.options.PeerClient, server.PeerURL, delegateRequest{})
			results <- err
		}()
	}
	for range servers {
		if <-results == nil {
			return true
		}
	}
	return false
}

// recordProbe closes the sessions of an isolated server. After a move, the workers' transfers would
// continue through its links; after a close they repeat them through another server.
func (d *Dispatcher) recordProbe(hasFailed bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if !hasFailed {
		d.isolation.failureCount = 0
		return
	}
	if d.isolation.failureCount++; d.isolation.failureCount == isolationProbeCount {
		d.logger.Warn("no other server answers the delegate in time; releasing its workers", "timeout", probeTimeout, "workers", len(d.sessions))
	}
	if d.isolation.isActive() {
		d.isolation.holdEndsAt = monotonic.Now() + isolationHold
		for _, s := range d.sessions {
			d.closeSession(s, endReasonReleased)
		}
	}
}
