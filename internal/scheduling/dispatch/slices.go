package dispatch

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"

	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/platform/buffer"
	"github.com/pocket-arena/sparecast/internal/protocols/httpapi"
	"github.com/pocket-arena/sparecast/internal/protocols/workerproto"
	"github.com/pocket-arena/sparecast/internal/scheduling/job"
)

const (
	// forwardedResultPath is workerproto.ResultPath for a request that another server has received.
	forwardedResultPath = "/peer/v2/dispatch/results"
	// capabilityHeader carries the worker's bearer token there, since the peer transport sends its own.
	capabilityHeader = "Sparecast-Capability"
)

// heldSlices keeps the valid slices of open jobs in memory until the rest arrive. They are not worth
// storing: if this server fails, they are encoded again.
type heldSlices map[job.ID]map[media.Slice]*buffer.Buffer

// addSlice keeps the first of two results for the same slice.
func (h heldSlices) addSlice(id job.ID, slice media.Slice, content *buffer.Buffer) {
	if h[id] == nil {
		h[id] = map[media.Slice]*buffer.Buffer{}
	}
	if h[id][slice] == nil {
		h[id][slice] = content.Retain()
	}
}

// retainSlices returns the given slices of a job, or nil if one is not held.
func (h heldSlices) retainSlices(id job.ID, slices []media.Slice) (contents []*buffer.Buffer) {
	for _, slice := range slices {
		if h[id][slice] == nil {
			releaseAll(contents)
			return nil
		}
		contents = append(contents, h[id][slice].Retain())
	}
	return contents
}

func (h heldSlices) removeJob(id job.ID) {
	for _, content := range h[id] {
		content.Release()
	}
	delete(h, id)
}

// routeResults receives a request here, unless it has slices that must meet others at the job's owner.
// That is so after a failover or a move, when the worker has outlived the session of its lease.
func (d *Dispatcher) routeResults(ctx context.Context, r *http.Request, grant *workerproto.Grant) (receipt workerproto.Receipt, err error) {
	if grant.Bundle.Slice.IsWhole() || d.hasSegment(grant.Bundle.SegmentID) {
		return d.receiveResults(ctx, r, grant)
	}
	// This waits for a takeover, so the owner is then known.
	if _, err := d.findOpenJobs(ctx, grant); err != nil {
		return receipt, err
	}
	view, _ := d.options.Membership.GetView()
	owner, found := view.FindServer(d.owner.GetOwner(grant.Bundle.Channel))
	if !found || owner.ID == view.Self {
		return d.receiveResults(ctx, r, grant)
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPut, owner.PeerURL+forwardedResultPath, r.Body)
	if err != nil {
		return receipt, err
	}
	request.Header, request.ContentLength = r.Header.Clone(), r.ContentLength
	request.Header.Set(capabilityHeader, httpapi.GetBearerToken(r))
	response, err := d.options.PeerClient.Do(request)
	if err != nil {
		return receipt, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return receipt, fmt.Errorf("forward the slices to server %s: %w", owner.Name, httpapi.ReadError(response))
	}
	return receipt, json.NewDecoder(response.Body).Decode(&receipt)
}

func (d *Dispatcher) serveForwardedResults(w http.ResponseWriter, r *http.Request) {
	d.answerResults(w, r, r.Header.Get(capabilityHeader), d.receiveResults)
}

func (d *Dispatcher) hasSegment(id job.SegmentID) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.scheduler.HasSegment(id)
}
