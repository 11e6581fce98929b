package dispatch

import (
	"context"
	"fmt"
	"time"

	"github.com/pocket-arena/sparecast/internal/cluster"
	"github.com/pocket-arena/sparecast/internal/cluster/peer"
	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
	"github.com/pocket-arena/sparecast/internal/protocols/httpapi"
	"github.com/pocket-arena/sparecast/internal/scheduling/job"
	"github.com/pocket-arena/sparecast/internal/scheduling/shedding"
)

// delegateMethod adds jobs to the receiver's scheduler. No message closes them: a closed job's
// transfers are refused, and it expires at its deadline.
const delegateMethod = peer.Method[delegateRequest, struct{}]("/peer/v1/dispatch/jobs")

type delegateRequest struct {
	Jobs  []job.Job  `json:"jobs"`
	Feeds []job.Feed `json:"feeds,omitempty"`
	// SentAt is on the same clock as the deadlines, which is the sender's.
	SentAt time.Duration `json:"sent_at"`
	// Revision is the newest that the sender knew at SentAt. Release 0.4.0 sends none.
	Revision int64 `json:"revision,omitempty"`
}

// maxDelegationAge covers the timeout of the call and the age of its sender's revision. A partition can deliver a request
// long after that timeout, and the deadlines of its decided jobs would then count from its arrival.
const maxDelegationAge = 2 * timing.Failure

// delegation is the process that has received this server's delegated jobs.
type delegation struct {
	target  cluster.Server // Zero while this server schedules its own jobs.
	retryAt time.Duration
}

// RegisterPeerRoutes registers the routes to which other servers delegate jobs and checks, and forward results.
func (d *Dispatcher) RegisterPeerRoutes(router httpapi.Router) {
	delegateMethod.Handle(router, d.addDelegatedJobs)
	announceQuarantinesMethod.Handle(router, d.receiveQuarantines)
	verifyMethod.Handle(router, d.serveVerifyRequest)
	router.HandleFunc("PUT "+forwardedResultPath, d.serveForwardedResults)
}

func (d *Dispatcher) addDelegatedJobs(_ context.Context, request delegateRequest) (struct{}, error) {
	if minRevision := d.options.Clock.GetRevisionAt(maxDelegationAge); request.Revision != 0 && request.Revision < minRevision {
		return struct{}{}, fmt.Errorf("request has revision %d, and revision %d is already %v old", request.Revision, minRevision, maxDelegationAge)
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	now := monotonic.Now()
	for _, delegated := range request.Jobs {
		delegated.Deadline += now - request.SentAt
		d.scheduler.AddDelegatedJob(now, delegated)
		d.recordLatestJob(delegated)
	}
	d.addDelegatedFeeds(request.Feeds, now-request.SentAt)
	return struct{}{}, nil
}

// findDelegate returns the other server that schedules this one's jobs, or the zero Server. If a sole scheduler has
// failed, or if this server has neither a scheduler nor a worker, it is the controller's server: all
// servers know that one from their view, without waiting for a message. The caller holds the mutex.
func (d *Dispatcher) findDelegate(view *cluster.View) cluster.Server {
	assignment := d.getAssignment()
	delegate, _ := view.FindServer(assignment.Server)
	if !delegate.IsEligible() {
		if delegate = (cluster.Server{}); assignment.IsSole || len(d.sessions) == 0 {
			delegate, _ = view.FindController()
		}
	}
	if delegate.ID == view.Self {
		return cluster.Server{}
	}
	return delegate
}

func (d *Dispatcher) getAssignment() shedding.Assignment {
	d.trackerMutex.Lock()
	defer d.trackerMutex.Unlock()
	return d.tracker.GetScheduler()
}

// takeDelegation returns the request that is due for the delegate, or nil.
func (d *Dispatcher) takeDelegation() (target cluster.Server, request *delegateRequest) {
	view, _ := d.options.Membership.GetView()
	d.mutex.Lock()
	defer d.mutex.Unlock()
	now, target := monotonic.Now(), d.findDelegate(view)
	if previous := d.delegation.target; target.ID != previous.ID || target.StartRevision != previous.StartRevision {
		d.scheduler.RecallJobs(now)
		d.recallFeeds()
		d.delegation = delegation{target: target}
	}
	if target.ID == 0 || now < d.delegation.retryAt {
		return target, nil
	}
	if jobs, feeds := d.scheduler.DelegateJobs(now), d.takeDueFeeds(); len(jobs)+len(feeds) > 0 {
		request = &delegateRequest{Jobs: jobs, Feeds: feeds, SentAt: now, Revision: d.options.Clock.GetRevision()}
	}
	return target, request
}

func (d *Dispatcher) sendDelegation(ctx context.Context, target cluster.Server, request delegateRequest) {
	ctx, cancel := context.WithTimeout(ctx, timing.Failure/2)
	defer cancel()
	_, err := delegateMethod.Call(ctx, d.options.PeerClient, target.PeerURL, request)
	if err == nil {
		return
	}
	d.logger.Debug("delegating jobs failed; retrying", "server", target.Name, "jobs", len(request.Jobs), "error", err)
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if now := monotonic.Now(); target.ID == d.delegation.target.ID { // Otherwise the change has recalled the jobs.
		d.delegation.retryAt = now + timing.Poll
		d.scheduler.RecallJobs(now)
		d.recallFeeds()
	}
}
