package origin

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/object"
	"github.com/pocket-arena/sparecast/internal/replica"
)

// segmentWriteTimeout is how long a slow client may hold a segment's memory.
const segmentWriteTimeout = 30 * time.Second

var (
	segmentType = []string{"video/mp2t"}
	// A URI is never reused, but a cache should not serve a banned channel for long.
	immutableRule  = []string{"public, max-age=300, immutable"}
	byteRanges     = []string{"bytes"}
	exposedHeaders = []string{"Content-Range, ETag"}
)

func (o *Origin) serveSegment(w http.ResponseWriter, r *http.Request, target channel.Channel) error {
	token, hasSuffix := strings.CutSuffix(r.PathValue("segment"), ".ts")
	ref, err := object.ParseToken(token)
	if err != nil || !hasSuffix || ref.Channel != target.ID {
		return fmt.Errorf("%w: channel %q has no segment %.80q", errNotFound, target.Name, r.PathValue("segment"))
	}
	select {
	case o.segmentReads <- struct{}{}:
		defer func() { <-o.segmentReads }()
	default:
		return fmt.Errorf("server is sending its limit of %d segments", cap(o.segmentReads))
	}
	segment, err := o.options.Objects.Read(r.Context(), ref)
	if errors.Is(err, replica.ErrNotFound) {
		return fmt.Errorf("%w: segment has expired or never existed", errNotFound)
	} else if err != nil {
		return err
	}
	defer segment.Release()

	header := w.Header()
	header["Content-Type"], header["Cache-Control"], header["Accept-Ranges"] = segmentType, immutableRule, byteRanges
	header["Access-Control-Expose-Headers"] = exposedHeaders
	header["Etag"] = []string{`"` + strconv.FormatUint(ref.Checksum, 16) + `"`}
	_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(segmentWriteTimeout)) // Both HTTP versions support it.
	if isPartialOrConditional(r) {
		http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(segment.Bytes()))
	} else {
		// ServeContent would copy the bytes and send them 32 KiB at a time.
		header["Content-Length"] = []string{strconv.Itoa(ref.Size)}
		_, _ = w.Write(segment.Bytes()) // A failure means that the client has disconnected.
	}
	o.segmentCount.Inc()
	o.segmentBytes.Add(float64(ref.Size))
	return nil
}

func isPartialOrConditional(r *http.Request) bool {
	return r.Header["Range"] != nil || r.Header["If-None-Match"] != nil || r.Header["If-Match"] != nil
}
