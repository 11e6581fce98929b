package dispatch

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/pocket-arena/sparecast/internal/cluster"
	"github.com/pocket-arena/sparecast/internal/httpapi"
	"github.com/pocket-arena/sparecast/internal/job"
	"github.com/pocket-arena/sparecast/internal/monotonic"
	"github.com/pocket-arena/sparecast/internal/peer"
)

const (
	delegationTimeout    = 500 * time.Millisecond
	delegationRetryDelay = 100 * time.Millisecond
	// localRunDuration is how long after a failed call a server with workers keeps its jobs. Each further
	// call would withhold them from those workers for delegationTimeout.
	localRunDuration = 2 * time.Second
)

var errNoWorker = errors.New("server has no worker")

// delegateMethod adds jobs to the receiver's scheduler. No message closes them: a closed job's
// transfers are refused, and it expires at its deadline.
const delegateMethod = peer.Method[delegateRequest, struct{}]("/peer/v1/dispatch/jobs")

type delegateRequest struct {
	Jobs []job.Job `json:"jobs"`
	// SentAt is on the same clock as the deadlines, which is the sender's.
	SentAt time.Duration `json:"sent_at"`
	// RequiresWorker makes a receiver without workers refuse the jobs. It is set for a substitute of the delegate.
	RequiresWorker bool `json:"requires_worker,omitempty"`
}

// delegation is the process that has received this server's delegated jobs.
type delegation struct {
	delegate       cluster.ServerID // As named by the controller.
	server         cluster.ServerID // The delegate or its substitute.
	startRevision  int64
	hasFailed      bool // Whether a call to server has failed since the last tick.
	retryAt        time.Duration
	localRunEndsAt time.Duration
}

// RegisterPeerRoutes registers the route to which other servers delegate jobs.
func (d *Dispatcher) RegisterPeerRoutes(router httpapi.Router) {
	delegateMethod.Handle(router, d.addDelegatedJobs)
}

func (d *Dispatcher) addDelegatedJobs(_ context.Context, request delegateRequest) (struct{}, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if request.RequiresWorker && len(d.sessions) == 0 {
		return struct{}{}, errNoWorker
	}
	now := monotonic.Now()
	for _, delegated := range request.Jobs {
		delegated.Deadline += now - request.SentAt
		d.scheduler.AddJob(now, delegated)
	}
	return struct{}{}, nil
}

// takeDelegatedJobs returns the waiting jobs if the controller has named another server to run them.
func (d *Dispatcher) takeDelegatedJobs() (target cluster.Server, request delegateRequest) {
	view, _ := d.options.Membership.GetView()
	d.mutex.Lock()
	defer d.mutex.Unlock()
	now := monotonic.Now()
	target, previous := d.selectDelegationTarget(now, view), d.delegation
	d.delegation.delegate, d.delegation.hasFailed = d.tracker.GetDelegate(), false
	d.delegation.server, d.delegation.startRevision = target.ID, target.StartRevision
	if target.ID != previous.server || target.StartRevision != previous.startRevision {
		d.scheduler.RecallJobs(now)
		if previous.server != 0 {
			// The workers of a failed delegate arrive before the controller knows, and it orders them back.
			d.scheduler.CancelReleases(now, previous.server)
		}
	}
	if target.ID == 0 || now < d.delegation.retryAt {
		return target, request
	}
	return target, delegateRequest{Jobs: d.scheduler.DelegateJobs(now), SentAt: now, RequiresWorker: target.ID != d.delegation.delegate}
}

// selectDelegationTarget returns the delegate, a substitute for it, or the zero Server. Naming a failed
// delegate's successor takes seconds if the controller or etcd's leader has failed with it. Meanwhile a
// server without workers looks for the delegate's on the other servers. The caller holds the mutex.
func (d *Dispatcher) selectDelegationTarget(now time.Duration, view *cluster.View) cluster.Server {
	delegate, found := view.FindServer(d.tracker.GetDelegate())
	if !found || delegate.ID == view.Self || now < d.delegation.localRunEndsAt && d.scheduler.GetLoad(now).WorkerCount > 0 {
		return cluster.Server{}
	}
	if len(d.sessions) == 0 && delegate.ID == d.delegation.delegate {
		current, _ := view.FindServer(d.delegation.server)
		if current.IsEligible() && !d.delegation.hasFailed {
			return current
		}
		// An eligible delegate gets every second attempt, because its failure may have been transient.
		substitutes := slices.DeleteFunc(view.ListEligible(view.Self), func(s cluster.Server) bool { return s.ID == delegate.ID })
		if len(substitutes) > 0 && (current.ID == delegate.ID || !delegate.IsEligible()) {
			return substitutes[rand.N(len(substitutes))]
		}
	}
	if !delegate.IsEligible() {
		return cluster.Server{}
	}
	return delegate
}

func (d *Dispatcher) sendDelegatedJobs(ctx context.Context, target cluster.Server, request delegateRequest) {
	ctx, cancel := context.WithTimeout(ctx, delegationTimeout)
	defer cancel()
	_, err := delegateMethod.Call(ctx, d.options.PeerClient, target.PeerURL, request)
	if err == nil {
		return
	}
	d.logger.Debug("delegating jobs failed; retrying", "server", target.Name, "jobs", len(request.Jobs), "error", err)
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if target.ID == d.delegation.server { // Otherwise the change of the target has recalled the jobs.
		now := monotonic.Now()
		d.delegation.hasFailed, d.delegation.retryAt, d.delegation.localRunEndsAt = true, now+delegationRetryDelay, now+localRunDuration
		d.scheduler.RecallJobs(now)
	}
}
