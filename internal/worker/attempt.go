package worker

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"github.com/pocket-arena/sparecast/internal/encoding/encoder"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/platform/notify"
	"github.com/pocket-arena/sparecast/internal/protocols/httpapi"
	"github.com/pocket-arena/sparecast/internal/protocols/workerproto"
	"github.com/pocket-arena/sparecast/internal/scheduling/job"
)

// attempt is this worker's execution of one bundle. The worker never judges a deadline: it delivers
// what it has encoded, and a server decides whether that is too late.
type attempt struct {
	capability  string
	grant       workerproto.Grant
	cancel      context.CancelFunc
	slotGranted chan struct{}
	progress    atomic.Uint32 // 0 to workerproto.ProgressScale.

	needsThumbnail bool
	thumbnail      atomic.Pointer[[]byte] // From its encode until its upload.

	// The worker's mutex guards these fields.
	state       workerproto.State
	hasInput    bool
	encodeStart time.Time
	encodeTime  time.Duration
	isReported  bool // A heartbeat has carried the final state.
	// awaitedResponseCount is that of the fetches that postpone the call of cancel. See protectConnection.
	awaitedResponseCount int
}

func (w *Worker) startAttempt(ctx context.Context, capability, server string, thumbnails []job.Bundle) error {
	grant, err := workerproto.ParseCapability(capability)
	if err != nil {
		return err
	}
	isJob := !grant.IsCheck() && !grant.IsTrial()
	w.hasReceivedJob = w.hasReceivedJob || isJob
	if w.options.OnAssignment != nil && isJob {
		w.options.OnAssignment(Assignment{Bundle: grant.Bundle, Server: server, Time: time.Now()})
	}

	w.mutex.Lock()
	defer w.mutex.Unlock()
	if index := w.findAttempt(grant.Bundle); index >= 0 && !w.attempts[index].state.IsFinal() {
		return nil // A new owner assigned a bundle that is already running here.
	} else if index >= 0 {
		w.attempts = slices.Delete(w.attempts, index, index+1)
	}
	a := &attempt{capability: capability, grant: grant, slotGranted: make(chan struct{}), needsThumbnail: slices.Contains(thumbnails, grant.Bundle)}
	attemptCtx, cancel := context.WithCancel(ctx)
	a.cancel = cancel
	w.attempts = append(w.attempts, a)
	jobEncoder := w.encoder
	if grant.IsCheck() {
		w.attemptRoutines.Go(func() { w.runCheck(attemptCtx, a, jobEncoder) })
		return nil
	}
	w.attemptRoutines.Go(func() {
		var holder *route
		results, err := w.runEncode(attemptCtx, a, jobEncoder)
		if err == nil {
			holder, err = w.uploadResults(attemptCtx, a, results, false)
		}
		w.finishAttempt(attemptCtx, a, err)
		if err == nil {
			w.sendThumbnail(ctx, a)
		}
		w.guardSlices(ctx, a, results, holder)
	})
	return nil
}

func (w *Worker) runEncode(ctx context.Context, a *attempt, jobEncoder encoder.Encoder) ([][]byte, error) {
	results, err := w.encodeBundle(ctx, a, jobEncoder)
	if err != nil {
		return nil, err
	}
	for _, result := range results {
		if len(result) == 0 || len(result) > media.MaxSegmentSize {
			return nil, fmt.Errorf("encoder returned %d bytes, expected 1 to %d", len(result), media.MaxSegmentSize)
		}
	}
	w.mutex.Lock()
	a.encodeTime = max(time.Since(a.encodeStart), 1)
	w.setState(a, workerproto.StateUploading)
	w.mutex.Unlock()
	return results, nil
}

// prepareAttempt fetches the inputs and waits for a slot.
func (w *Worker) prepareAttempt(ctx context.Context, a *attempt) (inputs [][]byte, err error) {
	start := time.Now()
	for index, ref := range a.grant.ListInputs() {
		data, err := w.fetchInput(ctx, a, index, ref.Size)
		if err != nil {
			return nil, fmt.Errorf("fetch input %d: %w", index, err)
		}
		inputs = append(inputs, data)
	}
	if w.options.OnFetch != nil {
		w.options.OnFetch(time.Since(start))
	}

	w.mutex.Lock()
	a.hasInput = true
	w.startEncodes()
	w.mutex.Unlock()
	select {
	case <-a.slotGranted:
		return inputs, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (w *Worker) encodeBundle(ctx context.Context, a *attempt, jobEncoder encoder.Encoder) ([][]byte, error) {
	inputs, err := w.prepareAttempt(ctx, a)
	if err != nil {
		return nil, err
	}
	request := a.grant.BuildRequest()
	request.Preroll, request.Source = inputs[:len(inputs)-1], inputs[len(inputs)-1]
	request.WriteThumbnail = a.getThumbnailWriter()
	request.ReportProgress = func(fraction float64) {
		a.progress.Store(min(uint32(max(fraction, 0)*workerproto.ProgressScale), workerproto.ProgressScale))
	}
	return jobEncoder.Encode(ctx, request)
}

func (w *Worker) finishAttempt(ctx context.Context, a *attempt, err error) {
	state := workerproto.StateFinished
	if err != nil && ctx.Err() == nil && httpapi.GetErrorStatus(err) != http.StatusGone {
		w.logger.Warn("attempt failed", "bundle", a.grant.Bundle, "error", err)
		state = workerproto.StateFailed
		if errors.Is(err, encoder.ErrInput) {
			state = workerproto.StateInvalidInput
		}
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if errors.Is(err, encoder.ErrWrongPictures) && ctx.Err() == nil {
		w.encoderFailure = err
		notify.Send(w.stopDue)
	}
	w.totals.addAttempt(a, err == nil)
	w.setState(a, state)
}

// cancelAttempt stops a bundle unless it is uploading: the server refuses the result of a closed job cheaply,
// whereas an interrupted upload costs a connection.
func (w *Worker) cancelAttempt(bundle job.Bundle) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if index := w.findAttempt(bundle); index >= 0 && w.attempts[index].state < workerproto.StateUploading {
		w.setState(w.attempts[index], workerproto.StateFinished)
	}
}

// fillHeartbeat overwrites the heartbeat's description of the worker.
func (w *Worker) fillHeartbeat(heartbeat *workerproto.Heartbeat) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	heartbeat.Slots, heartbeat.Attempts = w.slots, heartbeat.Attempts[:0]
	if !w.stopDeadline.IsZero() {
		heartbeat.GracePeriod = max(time.Until(w.stopDeadline), 1)
	}
	for _, a := range w.attempts[:min(len(w.attempts), workerproto.MaxAttempts)] {
		heartbeat.Attempts = append(heartbeat.Attempts, workerproto.Attempt{
			Bundle: a.grant.Bundle, State: a.state, Progress: uint16(a.progress.Load()), EncodeTime: a.encodeTime,
		})
		a.isReported = a.state.IsFinal()
	}
}

func (w *Worker) removeReportedAttempts() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.attempts = slices.DeleteFunc(w.attempts, func(a *attempt) bool { return a.isReported })
	w.stopIfIdle()
}
