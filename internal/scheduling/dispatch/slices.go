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
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/platform/buffer"
	"github.com/pocket-arena/sparecast/internal/protocols/httpapi"
	"github.com/pocket-arena/sparecast/internal/protocols/workerproto"
	"github.com/pocket-arena/sparecast/internal/scheduling/job"
	"github.com/pocket-arena/sparecast/internal/scheduling/scheduler"
	"github.com/pocket-arena/sparecast/internal/storage/replica"
)

const (
	// forwardedResultPath is workerproto.ResultPath for a request that another server has received.
	forwardedResultPath = "/peer/v2/dispatch/results"
	// capabilityHeader carries the worker's bearer token there, since the peer transport sends its own.
	capabilityHeader = "Sparecast-Capability"
)

// heldSlices keeps the valid slices of open jobs in memory until the rest arrive. They are not worth
// storing: if this server fails, their workers send them again.
type heldSlices struct {
	jobs      map[job.ID]map[media.Slice]heldSlice
	byteCount int
}

type heldSlice struct {
	content *buffer.Buffer
	author  scheduler.WorkerID // As in contribution.
}

// addSlice keeps the first of two results for the same slice.
func (h *heldSlices) addSlice(id job.ID, slice media.Slice, content *buffer.Buffer, author scheduler.WorkerID) {
	if h.jobs[id] == nil {
		h.jobs[id] = map[media.Slice]heldSlice{}
	}
	if h.jobs[id][slice].content == nil {
		h.jobs[id][slice] = heldSlice{content: content.Retain(), author: author}
		h.byteCount += len(content.Bytes())
	}
}

// retainSlices returns the given slices of a job, or nil if one is not held.
func (h *heldSlices) retainSlices(id job.ID, slices []media.Slice) (contents []*buffer.Buffer, contributions []contribution) {
	for _, slice := range slices {
		held := h.jobs[id][slice]
		if held.content == nil {
			releaseAll(contents)
			return nil, nil
		}
		contents, contributions = append(contents, held.content.Retain()), append(contributions, contribution{author: held.author, slice: slice})
	}
	return contents, contributions
}

func (h *heldSlices) removeJob(id job.ID) {
	for _, held := range h.jobs[id] {
		h.byteCount -= len(held.content.Bytes())
		held.content.Release()
	}
	delete(h.jobs, id)
}

// routeResults receives a request here, unless it has slices that must meet others at the server that schedules the job.
// That is so after a failover or a move, when the worker has outlived the session of its lease.
func (d *Dispatcher) routeResults(ctx context.Context, u *upload) (receipt workerproto.Receipt, err error) {
	grant := u.grant
	if grant.IsTrial() {
		return d.receiveTrialResult(ctx, u)
	}
	if grant.Bundle.Slice.IsWhole() || d.hasSegment(grant.Bundle.SegmentID) {
		return d.receiveResults(ctx, u)
	}
	// This waits for a takeover, so the owner is then known.
	if _, _, err := d.findOpenJobs(ctx, grant); err != nil {
		return receipt, err
	}
	view, _ := d.options.Membership.GetView()
	target := d.findScheduler(view, grant.Bundle.Channel)
	if target.ID == 0 || target.ID == view.Self {
		return d.receiveResults(ctx, u)
	}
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
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func() { cancel(d.waitForOtherScheduler(ctx, grant.Bundle.Channel, target)) }() // The worker then repeats its request.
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
		return receipt, fmt.Errorf("forward the slices to server %s: %w", target.Name, httpapi.ReadError(response))
	}
	return receipt, json.NewDecoder(response.Body).Decode(&receipt)
}

// waitForOtherScheduler returns an error once ctx has ended, or target has ceased to schedule a channel's jobs.
func (d *Dispatcher) waitForOtherScheduler(ctx context.Context, id channel.ID, target cluster.Server) error {
	for {
		view, viewChanged := d.options.Membership.GetView()
		if current := d.findScheduler(view, id); current.ID != target.ID || !current.Live || current.StartRevision != target.StartRevision {
			return fmt.Errorf("server %s no longer schedules channel %s", target.Name, id)
		}
		select {
		case <-viewChanged:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (d *Dispatcher) serveForwardedResults(w http.ResponseWriter, r *http.Request) {
	d.answerResults(w, r, r.Header.Get(capabilityHeader), d.receiveResults)
}

// findScheduler returns the server that probably schedules a channel's jobs, or the zero Server.
func (d *Dispatcher) findScheduler(view *cluster.View, id channel.ID) cluster.Server {
	owner, _ := view.FindServer(d.owner.GetOwner(id))
	if d.getNamedDelegate() == 0 {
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
