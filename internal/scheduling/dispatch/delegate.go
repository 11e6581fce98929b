package dispatch

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/pocket-arena/sparecast/internal/cluster"
	"github.com/pocket-arena/sparecast/internal/cluster/peer"
	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
	"github.com/pocket-arena/sparecast/internal/protocols/httpapi"
	"github.com/pocket-arena/sparecast/internal/scheduling/job"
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
	// RequiresWorker makes a receiver without workers refuse the jobs. It is set for a substitute.
	RequiresWorker bool `json:"requires_worker,omitempty"`
}

type targetState uint8

const (
	targetUntried targetState = iota
	targetProbing             // A substitute is being asked whether it has a worker.
	targetAccepting
	targetFailed
)

// delegation is the process that has received this server's delegated jobs.
type delegation struct {
	delegate       cluster.ServerID // As named by the controller, or 0.
	server         cluster.ServerID // The delegate, a substitute, or 0.
	startRevision  int64
	state          targetState
	retryAt        time.Duration
	localRunEndsAt time.Duration
}

// RegisterPeerRoutes registers the routes to which other servers delegate jobs and forward slices.
func (d *Dispatcher) RegisterPeerRoutes(router httpapi.Router) {
	delegateMethod.Handle(router, d.addDelegatedJobs)
	router.HandleFunc("PUT "+forwardedResultPath, d.serveForwardedResults)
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

// takeDelegation returns the request that is due for another server, or nil.
func (d *Dispatcher) takeDelegation() (target cluster.Server, request *delegateRequest) {
	view, _ := d.options.Membership.GetView()
	d.mutex.Lock()
	defer d.mutex.Unlock()
	now := monotonic.Now()
	target = d.selectDelegationTarget(now, view)
	d.setDelegationTarget(now, target)
	isSubstitute := target.ID != d.delegation.delegate
	var jobs []job.Job
	switch {
	case target.ID == 0 || now < d.delegation.retryAt:
	case !isSubstitute, d.delegation.state == targetAccepting:
		jobs = d.scheduler.DelegateJobs(now)
	case d.delegation.state == targetUntried:
		d.delegation.state = targetProbing
		return target, &delegateRequest{RequiresWorker: true}
	}
	if len(jobs) == 0 {
		return target, nil
	}
	return target, &delegateRequest{Jobs: jobs, SentAt: now, RequiresWorker: isSubstitute}
}

// selectDelegationTarget returns the delegate, a substitute, or the zero Server. The controller needs
// seconds to name a delegate or to move a worker if it, or etcd's leader, has failed. Meanwhile a server
// without workers looks for a substitute that has some. The caller holds the mutex.
func (d *Dispatcher) selectDelegationTarget(now time.Duration, view *cluster.View) cluster.Server {
	delegateID := d.tracker.GetDelegate()
	// GetLoad scans all workers, and only a small pool has a delegate.
	runsLocally := delegateID != 0 && now < d.delegation.localRunEndsAt && d.scheduler.GetLoad(now).WorkerCount > 0
	delegate, _ := view.FindServer(delegateID)
	if delegateID == view.Self && delegate.IsEligible() || runsLocally {
		return cluster.Server{}
	}
	if len(d.sessions) == 0 && delegateID == d.delegation.delegate {
		current, _ := view.FindServer(d.delegation.server)
		if current.IsEligible() && d.delegation.state != targetFailed {
			return current
		}
		// An eligible delegate gets every second attempt, because its failure may have been transient.
		substitutes := slices.DeleteFunc(view.ListEligible(view.Self), func(s cluster.Server) bool { return s.ID == current.ID })
		if len(substitutes) > 0 && (current.ID == delegateID || !delegate.IsEligible()) {
			return substitutes[rand.N(len(substitutes))]
		}
	}
	if !delegate.IsEligible() {
		return cluster.Server{}
	}
	return delegate
}

// setDelegationTarget takes the jobs back from a former target. The caller holds the mutex.
func (d *Dispatcher) setDelegationTarget(now time.Duration, target cluster.Server) {
	d.delegation.delegate = d.tracker.GetDelegate()
	if target.ID == d.delegation.server && target.StartRevision == d.delegation.startRevision {
		return
	}
	d.scheduler.RecallJobs(now)
	if d.delegation.server != 0 {
		// The workers of a failed delegate arrive before the controller knows, and it orders them back.
		d.scheduler.CancelReleases(now, d.delegation.server)
	}
	d.delegation.server, d.delegation.startRevision, d.delegation.state = target.ID, target.StartRevision, targetUntried
}

func (d *Dispatcher) sendDelegation(ctx context.Context, target cluster.Server, request delegateRequest) {
	ctx, cancel := context.WithTimeout(ctx, delegationTimeout)
	defer cancel()
	_, err := delegateMethod.Call(ctx, d.options.PeerClient, target.PeerURL, request)
	if err != nil && len(request.Jobs) > 0 {
		d.logger.Debug("delegating jobs failed; retrying", "server", target.Name, "jobs", len(request.Jobs), "error", err)
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	switch now := monotonic.Now(); {
	case target.ID != d.delegation.server: // The change of the target has recalled the jobs.
	case err == nil:
		d.delegation.state = targetAccepting
	default:
		d.delegation.state, d.delegation.retryAt, d.delegation.localRunEndsAt = targetFailed, now+delegationRetryDelay, now+localRunDuration
		d.scheduler.RecallJobs(now)
	}
}
