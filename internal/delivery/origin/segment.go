package origin

import (
	"bytes"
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
	"github.com/pocket-arena/sparecast/internal/platform/buffer"
	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
	"github.com/pocket-arena/sparecast/internal/platform/socket"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
	"github.com/pocket-arena/sparecast/internal/protocols/httpapi"
	"github.com/pocket-arena/sparecast/internal/storage/object"
	"github.com/pocket-arena/sparecast/internal/storage/replica"
)

// segmentWriteTimeout is how long a slow client may hold a segment's memory.
const segmentWriteTimeout = 3 * timing.Session

var (
	segmentType = []string{"video/mp2t"}
	// A URI is never reused, but a cache should not serve a banned channel for long.
	immutableRule  = []string{"public, max-age=300, immutable"}
	byteRanges     = []string{"bytes"}
	exposedHeaders = []string{"Content-Range, ETag"}
)

func (o *Origin) serveSegment(w http.ResponseWriter, r *http.Request, target channel.Channel) error {
	response, isValid := parseSegmentName(r.PathValue("segment"), target.ID)
	refs := response.refs
	if !isValid {
		return fmt.Errorf("%w: channel %q has no segment %.80q", errNotFound, target.Name, r.PathValue("segment"))
	}
	if slices.ContainsFunc(refs, func(ref object.Ref) bool { return ref.Revision < target.BanEndRevision }) {
		return fmt.Errorf("segment precedes a ban: %w", channel.ErrGone)
	}
	if err := checkSignedObjects(refs, &target); err != nil {
		return err
	}
	startTime := monotonic.Now()
	// Anyone can write a URI, so its sizes count against the limits only once they are verified.
	for _, ref := range refs {
		if o.options.IsStored != nil && !ref.IsChained() && o.options.IsStored(r.Context(), ref) {
			continue
		}
		stored, err := o.readObject(r.Context(), ref)
		if err != nil {
			return err
		}
		stored.Release() // It stays in the cache, and a response that waits holds no memory.
	}
	if err := o.waitAfterDelay(r, startTime); err != nil {
		return err
	}
	return o.sendMedia(w, r, response)
}

// mediaResponse is a segment or a part whose refs are verified or committed.
type mediaResponse struct {
	refs     []object.Ref
	needsIDR bool
	// pieces, if set, has the ranges of refs. Otherwise all but the last of refs are its preroll.
	pieces  []timeline.Piece
	isPart  bool
	isAudio bool // The video track is removed.
	tag     string
}

func (m *mediaResponse) joinsPieces() bool {
	return len(m.pieces) > 1 || len(m.pieces) == 1 && m.pieces[0].JoinSize > 0
}

// isStored reports whether the response is a stored object, or a range of one.
func (m *mediaResponse) isStored() bool {
	return len(m.refs) == 1 && !m.needsIDR && !m.isAudio && !m.joinsPieces()
}

// formatKey returns equal strings only for responses with equal bytes.
func (m *mediaResponse) formatKey() string {
	key := make([]byte, 0, 256)
	for _, flag := range [...]bool{m.needsIDR, m.isPart, m.isAudio} {
		key = strconv.AppendBool(key, flag)
	}
	for _, ref := range m.refs {
		key = ref.AppendToken(append(key, '/'))
	}
	for _, piece := range m.pieces {
		for _, number := range [...]int{len(piece.Preroll), piece.Offset, piece.Size, piece.JoinSize} {
			key = strconv.AppendInt(append(key, ' '), int64(number), 10)
		}
	}
	return string(key)
}

// selectRange takes the content of a single ref.
func (m *mediaResponse) selectRange(content []byte) []byte {
	if len(m.pieces) == 0 {
		return content
	}
	return content[m.pieces[0].Offset:][:m.pieces[0].Size]
}

func (o *Origin) sendMedia(w http.ResponseWriter, r *http.Request, response mediaResponse) error {
	size, responseCount := sumSizes(response.refs), o.segmentCount
	if response.isPart {
		size, responseCount = response.pieces[0].Size, o.partCount
	}
	if err := o.options.Pacer.Wait(r.Context(), size); err != nil {
		return err
	}
	controller := http.NewResponseController(w) // Both HTTP versions support its deadlines.
	_ = controller.SetWriteDeadline(time.Now().Add(segmentWriteTimeout))
	held, err := o.addTransfer(response, func() { _ = controller.SetWriteDeadline(time.Now()) })
	if err != nil {
		return err
	}
	defer held.end()
	var data []byte
	startTime := monotonic.Now()
	if response.isStored() {
		stored, err := o.readObject(r.Context(), response.refs[0])
		if err != nil {
			return err
		}
		defer stored.Release()
		data = response.selectRange(stored.Bytes())
	} else if data, err = held.waitForContent(r.Context()); err != nil {
		return err
	}
	if err := o.waitAfterDelay(r, startTime); err != nil {
		return err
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

func (o *Origin) addTransfer(response mediaResponse, interrupt func()) (*transfer, error) {
	if response.isStored() {
		return o.transfers.add(contentKey{object: response.refs[0].Key}, response.refs[0].Size, interrupt)
	}
	return o.generatedTransfers.addGenerated(o.newMediaGenerator(response), interrupt)
}

func parseSegmentName(name string, id channel.ID) (response mediaResponse, isValid bool) {
	if strings.HasPrefix(name, hls.PiecesPrefix) {
		return parsePiecesName(name, id)
	}
	if name, response.isAudio = strings.CutPrefix(name, hls.AudioPrefix); !response.isAudio {
		name, response.needsIDR = strings.CutPrefix(name, hls.IDRPrefix)
	}
	tokens, hasSuffix := strings.CutSuffix(name, ".ts")
	if response.refs, isValid = hls.ParseTokens(tokens); !isValid || !belongToChannel(response.refs, id) {
		return response, false
	}
	response.tag = strconv.FormatUint(response.refs[len(response.refs)-1].Checksum, 16)
	return response, hasSuffix && (!response.isAudio || len(response.refs) == 1)
}

func sumSizes(refs []object.Ref) (size int) {
	for _, ref := range refs {
		size += ref.Size
	}
	return size
}

func belongToChannel(refs []object.Ref, id channel.ID) bool {
	return !slices.ContainsFunc(refs, func(ref object.Ref) bool { return ref.Channel != id })
}

func (o *Origin) readObject(ctx context.Context, ref object.Ref) (*buffer.Buffer, error) {
	stored, err := o.options.Objects.Read(ctx, ref)
	if errors.Is(err, replica.ErrNotFound) {
		return nil, fmt.Errorf("%w: segment has expired or never existed", errNotFound)
	}
	return stored, err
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
