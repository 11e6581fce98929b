package dispatch

import (
	"context"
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
)

// delegateMethod adds jobs to the receiver's scheduler. No message closes them: a closed job's
// transfers are refused, and it expires at its deadline.
const delegateMethod = peer.Method[delegateRequest, struct{}]("/peer/v1/dispatch/jobs")

type delegateRequest struct {
	Jobs []job.Job `json:"jobs"`
	// SentAt is on the same clock as the deadlines, which is the sender's.
	SentAt time.Duration `json:"sent_at"`
}

// delegation is the process that has received this server's delegated jobs.
type delegation struct {
	server        cluster.ServerID
	startRevision int64
	retryAt       time.Duration
}

// RegisterPeerRoutes registers the route to which other servers delegate jobs.
func (d *Dispatcher) RegisterPeerRoutes(router httpapi.Router) {
	delegateMethod.Handle(router, d.addDelegatedJobs)
}

func (d *Dispatcher) addDelegatedJobs(_ context.Context, request delegateRequest) (struct{}, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	now := monotonic.Now()
	for _, delegated := range request.Jobs {
		delegated.Deadline += now - request.SentAt
		d.scheduler.AddJob(now, delegated)
	}
	return struct{}{}, nil
}

// takeDelegatedJobs returns the waiting jobs if the controller has named another server to run them.
func (d *Dispatcher) takeDelegatedJobs() (target cluster.Server, jobs []job.Job) {
	view, _ := d.options.Membership.GetView()
	d.mutex.Lock()
	defer d.mutex.Unlock()
	now := monotonic.Now()
	if target, _ = view.FindServer(d.tracker.GetDelegate()); target.ID == view.Self || !target.IsEligible() {
		target = cluster.Server{}
	}
	if target.ID != d.delegation.server || target.StartRevision != d.delegation.startRevision {
		d.delegation = delegation{server: target.ID, startRevision: target.StartRevision}
		d.scheduler.RecallJobs(now)
	}
	if target.ID == 0 || now < d.delegation.retryAt {
		return target, nil
	}
	return target, d.scheduler.DelegateJobs(now)
}

func (d *Dispatcher) sendDelegatedJobs(ctx context.Context, target cluster.Server, jobs []job.Job) {
	ctx, cancel := context.WithTimeout(ctx, delegationTimeout)
	defer cancel()
	_, err := delegateMethod.Call(ctx, d.options.PeerClient, target.PeerURL, delegateRequest{Jobs: jobs, SentAt: monotonic.Now()})
	if err == nil {
		return
	}
	d.logger.Debug("delegating jobs failed; retrying", "server", target.Name, "jobs", len(jobs), "error", err)
	d.mutex.Lock()
	defer d.mutex.Unlock()
	now := monotonic.Now()
	d.delegation.retryAt = now + delegationRetryDelay
	d.scheduler.RecallJobs(now)
}
