package worker

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
	"github.com/pocket-arena/sparecast/internal/protocols/httpapi"
	"github.com/pocket-arena/sparecast/internal/protocols/workerproto"
	"github.com/pocket-arena/sparecast/internal/scheduling/job"
	"github.com/pocket-arena/sparecast/internal/storage/object"
)

const (
	maxTransferTries   = 8
	minTransferBackoff = timing.Poll
	maxTransferBackoff = timing.Failure
	// maxDrainedInputSize costs a server less to send than the TLS handshake that follows an interrupted response.
	maxDrainedInputSize = 256 << 10
)

// direction separates the fetches from the uploads, because a fault of the network may affect only one.
type direction int

const (
	directionFetch direction = iota
	directionUpload
	directionCount
)

// route is the server of the current session, to which transfers go unless their path has a detour. The
// control stream thereby detects a silent server for the transfers too.
type route struct {
	endpoint
	otherServers []endpoint
	paths        [directionCount]*path
	// ctx is cancelled if the session fails. After a move, transfers in progress complete.
	ctx     context.Context
	abandon context.CancelCauseFunc
	// ended is closed when the session ends for any reason.
	ended chan struct{}
	// heardAt is the monotonic time of the server's latest message, and requestReply asks for another.
	heardAt      atomic.Int64
	requestReply func()
	// forbidsHedges is workerproto.Update.ForbidsHedges of that message.
	forbidsHedges atomic.Bool
	// probeServer fails unless another server answers about as fast as this one did at the join.
	probeServer func(context.Context, endpoint) error
}

// waitForMessage reports whether the server has sent a message after since that allows hedges, before ctx ends. If it has failed or is
// starved, its workers must not add connections to the others: the end of the session moves their transfers.
func (r *route) waitForMessage(ctx context.Context, since time.Duration) bool {
	for isRequested := false; time.Duration(r.heardAt.Load()) < since || r.forbidsHedges.Load(); isRequested = true {
		if !isRequested {
			r.requestReply()
		}
		if !monotonic.Sleep(ctx, timing.Tick/2) {
			return false
		}
	}
	return true
}

func (w *Worker) setRoute(current *route) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if current != nil {
		current.ended, current.paths = make(chan struct{}), [directionCount]*path{newPath(current), newPath(current)}
		close(w.routeReady)
	} else {
		close(w.route.ended)
		w.routeReady = make(chan struct{})
	}
	w.route = current
}

func (w *Worker) waitForRoute(ctx context.Context) (*route, error) {
	for ctx.Err() == nil {
		w.mutex.Lock()
		current, ready := w.route, w.routeReady
		w.mutex.Unlock()
		if current != nil {
			return current, nil
		}
		select {
		case <-ready:
		case <-ctx.Done():
		}
	}
	return nil, ctx.Err()
}

// retryTransfer runs transfer on the current route until it succeeds or a server answers with 4xx. It returns that route.
func retryTransfer[Result any](ctx context.Context, w *Worker, direction direction,
	transfer func(ctx context.Context, server, session endpoint) (Result, error),
) (result Result, current *route, err error) {
	for tryCount, backoff := 1, minTransferBackoff; ; tryCount, backoff = tryCount+1, min(2*backoff, maxTransferBackoff) {
		if current, err = w.waitForRoute(ctx); err != nil {
			return result, nil, err
		}
		requestCtx, cancel := context.WithTimeout(ctx, workerproto.TransferTimeout)
		result, err = runHedged(requestCtx, current.paths[direction], func(ctx context.Context, server endpoint) (Result, error) {
			return transfer(ctx, server, current.endpoint)
		})
		cancel()
		if err == nil || isFinalAnswer(err) || tryCount == maxTransferTries {
			return result, current, err
		}
		sleepUpTo(ctx, backoff)
	}
}

func isFinalAnswer(err error) bool { return httpapi.GetErrorStatus(err)/100 == 4 }

// probeServer fails if a request without a body takes longer than limit. The queue of a full link on the
// worker's side shows in that time, and the bytes of a hedge would only lengthen it.
func (w *Worker) probeServer(ctx context.Context, server endpoint, limit time.Duration) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodHead, server.url+"/healthz", nil)
	if err != nil {
		return err
	}
	request.Header.Set(workerproto.ServerHeader, server.name)
	start := time.Now()
	response, err := w.dataClient.Do(request)
	if err != nil {
		return err
	}
	_ = response.Body.Close() // Any status shows the latency.
	if elapsed := time.Since(start); elapsed > limit {
		return fmt.Errorf("server %s has answered after %v, expected at most %v", server.name, elapsed, limit)
	}
	return nil
}

// protectConnection keeps the end of an attempt from interrupting a request with the returned context, from when that has a
// connection until endProtection. HTTP/1.1 would close the connection, so each job that a late server cancels would cost it a handshake.
func (w *Worker) protectConnection(ctx context.Context, a *attempt) (_ context.Context, endProtection func()) {
	count := 0 // The transport repeats a request whose connection was stale. It calls GotConn on the request's goroutine.
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		count, a.awaitedResponseCount = count+1, a.awaitedResponseCount+1
	}})
	return ctx, func() {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		if count, a.awaitedResponseCount = 0, a.awaitedResponseCount-count; a.awaitedResponseCount == 0 && a.state.IsFinal() {
			a.cancel()
		}
	}
}

func (w *Worker) fetchInput(ctx context.Context, a *attempt, index, maxSize int) (data []byte, err error) {
	data, _, err = retryTransfer(ctx, w, directionFetch, func(ctx context.Context, server, _ endpoint) (data []byte, err error) {
		ctx, endProtection := w.protectConnection(ctx, a)
		defer endProtection()
		request, err := http.NewRequestWithContext(ctx, http.MethodGet, server.url+workerproto.InputPath+strconv.Itoa(index), nil)
		if err != nil {
			return nil, err
		}
		request.Header = newRequestHeader(server, a.capability)
		err = w.doRequest(request, func(response *http.Response) error {
			if response.ContentLength < 0 || response.ContentLength > int64(maxSize) {
				return fmt.Errorf("input has Content-Length %d, expected 0 to %d", response.ContentLength, maxSize)
			}
			if response.ContentLength > maxDrainedInputSize {
				endProtection()
			}
			data = make([]byte, response.ContentLength)
			if _, err := io.ReadFull(response.Body, data); err != nil {
				return err
			}
			checksum, expected := strconv.FormatUint(object.ComputeChecksum(data), 16), response.Header.Get(workerproto.ChecksumHeader)
			if checksum != expected {
				return fmt.Errorf("input has checksum %s, expected %.20q", checksum, expected)
			}
			return nil
		})
		return data, err
	})
	return data, err
}

// uploadResults sends all results of a bundle in one request. If a server keeps a slice in
// memory for its job's other slices, it returns the route to that server.
func (w *Worker) uploadResults(ctx context.Context, a *attempt, results [][]byte, isRepeated bool) (holder *route, err error) {
	manifest, size := workerproto.Manifest{EncodeTime: a.encodeTime}, 0
	for _, result := range results {
		manifest.Results = append(manifest.Results, workerproto.Digest{Size: len(result), Checksum: object.ComputeChecksum(result)})
		size += len(result)
	}
	receipt, current, err := retryTransfer(ctx, w, directionUpload, func(ctx context.Context, server, session endpoint) (receipt workerproto.Receipt, err error) {
		body := net.Buffers(slices.Clone(results))
		request, err := http.NewRequestWithContext(ctx, http.MethodPut, server.url+workerproto.ResultPath, &body)
		if err != nil {
			return receipt, err
		}
		request.Header, request.ContentLength = newRequestHeader(server, a.capability), int64(size)
		if server != session {
			request.Header.Set(workerproto.SessionServerHeader, session.name)
		}
		manifest.SetHeaders(request.Header)
		if isRepeated && size > maxDrainedInputSize { // Most of these jobs are complete, but a refusal closes the connection.
			request.Header.Set("Expect", "100-continue")
		}
		upload := Upload{Server: server.name, Start: time.Now()}
		err = w.doRequest(request, func(response *http.Response) error { return json.NewDecoder(response.Body).Decode(&receipt) })
		upload.End, upload.Status = time.Now(), httpapi.GetErrorStatus(err)
		if !a.grant.IsTrial() {
			w.observeUpload(upload, a.grant.Bundle, manifest.Results, receipt.Outcomes)
		}
		return receipt, err
	})
	if slices.ContainsFunc(receipt.Outcomes, func(o workerproto.Outcome) bool { return o.Status == http.StatusAccepted }) {
		holder = current
	}
	return holder, err
}

// guardSlices uploads a bundle's results again if the session through which they went ends before
// their jobs' deadline. The server may have been lost with them, and encoding them again would take too long.
func (w *Worker) guardSlices(ctx context.Context, a *attempt, results [][]byte, holder *route) {
	ctx, cancel := context.WithTimeout(ctx, media.TargetDuration)
	defer cancel()
	for holder != nil {
		select {
		case <-holder.ended:
			holder, _ = w.uploadResults(ctx, a, results, true) // The scheduler retries a slice that does not arrive.
		case <-ctx.Done():
			return
		}
	}
}

func (w *Worker) observeUpload(upload Upload, bundle job.Bundle, digests []workerproto.Digest, outcomes []workerproto.Outcome) {
	if w.options.OnUpload == nil {
		return
	}
	for index, rendition := range slices.Collect(bundle.Renditions.All()) {
		upload.Job, upload.Checksum = bundle.GetJob(rendition), digests[index].Checksum
		if !bundle.Slice.IsWhole() {
			upload.Checksum = 0 // Only the server knows that of the joined result.
		}
		if len(outcomes) == len(digests) {
			upload.Status, upload.Checksum = outcomes[index].Status, cmp.Or(upload.Checksum, outcomes[index].Checksum)
			if outcomes[index].IsRepeat {
				upload.Status = http.StatusOK
			}
		}
		w.options.OnUpload(upload)
	}
}

// doRequest sends request, and passes a response 200 to readResponse.
func (w *Worker) doRequest(request *http.Request, readResponse func(*http.Response) error) error {
	response, err := w.dataClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return httpapi.ReadError(response)
	}
	return readResponse(response)
}

func newRequestHeader(server endpoint, bearerToken string) http.Header {
	header := http.Header{"Authorization": {"Bearer " + bearerToken}}
	if server.name != "" {
		header.Set(workerproto.ServerHeader, server.name)
	}
	return header
}
