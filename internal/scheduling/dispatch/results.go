package dispatch

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/platform/buffer"
	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
	"github.com/pocket-arena/sparecast/internal/protocols/httpapi"
	"github.com/pocket-arena/sparecast/internal/protocols/workerproto"
	"github.com/pocket-arena/sparecast/internal/scheduling/job"
	"github.com/pocket-arena/sparecast/internal/scheduling/scheduler"
	"github.com/pocket-arena/sparecast/internal/storage/replica"
)

// maxLowestRenditionDelay is how long the lowest rendition waits for the rest of its bundle, with which it shares a commit.
const maxLowestRenditionDelay = 100 * time.Millisecond

// result is one job's part of an upload.
type result struct {
	id job.ID
	// index is that in the grant's outputs and in the receipt.
	index int
	// slices are the bytes that make up the whole job, in order; nil while some are missing.
	slices        []*buffer.Buffer
	contributions []contribution
}

func (d *Dispatcher) serveResults(w http.ResponseWriter, r *http.Request) {
	d.answerResults(w, r, httpapi.GetBearerToken(r), d.routeResults)
}

// answerResults responds once the jobs that the request completes are committed.
func (d *Dispatcher) answerResults(w http.ResponseWriter, r *http.Request, capability string,
	handle func(context.Context, *upload) (workerproto.Receipt, error),
) {
	_ = http.NewResponseController(w).SetReadDeadline(time.Now().Add(workerproto.TransferTimeout)) // Fails only if the connection is broken.
	var receipt workerproto.Receipt
	err := d.runTransfer(r.Context(), capability, func(ctx context.Context, grant *workerproto.Grant) (err error) {
		u, err := parseUpload(w, r, grant)
		if err == nil {
			defer u.body.Close()
			receipt, err = handle(ctx, u)
		}
		if errors.Is(err, replica.ErrInvalid) {
			d.mutex.Lock()
			defer d.mutex.Unlock()
			d.quarantineWorker(grant.Holder, err)
		}
		return err
	})
	status, outcome := classifyError(err)
	if (err == nil || status == http.StatusGone) && r.Header.Get("Expect") == "" {
		// With the body unread, the connection would be reset and the worker might miss the answer.
		_, _ = io.CopyN(io.Discard, r.Body, media.MaxRenditionCount*media.MaxSegmentSize)
	}
	if err != nil {
		d.metrics.results.WithLabelValues(outcome).Inc()
		httpapi.WriteError(w, status, err)
		return
	}
	httpapi.WriteJSON(w, http.StatusOK, receipt)
}

// receiveResults keeps the order that makes late results harmless: the owner confirms that a job is
// open, the bytes are validated and stored under a new key, and only the owner's commit lists them.
func (d *Dispatcher) receiveResults(ctx context.Context, u *upload) (receipt workerproto.Receipt, err error) {
	grant := u.grant
	if grant.IsTrial() {
		return d.receiveTrialResult(ctx, u)
	}
	open, refusals, err := d.findOpenJobs(ctx, grant)
	if receipt, err = d.answerRefusals(ctx, u, refusals, err); err != nil || open == 0 {
		return receipt, err
	}
	// One result of a bundle may be checked. The first to be published would always be the smallest.
	u.checkedIndex = rand.N(len(grant.Outputs))
	var contents []*buffer.Buffer
	var early earlyDelivery
	defer func() { releaseAll(contents) }()
	// The spool cannot evict a lowest rendition that waits in the store's buffers, so those have their own limit.
	firstSize := int64(u.manifest.Results[0].Size)
	defer d.firstResultBytes.Add(-firstSize)
	if d.firstResultBytes.Add(firstSize) <= int64(d.options.BufferBytes/8) && open.Contains(0) && len(grant.Outputs) > 1 {
		contents, early, err = d.readLowestFirst(ctx, u, receipt.Outcomes)
	} else {
		contents, err = d.readResults(u, nil, len(grant.Outputs))
	}
	if err != nil {
		return receipt, err
	}
	err = d.deliverResults(ctx, u, open&^early.delivered, contents, receipt.Outcomes)
	if err == nil && receipt.Outcomes[0].Status != http.StatusCreated {
		err = early.err // The first delivery may be committed, and only a whole result is recognized as its repetition.
	}
	return receipt, err
}

// earlyDelivery is the outcome of the lowest rendition's delivery ahead of its bundle. After an error it is delivered again with the others.
type earlyDelivery struct {
	delivered job.RenditionSet
	err       error
}

// readLowestFirst reads all results, and delivers the lowest rendition meanwhile if the others are slow, as on a full link.
func (d *Dispatcher) readLowestFirst(ctx context.Context, u *upload, outcomes []workerproto.Outcome) (contents []*buffer.Buffer, early earlyDelivery, err error) {
	lowest, err := d.readResults(u, nil, 1)
	if err != nil {
		return lowest, early, err
	}
	deliveryErr := make(chan error, 1)
	timer := time.AfterFunc(maxLowestRenditionDelay, func() { deliveryErr <- d.deliverResults(ctx, u, job.LowestRendition, lowest, outcomes) })
	contents, err = d.readResults(u, lowest, len(u.grant.Outputs))
	if timer.Stop() {
		return contents, early, err
	}
	if early.err = <-deliveryErr; early.err == nil {
		early.delivered = job.LowestRendition
	}
	if errors.Is(err, replica.ErrTruncated) {
		err = errors.New(err.Error()) // The lowest rendition may be committed, so the response must not be a refusal.
	}
	return contents, early, err
}

// deliverResults commits those of the open jobs that contents complete, and sets the outcomes of all open jobs.
func (d *Dispatcher) deliverResults(ctx context.Context, u *upload, open job.RenditionSet, contents []*buffer.Buffer, outcomes []workerproto.Outcome) error {
	results, err := d.recordDelivery(u, open, contents)
	if err != nil {
		return err
	}
	failures := make([]error, len(contents))
	var commits sync.WaitGroup
	for _, delivered := range results {
		if delivered.slices == nil {
			outcomes[delivered.index].Status = http.StatusAccepted
			continue
		}
		commits.Go(func() {
			outcomes[delivered.index], failures[delivered.index] = d.commitResult(ctx, u, delivered)
		})
	}
	commits.Wait()
	return errors.Join(failures...)
}

// recordDelivery tells the scheduler, holds the slices of jobs that are incomplete, and returns the results of the open jobs.
func (d *Dispatcher) recordDelivery(u *upload, open job.RenditionSet, contents []*buffer.Buffer) (results []result, err error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	grant := u.grant
	if limit := d.options.BufferBytes / 2; !grant.Bundle.Slice.IsWhole() && d.held.byteCount+u.size > limit {
		return nil, fmt.Errorf("slices of incomplete jobs hold %d of at most %d bytes", d.held.byteCount, limit)
	}
	workerID := d.findWorker(grant.Holder)
	var completed []scheduler.Completion
	if len(contents) < len(grant.Outputs) {
		completed = d.scheduler.RecordLowestDelivery(monotonic.Now(), grant.Bundle)
	} else {
		completed = d.scheduler.RecordDelivery(monotonic.Now(), workerID, grant.Bundle, u.manifest.EncodeTime)
	}
	for index, rendition := range slices.Collect(grant.Bundle.Renditions.All()) {
		if !open.Contains(rendition) {
			continue
		}
		delivered := result{id: grant.Bundle.GetJob(rendition), index: index}
		own := contribution{slice: grant.Bundle.Slice}
		if index == u.checkedIndex {
			own.author = &grant.Holder
		}
		if grant.Bundle.Slice.IsWhole() { // Any server can store it, without the job's other attempts.
			delivered.slices, delivered.contributions = []*buffer.Buffer{contents[index].Retain()}, []contribution{own}
		} else {
			d.held.addSlice(delivered.id, grant.Bundle.Slice, contents[index], own.author)
			for _, completion := range completed {
				if completion.Rendition == rendition {
					delivered.slices, delivered.contributions = d.held.retainSlices(delivered.id, completion.Slices)
				}
			}
		}
		results = append(results, delivered)
	}
	return results, nil
}

// commitResult stores a complete job and offers it to the owner. It returns an error if that is worth repeating.
func (d *Dispatcher) commitResult(ctx context.Context, u *upload, complete result) (workerproto.Outcome, error) {
	grant := u.grant
	ref, err := d.storeResult(ctx, u, complete)
	if err == nil {
		err = d.owner.AcceptResult(ctx, job.Result{ID: complete.id, Object: ref, Pool: grant.Holder.Pool, Worker: grant.Holder.Name})
	}
	switch {
	case err == nil:
		d.metrics.acceptedResults.Inc()
		d.queueChecks(grant, complete, ref)
		d.CloseJob(complete.id) // The owner has done that only if it is this server.
		return workerproto.Outcome{Status: http.StatusCreated, Checksum: ref.Checksum}, nil
	case errors.Is(err, job.ErrClosed):
		d.metrics.results.WithLabelValues("closed").Inc()
		d.CloseJob(complete.id)
		return d.answerRefusal(ctx, u, complete.index, err)
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.scheduler.DiscardDelivery(monotonic.Now(), complete.id, grant.Bundle.Slice)
	// The bundle's other jobs may be committed, so no cause may turn the response into a refusal.
	return workerproto.Outcome{}, fmt.Errorf("commit job %v: %s", complete.id, err.Error())
}

func releaseAll(buffers []*buffer.Buffer) {
	for _, b := range buffers {
		b.Release()
	}
}
