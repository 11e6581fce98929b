package worker

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strconv"
	"time"

	"github.com/pocket-arena/sparecast/internal/media"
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
)

// route is where transfers go: the server of the current session. The control stream thereby
// detects a silent server for the transfers too, without mistaking a slow link for one.
type route struct {
	endpoint
	// ctx is cancelled if the session fails. After a move, transfers in progress complete.
	ctx     context.Context
	abandon context.CancelCauseFunc
	// ended is closed when the session ends for any reason.
	ended chan struct{}
}

func (w *Worker) setRoute(current *route) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if current != nil {
		current.ended = make(chan struct{})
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

// retryTransfer runs transfer on the current route until it succeeds or a server answers with 4xx.
func (w *Worker) retryTransfer(ctx context.Context, transfer func(context.Context, *route) error) error {
	for tryCount, backoff := 1, minTransferBackoff; ; tryCount, backoff = tryCount+1, min(2*backoff, maxTransferBackoff) {
		current, err := w.waitForRoute(ctx)
		if err != nil {
			return err
		}
		requestCtx, cancel := context.WithTimeout(ctx, workerproto.TransferTimeout)
		stop := context.AfterFunc(current.ctx, cancel)
		err = transfer(requestCtx, current)
		stop()
		cancel()
		if err == nil || httpapi.GetErrorStatus(err)/100 == 4 || tryCount == maxTransferTries {
			return err
		}
		sleepUpTo(ctx, backoff)
	}
}

func (w *Worker) fetchInput(ctx context.Context, a *attempt, index, maxSize int) (data []byte, err error) {
	err = w.retryTransfer(ctx, func(ctx context.Context, server *route) error {
		request, err := http.NewRequestWithContext(ctx, http.MethodGet, server.url+workerproto.InputPath+strconv.Itoa(index), nil)
		if err != nil {
			return err
		}
		request.Header = newRequestHeader(server.endpoint, a.capability)
		return w.doRequest(request, func(response *http.Response) error {
			if response.ContentLength < 0 || response.ContentLength > int64(maxSize) {
				return fmt.Errorf("input has Content-Length %d, expected 0 to %d", response.ContentLength, maxSize)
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
	err = w.retryTransfer(ctx, func(ctx context.Context, server *route) error {
		body := net.Buffers(slices.Clone(results))
		request, err := http.NewRequestWithContext(ctx, http.MethodPut, server.url+workerproto.ResultPath, &body)
		if err != nil {
			return err
		}
		request.Header, request.ContentLength = newRequestHeader(server.endpoint, a.capability), int64(size)
		manifest.SetHeaders(request.Header)
		if isRepeated { // Most of these jobs are complete, and the cluster has just lost a link.
			request.Header.Set("Expect", "100-continue")
		}
		upload := Upload{Server: server.name, Start: time.Now()}
		var receipt workerproto.Receipt
		err = w.doRequest(request, func(response *http.Response) error { return json.NewDecoder(response.Body).Decode(&receipt) })
		upload.End, upload.Status = time.Now(), httpapi.GetErrorStatus(err)
		if !a.grant.IsTrial() {
			w.observeUpload(upload, a.grant.Bundle, manifest.Results, receipt.Outcomes)
		}
		if slices.ContainsFunc(receipt.Outcomes, func(o workerproto.Outcome) bool { return o.Status == http.StatusAccepted }) {
			holder = server
		}
		return err
	})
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
