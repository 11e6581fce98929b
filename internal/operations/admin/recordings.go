package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"github.com/pocket-arena/sparecast/internal/archive"
	"github.com/pocket-arena/sparecast/internal/archive/catalog"
	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/cluster/registry"
	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
	"github.com/pocket-arena/sparecast/internal/protocols/httpapi"
)

// RecordingPage is a page of one of a channel's lists. Only that list's field is present.
type RecordingPage struct {
	Recordings []archive.Summary `json:"recordings,omitzero"`
	Clips      []archive.Summary `json:"clips,omitzero"`
	Evidence   []archive.Summary `json:"evidence,omitzero"`
	Next       string            `json:"next,omitempty"` // Empty on the last page.
}

// GetList returns the field for a kind.
func (p *RecordingPage) GetList(kind catalog.Kind) *[]archive.Summary {
	return map[catalog.Kind]*[]archive.Summary{catalog.KindRecording: &p.Recordings, catalog.KindClip: &p.Clips, catalog.KindEvidence: &p.Evidence}[kind]
}

var listNames = map[catalog.Kind]string{catalog.KindRecording: "recordings", catalog.KindClip: "clips", catalog.KindEvidence: "evidence"}

// SetArchive must precede the first request.
func (h *Handler) SetArchive(service *archive.Service) { h.archive = service }

func (h *Handler) listArchive(kind catalog.Kind) route {
	return func(r *http.Request) (int, any, error) {
		query := r.URL.Query()
		limit, err := strconv.Atoi(cmp.Or(query.Get("limit"), strconv.Itoa(archive.DefaultListSize)))
		if err != nil || limit < 1 || limit > archive.MaxListSize {
			return 0, nil, fmt.Errorf("%w: limit is %.40q, expected 1 to %d", registry.ErrInvalidArgument, query.Get("limit"), archive.MaxListSize)
		}
		found, err := h.registry.ReadChannel(r.Context(), r.PathValue("channel"))
		if id, isDeleted := h.registry.FindDeletedChannel(r.PathValue("channel")); isDeleted && kind == catalog.KindEvidence && errors.Is(err, channel.ErrNotFound) {
			found.ID, err = id, nil
		}
		var page RecordingPage
		if err == nil {
			*page.GetList(kind), page.Next, err = h.archive.ListItems(r.Context(), found.ID, r.PathValue("channel"), kind, query.Get("after"), limit)
		}
		return http.StatusOK, deferEncoding(page), err
	}
}

// withdrawRecentItems does not fail the ban, which is in effect, and which must not wait for a large catalog to load.
func (h *Handler) withdrawRecentItems(ctx context.Context, banned channel.Channel) {
	if h.archive == nil {
		return
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), timing.Failure)
	defer cancel()
	if err := h.archive.WithdrawRecentItems(ctx, banned.ID); err != nil {
		h.logger.Warn("a ban may miss recordings and clips that release 0.4 has just written", "channel", banned.Name, "error", err)
	}
}

func (h *Handler) createClip(r *http.Request) (int, any, error) {
	request, err := decodeBody[archive.ClipRequest](r, maxBodySize)
	if err == nil {
		err = h.registry.ConfirmCaller(r.Context())
	}
	if err != nil {
		return 0, nil, err
	}
	found, err := h.registry.ReadChannel(r.Context(), r.PathValue("channel"))
	if err != nil {
		return 0, nil, err
	}
	clip, err := h.archive.CreateClip(r.Context(), found.Channel, request)
	return http.StatusCreated, clip, err
}

func (h *Handler) getRecording(r *http.Request) (int, any, error) {
	summary, err := h.archive.GetItem(r.Context(), r.PathValue("id"))
	return http.StatusOK, summary, err
}

func (h *Handler) deleteRecording(r *http.Request) (int, any, error) {
	err := cmp.Or(DiscardBody(r), h.registry.ConfirmCaller(r.Context()))
	if err == nil {
		err = h.archive.DeleteItem(r.Context(), r.PathValue("id"))
	}
	if err == nil {
		h.logChange(r, "recording deleted", "id", r.PathValue("id"))
	}
	return http.StatusNoContent, nil, err
}

func (h *Handler) registerExports(router httpapi.Router) {
	router.HandleFunc("GET /v1/recordings/{id}/source.ts", h.RequireCurrentAdmin(h.exportSource))
	router.HandleFunc("GET /v1/recordings/{id}/clip.mp4", h.RequireCurrentAdmin(h.exportMP4))
}

func (h *Handler) exportMP4(w http.ResponseWriter, r *http.Request) {
	file, err := h.archive.OpenMP4(r.Context(), r.PathValue("id"))
	if err != nil {
		WriteError(w, err)
		return
	}
	defer file.Content.Close()
	h.logChange(r, "recording exported", "id", r.PathValue("id"))
	w.Header().Set("Cache-Control", "no-store")
	file.Send(w, r)
}

func (h *Handler) exportSource(w http.ResponseWriter, r *http.Request) {
	size, writeTo, err := h.archive.OpenSource(r.Context(), r.PathValue("id"))
	if err != nil {
		WriteError(w, err)
		return
	}
	output := &exportWriter{response: w, size: size}
	if r.Method == http.MethodHead {
		_, _ = output.Write(nil)
		return
	}
	h.logChange(r, "recording exported", "id", r.PathValue("id"))
	// Once the response has begun, its Content-Length shows the client that it is incomplete.
	if err := writeTo(output); err != nil && !output.hasBegun {
		WriteError(w, err)
	}
}

// exportWriter gives each segment its own timeout.
type exportWriter struct {
	response http.ResponseWriter
	size     int64
	hasBegun bool
}

func (e *exportWriter) Write(data []byte) (int, error) {
	if header := e.response.Header(); !e.hasBegun {
		header.Set("Content-Type", "video/mp2t")
		header.Set("Content-Length", strconv.FormatInt(e.size, 10))
		header.Set("Cache-Control", "no-store")
		e.hasBegun = true
	}
	_ = http.NewResponseController(e.response).SetWriteDeadline(time.Now().Add(responseTimeout)) // Fails only without a connection.
	return e.response.Write(data)
}

// ListRecordings returns a page of a channel's recordings, clips or evidence, newest first. limit may be 0.
func (c *Client) ListRecordings(ctx context.Context, name string, kind catalog.Kind, after string, limit int) (RecordingPage, error) {
	query := url.Values{"after": {after}, "limit": {strconv.Itoa(cmp.Or(limit, archive.DefaultListSize))}}
	return callAPI[RecordingPage](ctx, c, request{method: http.MethodGet, path: "/v1/channels/" + url.PathEscape(name) + "/" + listNames[kind] + "?" + query.Encode()})
}

// CreateClip may create a further clip if a server fails before it answers.
func (c *Client) CreateClip(ctx context.Context, name string, clip archive.ClipRequest) (archive.Summary, error) {
	return callAPI[archive.Summary](ctx, c, request{method: http.MethodPost, path: "/v1/channels/" + url.PathEscape(name) + "/clips", body: clip, timeout: bulkTimeout})
}

// GetRecording describes a recording, a clip or evidence.
func (c *Client) GetRecording(ctx context.Context, id string) (archive.Summary, error) {
	return callAPI[archive.Summary](ctx, c, request{method: http.MethodGet, path: "/v1/recordings/" + url.PathEscape(id)})
}

// DeleteRecording deletes a recording with its clips, a clip or evidence.
func (c *Client) DeleteRecording(ctx context.Context, id string) error {
	_, err := callAPI[struct{}](ctx, c, request{method: http.MethodDelete, path: "/v1/recordings/" + url.PathEscape(id)})
	return err
}

// ExportRecording writes source.ts or clip.mp4 of a recording, a clip or evidence. While the servers send their limit
// of exports, it asks them in turn, for up to exportQueueTimeout.
func (c *Client) ExportRecording(ctx context.Context, id, fileName string, output io.Writer) error {
	const exportQueueTimeout = 30 * timing.Housekeeping
	for attempt, deadline := 1, monotonic.Now()+exportQueueTimeout; ; attempt++ {
		if _, err := c.GetRecording(ctx, id); err != nil { // It selects a server that answers.
			return err
		}
		index := c.preferredIndex.Load()
		isBusy, err := c.exportFromServer(ctx, c.options.Servers[index], id, fileName, output)
		if !isBusy || monotonic.Now() >= deadline {
			return err
		} else if attempt%len(c.options.Servers) == 0 && !monotonic.Sleep(ctx, timing.Failure) {
			return ctx.Err()
		}
		c.preferredIndex.Store((index + 1) % int64(len(c.options.Servers)))
	}
}

// exportFromServer has written nothing if isBusy is set.
func (c *Client) exportFromServer(ctx context.Context, baseURL, id, fileName string, output io.Writer) (isBusy bool, _ error) {
	exportURL, err := url.JoinPath(baseURL, "v1/recordings", id, fileName)
	if err != nil {
		return false, err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timer := time.AfterFunc(bulkTimeout, func() {
		cancel(fmt.Errorf("the export is incomplete, because its server sent nothing for %v; repeat it", bulkTimeout))
	})
	defer timer.Stop()
	export, err := http.NewRequestWithContext(ctx, http.MethodGet, exportURL, nil)
	if err != nil {
		return false, err
	}
	export.Header.Set("Authorization", "Bearer "+c.options.Token)
	response, err := c.options.HTTPClient.Do(export)
	if err != nil {
		return false, errors.Unwrap(err) // The *url.Error only repeats the URL.
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return response.StatusCode == http.StatusServiceUnavailable && response.Header.Get("Retry-After") != "", httpapi.ReadError(response)
	}
	if _, err = io.Copy(output, progressReader{response.Body, func() { timer.Reset(bulkTimeout) }}); err != nil && ctx.Err() != nil {
		return false, context.Cause(ctx)
	} else if errors.Is(err, io.ErrUnexpectedEOF) {
		return false, fmt.Errorf("the export is incomplete, because the server failed or a file of the archive is corrupt or unavailable: %w", err)
	}
	return false, err
}
