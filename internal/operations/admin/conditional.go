package admin

import (
	"context"
	"crypto/rand"
	"fmt"
	"net/http"

	"github.com/pocket-arena/sparecast/internal/protocols/httpapi"
)

// maxConflictCount is how often a write is built again after concurrent ones.
const maxConflictCount = 10

type conditionalWrite struct {
	request
	// isGuarded fails the write after a concurrent one, which it could undo.
	isGuarded bool
}

// writeConditionally reads the version at readPath, and sends the result of build on condition of that version.
// All attempts have one request ID, so the write applies at most once, and a retry after a lost response succeeds.
func writeConditionally[Response any](ctx context.Context, c *Client, readPath string, build func(exists bool) (conditionalWrite, error)) (none Response, _ error) {
	for conflictCount := 0; ; conflictCount++ {
		current, err := c.sendRequest(ctx, request{method: http.MethodGet, path: readPath})
		status := httpapi.GetErrorStatus(err)
		// Release 0.3 answers a read of a pool or drain with 405, and serves no ETag.
		if err != nil && status != http.StatusNotFound && status != http.StatusMethodNotAllowed {
			return none, err
		}
		exists := status != http.StatusNotFound
		write, err := build(exists)
		if err != nil {
			return none, err
		}
		write.header = http.Header{requestIDHeader: {rand.Text()}}
		switch {
		case current.etag != "":
			write.header.Set("If-Match", current.etag)
		case exists:
			write.header.Set("If-Match", "*")
		default:
			write.header.Set("If-None-Match", "*")
		}
		received, err := c.sendRequest(ctx, write.request)
		switch {
		case httpapi.GetErrorStatus(err) == http.StatusNotFound && write.method == http.MethodDelete && exists && received.isRetry:
			return none, nil // The response to the deletion was lost.
		case httpapi.GetErrorStatus(err) != http.StatusPreconditionFailed:
			return decodeReply[Response](received, err)
		case received.isRetry:
			return none, fmt.Errorf("an attempt without a response may have taken effect, and another request has written since: %w", err)
		case write.isGuarded || conflictCount == maxConflictCount:
			return none, fmt.Errorf("nothing was changed, because another request has written meanwhile: %w", err)
		}
	}
}
