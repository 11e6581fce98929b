package worker

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"time"

	"github.com/pocket-arena/sparecast/internal/protocols/httpapi"
	"github.com/pocket-arena/sparecast/internal/protocols/workerproto"
	"github.com/pocket-arena/sparecast/internal/storage/object"
)

const (
	// transferTimeout bounds one request; no job's deadline is further away.
	transferTimeout    = 8 * time.Second
	maxTransferTries   = 8
	minTransferBackoff = 100 * time.Millisecond
	maxTransferBackoff = time.Second
)

// route is where transfers go: the server of the current session. The control stream thereby
// detects a silent server for the transfers too, without mistaking a slow link for one.
type route struct {
	endpoint
	// ctx is cancelled if the session fails. After a move, transfers in progress complete.
	ctx     context.Context
	abandon context.CancelCauseFunc
}

func (w *Worker) setRoute(current *route) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.route = current; current != nil {
		close(w.routeReady)
	} else {
		w.routeReady = make(chan struct{})
	}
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
func (w *Worker) retryTransfer(ctx context.Context, transfer func(context.Context, endpoint) error) error {
	for tryCount, backoff := 1, minTransferBackoff; ; tryCount, backoff = tryCount+1, min(2*backoff, maxTransferBackoff) {
		current, err := w.waitForRoute(ctx)
		if err != nil {
			return err
		}
		requestCtx, cancel := context.WithTimeout(ctx, transferTimeout)
		stop := context.AfterFunc(current.ctx, cancel)
		err = transfer(requestCtx, current.endpoint)
		stop()
		cancel()
		if err == nil || httpapi.GetErrorStatus(err)/100 == 4 || tryCount == maxTransferTries {
			return err
		}
		sleepUpTo(ctx, backoff)
	}
}

func (w *Worker) fetchInput(ctx context.Context, a *attempt, index int, ref object.Ref) ([]byte, error) {
	data := make([]byte, ref.Size)
	return data, w.retryTransfer(ctx, func(ctx context.Context, server endpoint) error {
		request, err := http.NewRequestWithContext(ctx, http.MethodGet, server.url+workerproto.InputPath+strconv.Itoa(index), nil)
		if err != nil {
			return err
		}
		request.Header = newRequestHeader(server, a.capability)
		if err := w.doRequest(request, http.StatusOK, data); err != nil {
			return err
		}
		if checksum := object.ComputeChecksum(data); checksum != ref.Checksum {
			return fmt.Errorf("input has checksum %016x, expected %016x", checksum, ref.Checksum)
		}
		return nil
	})
}

func (w *Worker) uploadResult(ctx context.Context, a *attempt, result []byte) error {
	checksum := object.ComputeChecksum(result)
	return w.retryTransfer(ctx, func(ctx context.Context, server endpoint) error {
		request, err := http.NewRequestWithContext(ctx, http.MethodPut, server.url+workerproto.ResultPath, bytes.NewReader(result))
		if err != nil {
			return err
		}
		request.Header = newRequestHeader(server, a.capability)
		request.Header.Set(workerproto.ChecksumHeader, strconv.FormatUint(checksum, 16))
		start := time.Now()
		err = w.doRequest(request, http.StatusCreated, nil)
		if w.options.OnUpload != nil {
			status := http.StatusCreated
			if err != nil {
				status = httpapi.GetErrorStatus(err)
			}
			w.options.OnUpload(Upload{
				Description: a.grant.Describe(), Job: a.grant.Job, Server: server.name,
				Checksum: checksum, Size: len(result), Status: status, Start: start, End: time.Now(),
			})
		}
		return err
	})
}

// doRequest sends request and fills responseBody from a response with the expected status.
func (w *Worker) doRequest(request *http.Request, expectedStatus int, responseBody []byte) error {
	response, err := w.dataClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != expectedStatus {
		return httpapi.ReadError(response)
	}
	_, err = io.ReadFull(response.Body, responseBody)
	return err
}

func newRequestHeader(server endpoint, bearerToken string) http.Header {
	header := http.Header{"Authorization": {"Bearer " + bearerToken}}
	if server.name != "" {
		header.Set(workerproto.ServerHeader, server.name)
	}
	return header
}
