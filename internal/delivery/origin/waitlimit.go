package origin

// A proxy cannot tell a paused origin from one that waits for a playlist. With waitLimitHeader, a running origin
// always answers within the proxy's timeout, so each timeout is a fault (journal/edge-timeouts.md).

import (
	"context"
	"errors"
	"net/http"
	"strconv"
	"time"
)

// Each header has the milliseconds after which a request that still waits is answered. nginx repeats a request after 425, and
// HAProxy after 503, so a request that passes both is repeated only by the one whose limit it has reached.
const (
	waitLimitHeader  = "Sparecast-Wait-Limit"
	retryLimitHeader = "Sparecast-Retry-Limit"
)

// waitLimitError is the status with which a request has reached its limit.
type waitLimitError int

func (waitLimitError) Error() string {
	return "the request has reached the limit that its proxy has set"
}

// parseWaitLimit returns 0 for a header that is not a number from 1 to 65535.
func parseWaitLimit(values []string) time.Duration {
	if len(values) == 0 {
		return 0
	}
	milliseconds, err := strconv.ParseUint(values[0], 10, 16)
	if err != nil {
		return 0
	}
	return time.Duration(milliseconds) * time.Millisecond
}

// applyWaitLimit applies the lower of the two headers. The caller calls release after its response.
func applyWaitLimit(r *http.Request) (_ *http.Request, release func()) {
	limit, status := parseWaitLimit(r.Header[waitLimitHeader]), http.StatusTooEarly
	if retryLimit := parseWaitLimit(r.Header[retryLimitHeader]); retryLimit > 0 && (limit == 0 || retryLimit < limit) {
		limit, status = retryLimit, http.StatusServiceUnavailable
	}
	if limit == 0 {
		return r, func() {}
	}
	// To the owner this is a client that has left. A deadline would look like its own lateness.
	ctx, cancel := context.WithCancelCause(r.Context())
	timer := time.AfterFunc(limit, func() { cancel(waitLimitError(status)) })
	return r.WithContext(ctx), func() {
		timer.Stop()
		cancel(nil)
	}
}

// answerWaitLimit reports whether r has reached its limit, and then responds. A proxy keeps the connection only after an empty body.
func answerWaitLimit(w http.ResponseWriter, r *http.Request) bool {
	status, hasReachedLimit := errors.AsType[waitLimitError](context.Cause(r.Context()))
	if hasReachedLimit {
		w.Header().Set("Cache-Control", "no-store")
		w.WriteHeader(int(status))
	}
	return hasReachedLimit
}
