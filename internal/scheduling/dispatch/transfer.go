package dispatch

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"time"

	"github.com/pocket-arena/sparecast/internal/cluster"
	"github.com/pocket-arena/sparecast/internal/encoding/encoder"
	"github.com/pocket-arena/sparecast/internal/platform/socket"
	"github.com/pocket-arena/sparecast/internal/protocols/httpapi"
	"github.com/pocket-arena/sparecast/internal/protocols/workerproto"
	"github.com/pocket-arena/sparecast/internal/scheduling/job"
	"github.com/pocket-arena/sparecast/internal/storage/object"
	"github.com/pocket-arena/sparecast/internal/storage/replica"
)

const (
	// maxTransfersPerCapability leaves room for retries beside requests whose connection is dead.
	maxTransfersPerCapability = 4
)

var (
	errForbidden        = errors.New("access is denied")
	errTooManyTransfers = fmt.Errorf("the bundle already has %d transfers in progress", maxTransfersPerCapability)
	errBadRequest       = errors.New("invalid request")
)

type transferKey struct {
	bundle   job.Bundle
	instance uint64
}

// classifyError returns the status of a failed transfer and its label in sparecast_results_total.
func classifyError(err error) (status int, outcome string) {
	switch {
	case errors.Is(err, job.ErrClosed), errors.Is(err, replica.ErrNotFound):
		return http.StatusGone, "closed"
	case errors.Is(err, workerproto.ErrInvalidCapability):
		return http.StatusUnauthorized, "refused"
	case errors.Is(err, errForbidden):
		return http.StatusForbidden, "refused"
	case errors.Is(err, errTooManyTransfers):
		return http.StatusTooManyRequests, "refused"
	case errors.Is(err, errBadRequest):
		return http.StatusBadRequest, "refused"
	case errors.Is(err, encoder.ErrOversized):
		return http.StatusRequestEntityTooLarge, "oversized"
	case errors.Is(err, replica.ErrInvalid):
		return http.StatusUnprocessableEntity, "invalid"
	case errors.Is(err, replica.ErrTruncated):
		return http.StatusBadRequest, "interrupted"
	}
	return http.StatusServiceUnavailable, "unavailable"
}

// runTransfer authorizes a request by its capability, and calls transfer under a time limit.
func (d *Dispatcher) runTransfer(ctx context.Context, capability string, transfer func(context.Context, *workerproto.Grant) error) error {
	grant, err := d.signer.Verify(capability)
	if err != nil {
		return err
	}
	if view, _ := d.options.Membership.GetView(); !view.HasQuorum {
		return cluster.ErrNoQuorum
	}
	if !d.options.Pools.IsPoolEnabled(grant.Holder.Pool) {
		return fmt.Errorf("%w: pool %q is disabled", errForbidden, grant.Holder.Pool)
	}
	key := transferKey{bundle: grant.Bundle, instance: grant.Holder.Instance}
	if err := d.beginTransfer(key, grant.Holder); err != nil {
		return err
	}
	defer d.endTransfer(key)
	ctx, cancel := context.WithTimeout(ctx, workerproto.TransferTimeout)
	defer cancel()
	return transfer(ctx, grant)
}

// findOpenJobs returns those of the grant's jobs that the owner still needs, or an error if there is none.
// With job.ErrClosed or no error, refusals has an element for each of the grant's outputs, which is nil if it is open.
func (d *Dispatcher) findOpenJobs(ctx context.Context, grant *workerproto.Grant) (open job.RenditionSet, refusals []error, err error) {
	for rendition := range grant.Bundle.Renditions.All() {
		id := grant.Bundle.GetJob(rendition)
		err = d.owner.CheckJob(ctx, id)
		switch refusals = append(refusals, err); {
		case err == nil:
			open |= job.NewRenditionSet(rendition)
		case errors.Is(err, job.ErrClosed):
			d.CloseJob(id) // If another server owns the job, nothing else tells the scheduler not to retry it.
		default:
			return 0, nil, err
		}
	}
	if open == 0 {
		return 0, refusals, err
	}
	return open, refusals, nil
}

func (d *Dispatcher) beginTransfer(key transferKey, holder workerproto.Identity) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if err := d.quarantine.checkWorker(holder); err != nil {
		return fmt.Errorf("%w: %w", errForbidden, err)
	}
	if d.transferCounts[key] >= maxTransfersPerCapability {
		return errTooManyTransfers
	}
	d.transferCounts[key]++
	return nil
}

func (d *Dispatcher) endTransfer(key transferKey) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.transferCounts[key]--; d.transferCounts[key] == 0 {
		delete(d.transferCounts, key)
	}
}

// serveInput sends one input of a check, of a trial, or of a bundle that is still open. Of the source, it sends what the slice needs.
func (d *Dispatcher) serveInput(w http.ResponseWriter, r *http.Request) {
	err := d.runTransfer(r.Context(), httpapi.GetBearerToken(r), func(ctx context.Context, grant *workerproto.Grant) error {
		inputs := grant.ListInputs()
		index, err := strconv.Atoi(r.PathValue("index"))
		if err != nil || index < 0 || index >= len(inputs) {
			return fmt.Errorf("%w: input index is %.20q, expected 0 to %d", errBadRequest, r.PathValue("index"), len(inputs)-1)
		}
		if !grant.IsCheck() && !grant.IsTrial() && !d.hasSegment(grant.Bundle.SegmentID) {
			if _, _, err := d.findOpenJobs(ctx, grant); err != nil {
				return err
			}
		}
		input, err := d.options.Objects.ReadInput(ctx, inputs[index])
		if err != nil {
			return err
		}
		defer input.Release()
		data, checksum := input.Bytes(), inputs[index].Checksum
		if index == len(grant.Preroll) && !grant.Bundle.Slice.IsWhole() {
			data = d.options.Results.SelectInput(grant.Info, data, grant.Bundle.Slice)
			checksum = object.ComputeChecksum(data)
		}
		header := w.Header()
		header.Set(workerproto.ChecksumHeader, strconv.FormatUint(checksum, 16))
		header.Set("Content-Type", "application/octet-stream")
		header.Set("Cache-Control", "no-store")
		// Either call fails only if the connection is broken; the worker then retries.
		_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(workerproto.TransferTimeout))
		_ = socket.WriteBody(w, r, data)
		return nil
	})
	if err != nil {
		status, _ := classifyError(err)
		httpapi.WriteError(w, status, err)
	}
}
