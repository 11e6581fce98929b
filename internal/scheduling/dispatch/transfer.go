package dispatch

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"time"

	"github.com/pocket-arena/sparecast/internal/cluster"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
	"github.com/pocket-arena/sparecast/internal/platform/socket"
	"github.com/pocket-arena/sparecast/internal/protocols/httpapi"
	"github.com/pocket-arena/sparecast/internal/protocols/workerproto"
	"github.com/pocket-arena/sparecast/internal/scheduling/job"
	"github.com/pocket-arena/sparecast/internal/storage/replica"
)

const (
	// transferTimeout bounds one request; no job's deadline is further away.
	transferTimeout = 8 * time.Second
	// maxTransfersPerCapability leaves room for retries beside requests whose connection is dead.
	maxTransfersPerCapability = 4
)

var (
	errForbidden        = errors.New("access is denied")
	errTooManyTransfers = fmt.Errorf("the job already has %d transfers in progress", maxTransfersPerCapability)
	errBadRequest       = errors.New("invalid request")
)

type transferKey struct {
	job      job.ID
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
	case errors.Is(err, replica.ErrInvalid):
		return http.StatusUnprocessableEntity, "invalid"
	case errors.Is(err, replica.ErrTruncated):
		return http.StatusBadRequest, "interrupted"
	}
	return http.StatusServiceUnavailable, "unavailable"
}

// runTransfer authorizes a request by its capability, and calls transfer under a time limit.
// isLocal tells transfer that the job is open in a shard of this server.
func (d *Dispatcher) runTransfer(r *http.Request, transfer func(ctx context.Context, grant *workerproto.Grant, isLocal bool) error) error {
	grant, err := d.signer.Verify(httpapi.GetBearerToken(r))
	if err != nil {
		return err
	}
	if view, _ := d.options.Membership.GetView(); !view.HasQuorum {
		return cluster.ErrNoQuorum
	}
	if !d.options.Pools.IsPoolEnabled(grant.Holder.Pool) {
		return fmt.Errorf("%w: pool %q is disabled", errForbidden, grant.Holder.Pool)
	}
	key := transferKey{job: grant.Job, instance: grant.Holder.Instance}
	isLocal, err := d.beginTransfer(key, grant.Holder)
	if err != nil {
		return err
	}
	defer d.endTransfer(key)
	ctx, cancel := context.WithTimeout(r.Context(), transferTimeout)
	defer cancel()
	if grant.Job.Rendition > 0 && d.options.IsOverloaded != nil && d.options.IsOverloaded() {
		// The cut line affects only new segments, and each transfer takes its share of the link from the sources.
		err = fmt.Errorf("%w: server is overloaded", job.ErrClosed)
	} else {
		err = transfer(ctx, grant, isLocal)
	}
	if errors.Is(err, job.ErrClosed) {
		// If another server owns the job, nothing else tells the scheduler not to retry it.
		d.CloseJob(grant.Job)
	}
	return err
}

func (d *Dispatcher) beginTransfer(key transferKey, holder workerproto.Identity) (isLocal bool, err error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if err := d.quarantine.checkWorker(holder); err != nil {
		return false, fmt.Errorf("%w: %w", errForbidden, err)
	}
	if d.transferCounts[key] >= maxTransfersPerCapability {
		return false, errTooManyTransfers
	}
	d.transferCounts[key]++
	_, isLocal = d.openJobs[key.job]
	return isLocal, nil
}

func (d *Dispatcher) endTransfer(key transferKey) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.transferCounts[key]--; d.transferCounts[key] == 0 {
		delete(d.transferCounts, key)
	}
}

// serveInput sends one input of a job that is still open.
func (d *Dispatcher) serveInput(w http.ResponseWriter, r *http.Request) {
	err := d.runTransfer(r, func(ctx context.Context, grant *workerproto.Grant, isLocal bool) error {
		inputs := grant.ListInputs()
		index, err := strconv.Atoi(r.PathValue("index"))
		if err != nil || index < 0 || index >= len(inputs) {
			return fmt.Errorf("%w: input index is %.20q, expected 0 to %d", errBadRequest, r.PathValue("index"), len(inputs)-1)
		}
		if !isLocal {
			if err := d.owner.CheckJob(ctx, grant.Job); err != nil {
				return err
			}
		}
		input, err := d.options.Objects.Read(ctx, inputs[index])
		if err != nil {
			return err
		}
		defer input.Release()
		header := w.Header()
		header.Set("Content-Type", "application/octet-stream")
		header.Set("Cache-Control", "no-store")
		// Either call fails only if the connection is broken; the worker then retries.
		_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(transferTimeout))
		_ = socket.WriteBody(w, r, input.Bytes())
		return nil
	})
	if err != nil {
		status, _ := classifyError(err)
		httpapi.WriteError(w, status, err)
	}
}

// serveResult answers 201 once a result is listed.
func (d *Dispatcher) serveResult(w http.ResponseWriter, r *http.Request) {
	_ = http.NewResponseController(w).SetReadDeadline(time.Now().Add(transferTimeout)) // Fails only if the connection is broken.
	err := d.runTransfer(r, func(ctx context.Context, grant *workerproto.Grant, _ bool) error {
		err := d.receiveResult(ctx, r, grant)
		if errors.Is(err, replica.ErrInvalid) {
			d.mutex.Lock()
			defer d.mutex.Unlock()
			d.quarantineWorker(grant.Holder, err)
		}
		return err
	})
	if err != nil {
		status, outcome := classifyError(err)
		d.metrics.results.WithLabelValues(outcome).Inc()
		httpapi.WriteError(w, status, err)
		return
	}
	d.metrics.acceptedResults.Inc()
	w.WriteHeader(http.StatusCreated)
}

// receiveResult keeps the order that makes late results harmless: the owner confirms that the job is
// open, the bytes are validated and stored under a new key, and only the owner's commit lists them.
func (d *Dispatcher) receiveResult(ctx context.Context, r *http.Request, grant *workerproto.Grant) error {
	declared, err := strconv.ParseUint(r.Header.Get(workerproto.ChecksumHeader), 16, 64)
	if err != nil || r.ContentLength < 0 {
		return fmt.Errorf("%w: headers Content-Length and %s (hexadecimal) are required", errBadRequest, workerproto.ChecksumHeader)
	}
	if r.ContentLength == 0 || r.ContentLength > media.MaxSegmentSize {
		return fmt.Errorf("%w: result has %d bytes, expected 1 to %d", replica.ErrInvalid, r.ContentLength, media.MaxSegmentSize)
	}
	if err := d.owner.CheckJob(ctx, grant.Job); err != nil {
		// With the body unread, the connection would be reset and the worker might miss the refusal.
		_, _ = io.Copy(io.Discard, r.Body)
		return err
	}
	body := socket.NewBodyReader(r)
	defer body.Close()
	ref, err := d.options.Objects.Write(ctx, replica.WriteRequest{
		Channel:   grant.Job.Channel,
		Rendition: grant.Job.Rendition,
		Body:      body,
		Size:      int(r.ContentLength),
		Validate: func(data []byte, checksum uint64) error {
			if checksum != declared {
				return fmt.Errorf("result has checksum %016x, but header %s declares %016x", checksum, workerproto.ChecksumHeader, declared)
			}
			return d.options.Validate(grant.Describe(), data)
		},
	})
	if err != nil {
		return err
	}
	d.beginDelivery(grant)
	err = d.owner.AcceptResult(ctx, job.Result{ID: grant.Job, Object: ref, Pool: grant.Holder.Pool, Worker: grant.Holder.Name})
	d.endDelivery(grant, err == nil)
	return err
}

// beginDelivery names the worker that CloseJob credits. The first of several stays, as at the owner.
func (d *Dispatcher) beginDelivery(grant *workerproto.Grant) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if s := d.sessionsByIdentity[grant.Holder]; s != nil {
		d.scheduler.RecordDelivery(monotonic.Now(), s.id, grant.Job)
		if deliveringWorker, isOpen := d.openJobs[grant.Job]; isOpen && deliveringWorker == 0 {
			d.openJobs[grant.Job] = s.id
		}
	}
}

// endDelivery credits the worker for a job that CloseJob has not closed, such as another server's.
func (d *Dispatcher) endDelivery(grant *workerproto.Grant, isAccepted bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	s := d.sessionsByIdentity[grant.Holder]
	if s == nil {
		return
	}
	if d.openJobs[grant.Job] == s.id {
		d.openJobs[grant.Job] = 0
	}
	if isAccepted {
		d.scheduler.AcceptResult(monotonic.Now(), s.id, grant.Job)
	}
}
