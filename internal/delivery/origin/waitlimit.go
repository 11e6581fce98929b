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

// waitLimitHeader has the milliseconds after which a request that still waits gets 425.
const waitLimitHeader = "Sparecast-Wait-Limit"

var errWaitLimit = errors.New("the request has waited for its " + waitLimitHeader)

// applyWaitLimit ignores a header that is not a number from 1 to 65535. The caller calls release after its response.
func applyWaitLimit(r *http.Request) (_ *http.Request, release func()) {
	values := r.Header[waitLimitHeader]
	if len(values) == 0 {
		return r, func() {}
	}
	milliseconds, err := strconv.ParseUint(values[0], 10, 16)
	if err != nil || milliseconds == 0 {
		return r, func() {}
	}
	// To the owner this is a client that has left. A deadline would look like its own lateness.
	ctx, cancel := context.WithCancelCause(r.Context())
	timer := time.AfterFunc(time.Duration(milliseconds)*time.Millisecond, func() { cancel(errWaitLimit) })
	return r.WithContext(ctx), func() {
		timer.Stop()
		cancel(nil)
	}
}

// answerWaitLimit reports whether r has reached its limit, and then responds. nginx keeps the connection only after an empty body.
func answerWaitLimit(w http.ResponseWriter, r *http.Request) bool {
	if !errors.Is(context.Cause(r.Context()), errWaitLimit) {
		return false
	}
	w.Header().Set("Cache-Control", "no-store")
	w.WriteHeader(http.StatusTooEarly)
	return true
}
