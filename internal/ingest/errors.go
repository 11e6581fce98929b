package ingest

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"

	"github.com/pocket-arena/sparecast/internal/media"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/channel/timeline"
	"github.com/pocket-arena/sparecast/internal/storage/replica"
	"github.com/pocket-arena/sparecast/internal/storage/spool"
)

var (
	errDraining         = newStatusError(http.StatusServiceUnavailable, "server is draining; reconnect to another server")
	errCongested        = errors.New("server is congested too; wait for the attempt in progress")
	errIsolated         = newStatusError(http.StatusServiceUnavailable, "server has been cut off from the other servers for %v; reconnect to another server", isolationTimeout)
	errReplaced         = newStatusError(http.StatusGone, "another publisher took over the channel")
	errClosed           = newStatusError(http.StatusGone, "another publisher took over the channel, or the broadcast was ended")
	errTakeoverOutdated = newStatusError(http.StatusServiceUnavailable, "takeover was delayed, or a later publisher has started; connect again to take over")
	errStandbyEnded     = newStatusError(http.StatusConflict, "stream ended while another publisher was live, so none of it was saved; add takeover=true to replace that publisher")
)

// statusError is an error for which ingest itself chose the HTTP status.
type statusError struct {
	status int
	cause  error
}

func newStatusError(status int, format string, arguments ...any) error {
	return &statusError{status, fmt.Errorf(format, arguments...)}
}

func (e *statusError) Error() string { return e.cause.Error() }
func (e *statusError) Unwrap() error { return e.cause }

// bodyReadError is a failure of the connection that carries a segment.
type bodyReadError struct{ error }

func (e *bodyReadError) Unwrap() error { return e.error }

// bodyReader returns every error but io.EOF as a *bodyReadError.
type bodyReader struct{ io.Reader }

func (r bodyReader) Read(buffer []byte) (int, error) {
	count, err := r.Reader.Read(buffer)
	if err != nil && !errors.Is(err, io.EOF) {
		err = &bodyReadError{err}
	}
	return count, err
}

// newInputError blames err on what the publisher sent, unless err has a status already.
func newInputError(err error) error {
	if err == nil || hasType[*statusError](err) {
		return err
	}
	if hasType[*media.UnsupportedCodecError](err) || hasType[*media.NoVideoError](err) {
		return &statusError{http.StatusUnsupportedMediaType, err}
	}
	return &statusError{http.StatusBadRequest, err}
}

func hasType[E error](err error) bool {
	_, isFound := errors.AsType[E](err)
	return isFound
}

// getHTTPStatus classifies the errors of every protocol. An unknown error is 503: retry anywhere.
func getHTTPStatus(err error) int {
	if chosen, isChosen := errors.AsType[*statusError](err); isChosen {
		return chosen.status
	}
	switch {
	case errors.Is(err, channel.ErrInvalidKey):
		return http.StatusUnauthorized
	case errors.Is(err, channel.ErrNotFound):
		return http.StatusNotFound
	case errors.Is(err, channel.ErrGone), errors.Is(err, timeline.ErrBroadcastClosed), errors.Is(err, timeline.ErrIndexExpired):
		return http.StatusGone
	case hasType[*timeline.IndexConflictError](err):
		return http.StatusConflict
	case errors.Is(err, timeline.ErrPrerollExpired), errors.Is(err, timeline.ErrPartRefused):
		return http.StatusPreconditionFailed
	case errors.Is(err, timeline.ErrRateExceeded):
		return http.StatusTooManyRequests
	case errors.Is(err, replica.ErrTooLarge):
		return http.StatusRequestEntityTooLarge
	case errors.Is(err, replica.ErrTruncated) && errors.Is(err, os.ErrDeadlineExceeded), errors.Is(err, spool.ErrEvicted):
		return http.StatusRequestTimeout
	case errors.Is(err, replica.ErrTruncated), errors.Is(err, replica.ErrInvalid), errors.Is(err, timeline.ErrKeyframeOverdue):
		return http.StatusBadRequest
	}
	return http.StatusServiceUnavailable
}

// isAbandonedUpload reports whether the client closed its request before the end of the body. That is
// what a correct publisher does once another server has answered, so it says nothing about the input.
func isAbandonedUpload(err error) bool {
	return hasType[*bodyReadError](err) && !errors.Is(err, os.ErrDeadlineExceeded)
}

func isRetryable(err error) bool {
	status := getHTTPStatus(err)
	return status == http.StatusServiceUnavailable || status == http.StatusTooManyRequests
}
