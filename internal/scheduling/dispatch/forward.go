package dispatch

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/cluster"
	"github.com/pocket-arena/sparecast/internal/encoding/encoder"
	"github.com/pocket-arena/sparecast/internal/protocols/httpapi"
	"github.com/pocket-arena/sparecast/internal/protocols/workerproto"
	"github.com/pocket-arena/sparecast/internal/scheduling/job"
	"github.com/pocket-arena/sparecast/internal/storage/replica"
)

const (
	// forwardedResultPath is workerproto.ResultPath for a request that another server has received.
	forwardedResultPath = "/peer/v2/dispatch/results"
	// capabilityHeader carries the worker's bearer token there, since the peer transport sends its own.
	capabilityHeader = "Sparecast-Capability"
)

// forwardedRefusals are the final answers of a forwarded request, which the worker gets with the same status.
var forwardedRefusals = map[int]error{
	http.StatusGone: job.ErrClosed, http.StatusForbidden: errForbidden, http.StatusUnprocessableEntity: replica.ErrInvalid,
	http.StatusRequestEntityTooLarge: encoder.ErrOversized,
}

// routeResults receives a request here, or forwards it to the server that needs it.
func (d *Dispatcher) routeResults(ctx context.Context, u *upload) (receipt workerproto.Receipt, err error) {
	var findTarget func(*cluster.View) cluster.Server
	view, _ := d.options.Membership.GetView()
	switch grant, session := u.grant, findNamedServer(view, u.request, workerproto.SessionServerHeader); {
	case session.ID != 0 && session.ID != view.Self:
		u.request.Header.Set(workerproto.ServerHeader, session.Name)
		findTarget = func(view *cluster.View) cluster.Server {
			return findNamedServer(view, u.request, workerproto.SessionServerHeader)
		}
	case grant.Bundle.Slice.IsWhole():
		// Only the server with the worker's session can check the result, credit it, or end a trial.
		findTarget = func(view *cluster.View) cluster.Server {
			return findNamedServer(view, u.request, workerproto.ServerHeader)
		}
	case d.hasSegment(grant.Bundle.SegmentID):
		return d.receiveResults(ctx, u)
	default:
		// The slices must meet others at the server that schedules the job. That is another one after a failover
		// or a move, when the worker has outlived the session of its lease.
		findTarget = func(view *cluster.View) cluster.Server { return d.findScheduler(view, grant.Bundle.Channel) }
		// This waits for a takeover, so the owner is then known.
		if _, _, err := d.findOpenJobs(ctx, grant); err != nil {
			return receipt, err
		}
	}
	view, _ = d.options.Membership.GetView()
	target := findTarget(view)
	if target.ID == 0 || target.ID == view.Self {
		return d.receiveResults(ctx, u)
	}
	if u.grant.Bundle.Slice.IsWhole() && !u.grant.IsTrial() {
		if _, refusals, err := d.findOpenJobs(ctx, u.grant); err != nil {
			return d.answerRefusals(ctx, u, refusals, err) // A late upload takes neither memory nor a peer's link.
		}
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func() { cancel(d.waitForOtherTarget(ctx, target, findTarget)) }() // The worker then repeats its request.
	return d.forwardResults(ctx, u, target)
}

// findNamedServer returns the live server that header names, or the zero Server. That of
// workerproto.ServerHeader is not the request's receiver if a load balancer ignores the header.
func findNamedServer(view *cluster.View, r *http.Request, header string) cluster.Server {
	name := r.Header.Get(header)
	for _, server := range view.Servers {
		if server.Name == name && server.IsLive() {
			return server
		}
	}
	return cluster.Server{}
}

func (d *Dispatcher) forwardResults(ctx context.Context, u *upload, target cluster.Server) (receipt workerproto.Receipt, err error) {
	received, err := d.receiveBody(u, u.size)
	if err != nil {
		return receipt, err
	}
	defer received.Release()
	// The transport may read a body after the call has failed, and the worker's link may be slow.
	body := make([]byte, received.Size)
	if _, err := io.ReadFull(received.Reader, body); err != nil {
		return receipt, fmt.Errorf("%w: %w", replica.ErrTruncated, err)
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPut, target.PeerURL+forwardedResultPath, bytes.NewReader(body))
	if err != nil {
		return receipt, err
	}
	request.Header = u.request.Header.Clone()
	request.Header.Del("Expect")
	request.Header.Set(capabilityHeader, httpapi.GetBearerToken(u.request))
	response, err := d.options.PeerClient.Do(request)
	if err != nil {
		return receipt, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		err = fmt.Errorf("forward the results to server %s: %w", target.Name, httpapi.ReadError(response))
		if refusal := forwardedRefusals[response.StatusCode]; refusal != nil {
			err = fmt.Errorf("%w: %w", refusal, err)
		}
		return receipt, err
	}
	return receipt, json.NewDecoder(response.Body).Decode(&receipt)
}

// waitForOtherTarget returns an error once ctx has ended, target has failed, or findTarget returns another server.
func (d *Dispatcher) waitForOtherTarget(ctx context.Context, target cluster.Server, findTarget func(*cluster.View) cluster.Server) error {
	for {
		view, viewChanged := d.options.Membership.GetView()
		if current := findTarget(view); current.ID != target.ID || !current.IsLive() || current.StartRevision != target.StartRevision {
			return fmt.Errorf("server %s has failed, or no longer schedules the job", target.Name)
		}
		select {
		case <-viewChanged:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// serveForwardedResults treats an upload that took a detour as one from the worker. Any other is not forwarded again.
func (d *Dispatcher) serveForwardedResults(w http.ResponseWriter, r *http.Request) {
	handle, capability := d.receiveResults, r.Header.Get(capabilityHeader)
	if r.Header.Get(workerproto.SessionServerHeader) != "" {
		r.Header.Set("Authorization", "Bearer "+capability) // It has the peer's token, and forwardResults expects the worker's.
		r.Header.Del(workerproto.SessionServerHeader)
		handle = d.routeResults
	}
	d.answerResults(w, r, capability, handle)
}

// findScheduler returns the server that probably schedules a channel's jobs, or the zero Server.
func (d *Dispatcher) findScheduler(view *cluster.View, id channel.ID) cluster.Server {
	owner, _ := view.FindServer(d.owner.GetOwner(id))
	if !d.getAssignment().IsSole {
		return owner
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.findDelegate(view)
}

func (d *Dispatcher) hasSegment(id job.SegmentID) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.scheduler.HasSegment(id)
}
