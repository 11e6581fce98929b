package origin

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/channel/timeline"
	"github.com/pocket-arena/sparecast/internal/delivery/hls"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/platform/buffer"
	"github.com/pocket-arena/sparecast/internal/platform/socket"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
	"github.com/pocket-arena/sparecast/internal/protocols/httpapi"
	"github.com/pocket-arena/sparecast/internal/protocols/mpegts"
	"github.com/pocket-arena/sparecast/internal/storage/object"
	"github.com/pocket-arena/sparecast/internal/storage/replica"
)

// segmentWriteTimeout is how long a slow client may hold a segment's memory.
const segmentWriteTimeout = 3 * timing.Session

// maxConcurrentJoins bounds the CPU and the memory that segments with a preroll take.
const maxConcurrentJoins = 4

var (
	segmentType = []string{"video/mp2t"}
	// A URI is never reused, but a cache should not serve a banned channel for long.
	immutableRule  = []string{"public, max-age=300, immutable"}
	byteRanges     = []string{"bytes"}
	exposedHeaders = []string{"Content-Range, ETag"}
)

func (o *Origin) serveSegment(w http.ResponseWriter, r *http.Request, target channel.Channel) error {
	name, needsIDR := strings.CutPrefix(r.PathValue("segment"), hls.IDRPrefix)
	refs, isValid := parseSegmentName(name, target.ID)
	if !isValid {
		return fmt.Errorf("%w: channel %q has no segment %.80q", errNotFound, target.Name, r.PathValue("segment"))
	}
	if slices.ContainsFunc(refs, func(ref object.Ref) bool { return ref.Revision < target.BanEndRevision }) {
		return fmt.Errorf("segment precedes a ban: %w", channel.ErrGone)
	}
	// Anyone can write a URI, so its sizes count against the limits only once they are verified.
	for _, ref := range refs {
		if o.options.IsStored != nil && o.options.IsStored(r.Context(), ref) {
			continue
		}
		stored, err := o.readObject(r.Context(), ref)
		if err != nil {
			return err
		}
		stored.Release() // It stays in the cache, and a response that waits holds no memory.
	}
	return o.sendMedia(w, r, mediaResponse{refs: refs, needsIDR: needsIDR, tag: strconv.FormatUint(refs[len(refs)-1].Checksum, 16)})
}

// mediaResponse is a segment or a part whose refs are verified or committed.
type mediaResponse struct {
	refs     []object.Ref
	needsIDR bool
	// offset and size select a part. size is 0 for a segment.
	offset, size int
	tag          string
}

func (o *Origin) sendMedia(w http.ResponseWriter, r *http.Request, response mediaResponse) error {
	refs, needsIDR := response.refs, response.needsIDR
	if err := o.options.Pacer.Wait(r.Context(), cmp.Or(response.size, sumSizes(refs))); err != nil {
		return err
	}
	controller := http.NewResponseController(w) // Both HTTP versions support its deadlines.
	_ = controller.SetWriteDeadline(time.Now().Add(segmentWriteTimeout))
	transfers := &o.transfers
	if len(refs) > 1 || needsIDR {
		transfers = &o.joinedTransfers
	}
	endTransfer, err := transfers.add(refs, func() { _ = controller.SetWriteDeadline(time.Now()) })
	if err != nil {
		return err
	}
	defer endTransfer()
	segment, err := o.readSegment(r.Context(), refs, needsIDR)
	if err != nil {
		return err
	}
	defer segment.Release()
	data, responseCount := segment.Bytes(), o.segmentCount
	if response.size > 0 {
		data, responseCount = data[response.offset:][:response.size], o.partCount
	}

	header := w.Header()
	header["Content-Type"], header["Cache-Control"], header["Accept-Ranges"] = segmentType, immutableRule, byteRanges
	header["Access-Control-Expose-Headers"] = exposedHeaders
	header["Etag"] = []string{`"` + response.tag + `"`}
	if isPartialOrConditional(r) {
		http.ServeContent(&errorRewriter{ResponseWriter: w}, r, "", time.Time{}, bytes.NewReader(data))
	} else {
		// ServeContent would copy the bytes and send them 32 KiB at a time.
		_ = socket.WriteBody(w, r, data) // A failure means that the client has disconnected.
	}
	responseCount.Inc()
	o.segmentBytes.Add(float64(len(data)))
	return nil
}

// parseSegmentName returns the references of a segment's preroll, if it has any, and then its own.
func parseSegmentName(name string, id channel.ID) (refs []object.Ref, isValid bool) {
	tokens, hasSuffix := strings.CutSuffix(name, ".ts")
	for token := range strings.SplitSeq(tokens, hls.PrerollSeparator) {
		ref, err := object.ParseToken(token)
		if err != nil || ref.Channel != id || ref.Size < 0 || ref.Size > media.MaxSegmentSize || len(refs) > timeline.MaxListedPreroll {
			return nil, false
		}
		refs = append(refs, ref)
	}
	return refs, hasSuffix
}

func (o *Origin) readObject(ctx context.Context, ref object.Ref) (*buffer.Buffer, error) {
	stored, err := o.options.Objects.Read(ctx, ref)
	if errors.Is(err, replica.ErrNotFound) {
		return nil, fmt.Errorf("%w: segment has expired or never existed", errNotFound)
	}
	return stored, err
}

// readSegment returns a stored object, or the last of refs joined with its preroll.
func (o *Origin) readSegment(ctx context.Context, refs []object.Ref, needsIDR bool) (*buffer.Buffer, error) {
	if len(refs) == 1 && !needsIDR {
		return o.readObject(ctx, refs[0])
	}
	select {
	case o.joins <- struct{}{}:
		defer func() { <-o.joins }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	var segments [][]byte
	for _, ref := range refs {
		stored, err := o.readObject(ctx, ref)
		if err != nil {
			return nil, err
		}
		defer stored.Release()
		segments = append(segments, stored.Bytes())
	}
	joined, err := mpegts.JoinPreroll(segments[:len(segments)-1], segments[len(segments)-1], needsIDR)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errNotFound, err)
	}
	return buffer.Wrap(joined), nil
}

func isPartialOrConditional(r *http.Request) bool {
	return r.Header["Range"] != nil || r.Header["If-None-Match"] != nil || r.Header["If-Match"] != nil
}

// errorRewriter turns the errors of http.ServeContent into the API's, which no cache stores.
type errorRewriter struct {
	http.ResponseWriter
	hasFailed bool
}

func (w *errorRewriter) WriteHeader(status int) {
	if w.hasFailed = status >= http.StatusBadRequest; !w.hasFailed {
		w.ResponseWriter.WriteHeader(status)
		return
	}
	w.Header().Del("Cache-Control")
	httpapi.WriteError(w.ResponseWriter, status, errors.New("segment does not satisfy the header Range or If-Match"))
}

func (w *errorRewriter) Write(data []byte) (int, error) {
	if w.hasFailed {
		return len(data), nil
	}
	return w.ResponseWriter.Write(data)
}
