package admin

import (
	"fmt"
	"net/http"
	"strconv"
	"strings"

	"github.com/pocket-arena/sparecast/internal/cluster/registry"
)

const (
	// requestIDHeader holds registry.Precondition.RequestID. net/http would repeat a request with Idempotency-Key unnoticed.
	requestIDHeader    = "Sparecast-Request-Id"
	maxRequestIDLength = 64
)

// versionedBody is the result of a route whose response has an ETag.
type versionedBody struct {
	version registry.Version
	body    any
}

func formatETag(version registry.Version) string { return fmt.Sprintf(`"%d"`, version) }

// SetETag serves version as the response's entity tag.
func SetETag(w http.ResponseWriter, version registry.Version) {
	w.Header().Set("ETag", formatETag(version))
}

// ParsePrecondition reads the conditional headers of a write. An entity tag that this API never serves matches no version.
func ParsePrecondition(r *http.Request) (precondition registry.Precondition, err error) {
	if precondition.RequestID = r.Header.Get(requestIDHeader); len(precondition.RequestID) > maxRequestIDLength {
		return precondition, fmt.Errorf("%w: %s has %d bytes, expected at most %d", registry.ErrInvalidArgument, requestIDHeader, len(precondition.RequestID), maxRequestIDLength)
	}
	for _, value := range r.Header.Values("If-None-Match") {
		if precondition.RequiresAbsence = true; value != "*" {
			return precondition, fmt.Errorf("%w: If-None-Match is %.80q, expected *", registry.ErrInvalidArgument, value)
		}
	}
	values := r.Header.Values("If-Match")
	if list := strings.Join(values, ","); list == "*" {
		precondition.RequiresPresence = true
	} else if len(values) > 0 {
		precondition.Versions = []registry.Version{}
		for tag := range strings.SplitSeq(list, ",") {
			tag = strings.TrimSpace(tag)
			if number, err := strconv.ParseInt(strings.Trim(tag, `"`), 10, 64); err == nil && tag == formatETag(registry.Version(number)) {
				precondition.Versions = append(precondition.Versions, registry.Version(number))
			}
		}
	}
	return precondition, nil
}
