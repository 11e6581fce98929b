package push

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/channel/timeline"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
	"github.com/pocket-arena/sparecast/internal/platform/socket"
	"github.com/pocket-arena/sparecast/internal/protocols/httpapi"
)

const (
	maxResponseSize = 16 << 10
	// watchdogInterval is how often a running attempt's socket is checked for progress.
	watchdogInterval = progressTimeout / 10
	lingerTimeout    = media.TargetDuration
)

// Attempt records one request to one server.
type Attempt struct {
	Method    string // PUT for a segment, DELETE for the end of the broadcast, GET for its first timestamp.
	Broadcast string
	Index     int64
	IsOpen    bool   // The PUT has parts, and more will follow.
	Number    int    // Counts from 0 for each segment. Attempts may overlap and finish out of order.
	Server    string // An element of Options.Servers.
	StartTime time.Time
	// UploadEndTime is when the transport took the last byte of the body; zero if it never did.
	UploadEndTime time.Time
	EndTime       time.Time
	Status        int   // 0 if no response arrived.
	Sequence      int64 // Valid for a PUT whose Err is nil.
	Err           error // nil if the server accepted the request.

	serverIndex  int
	isHedge      bool
	needsQuery   bool // See queryHedge.
	isUnsent     bool // Another attempt was answered during the query.
	serverWeight float64
	timeline     timelineFields
}

// RefusedError is a response that no retry can change.
type RefusedError struct {
	Status  int
	Message string
	// ExpectedIndex is set with status 409.
	ExpectedIndex int64
}

func (e *RefusedError) Error() string {
	return fmt.Sprintf("refused with status %d: %s", e.Status, e.Message)
}

type request struct {
	method, path, contentType string
	body                      []byte
	isOpen                    bool
	startRevision             string
	// isStandby is set once the channel was found busy. The body is then sent only if the server asks for it.
	isStandby bool
}

// timelineFields is the answer to a GET.
type timelineFields struct {
	EndTicks     *int64 `json:"end_ticks"`
	PTSDelay     int64  `json:"pts_delay"`
	IsVideoOnly  bool   `json:"video_only"`
	SampleRate   int    `json:"sample_rate"`
	ChannelCount int    `json:"channel_count"`
	AcceptsParts bool   `json:"accepts_parts"` // Also in a receipt.
	HasParts     bool   `json:"has_parts"`

	startRevision string // From the response's header.
}

type responseFields struct {
	timelineFields
	Sequence      *int64 `json:"sequence"`
	Error         string `json:"error"`
	ExpectedIndex int64  `json:"expected_index"`

	serverWeight float64 // From the response's header.
}

// runAttempt returns the outcome of one attempt, at the latest when answered is closed. Canceling an HTTP/1.1 request
// closes its connection, so one that only awaits its response then continues for lingerTimeout, or until ctx ends.
func (p *Publisher) runAttempt(ctx context.Context, cancel context.CancelFunc, answered <-chan struct{}, r request, body *bodyReader, attempt Attempt) Attempt {
	outcomes := make(chan Attempt, 1)
	go func() {
		defer cancel()
		outcomes <- p.sendAttempt(ctx, r, body, attempt)
	}()
	select {
	case outcome := <-outcomes:
		return outcome
	case <-answered:
	}
	mayLinger := body.getDeliveredSize() == body.size && attempt.Index > 0 // A first segment can take over while its client is connected.
	attempt.StartTime, attempt.UploadEndTime = body.detach()
	if attempt.isUnsent = attempt.StartTime.IsZero(); !attempt.isUnsent && (!mayLinger || len(outcomes) > 0) {
		cancel()
		return <-outcomes
	}
	time.AfterFunc(lingerTimeout, cancel)
	attempt.EndTime, attempt.Err = time.Now(), context.Canceled
	return attempt
}

// sendAttempt performs one attempt and fills in its outcome.
func (p *Publisher) sendAttempt(ctx context.Context, r request, body *bodyReader, attempt Attempt) Attempt {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	body.startWatchdog(func() { cancel(fmt.Errorf("no progress for %v", attemptTimeout)) })
	fields := responseFields{serverWeight: 1}
	isMarked := attempt.isHedge
	if attempt.needsQuery {
		body.postponeProgress(httpapi.MaxHedgeQueryWait)
		attempt.Status, attempt.Err = p.queryHedge(ctx, attempt.Server, r)
		isMarked = attempt.Status != http.StatusNoContent
	}
	if attempt.Err == nil && body.beginRequest() {
		ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: body.recordConn})
		attempt.Status, attempt.Err = p.sendRequest(ctx, attempt.Server, isMarked, r, body, &fields)
	}
	attempt.timeline, attempt.serverWeight = fields.timelineFields, fields.serverWeight
	if fields.Sequence != nil {
		attempt.Sequence = *fields.Sequence
	}
	if attempt.StartTime, attempt.UploadEndTime = body.detach(); attempt.StartTime.IsZero() {
		attempt.StartTime = body.startTime
	}
	attempt.EndTime = time.Now()
	return attempt
}

// queryHedge asks whether server accepts a hedge of r. Unlike a refused upload, that leaves the connection usable.
// The answer is 204 as soon as the other attempts are known to be on failed servers, and otherwise comes after
// httpapi.MaxHedgeQueryWait. With any other status and no error, the upload itself must ask, as on release 0.4.
func (p *Publisher) queryHedge(ctx context.Context, server string, r request) (status int, err error) {
	startTime := time.Now()
	status, err = p.sendWithoutBody(ctx, http.MethodHead, server, r.path)
	switch {
	case err != nil || status == http.StatusNoContent:
		return status, err
	case status == http.StatusServiceUnavailable:
		return status, fmt.Errorf("%s has refused a hedge", server)
	}
	monotonic.Sleep(ctx, httpapi.MaxHedgeQueryWait-time.Since(startTime))
	return status, ctx.Err()
}

// sendWithoutBody returns the status of a request, and discards the response.
func (p *Publisher) sendWithoutBody(ctx context.Context, method, server, path string) (status int, err error) {
	request, err := http.NewRequestWithContext(ctx, method, strings.TrimSuffix(server, "/")+path, nil)
	if err != nil {
		return 0, err
	}
	request.Header.Set("Authorization", "Bearer "+p.options.StreamKey)
	response, err := p.options.HTTPClient.Do(request)
	if err != nil {
		return 0, err
	}
	defer response.Body.Close()
	_, err = io.Copy(io.Discard, io.LimitReader(response.Body, maxResponseSize))
	return response.StatusCode, err
}

func (p *Publisher) sendRequest(ctx context.Context, server string, isHedge bool, r request, body *bodyReader, fields *responseFields) (status int, err error) {
	httpRequest, err := http.NewRequestWithContext(ctx, r.method, strings.TrimSuffix(server, "/")+r.path, nil)
	if err != nil {
		return 0, err
	}
	httpRequest.Header.Set("Authorization", "Bearer "+p.options.StreamKey)
	if r.contentType != "" {
		httpRequest.Header.Set("Content-Type", r.contentType)
	}
	if r.startRevision != "" {
		httpRequest.Header.Set(httpapi.StartRevisionHeader, r.startRevision)
	}
	if isHedge {
		httpRequest.Header.Set(httpapi.HedgeHeader, "true")
	}
	if isHedge || r.isStandby {
		httpRequest.Header.Set("Expect", "100-continue")
	}
	if len(r.body) > 0 {
		httpRequest.Body, httpRequest.ContentLength = io.NopCloser(body), int64(len(r.body))
	}
	response, err := p.options.HTTPClient.Do(httpRequest)
	if err != nil {
		return 0, err
	}
	defer response.Body.Close()
	status, fields.startRevision = response.StatusCode, response.Header.Get(httpapi.StartRevisionHeader)
	if weight, err := strconv.ParseFloat(response.Header.Get(httpapi.WeightHeader), 64); err == nil {
		fields.serverWeight = weight
	}
	text, err := io.ReadAll(io.LimitReader(response.Body, maxResponseSize))
	if err != nil {
		return status, fmt.Errorf("read response of %s: %w", server, err)
	}
	if json.Unmarshal(text, fields) != nil { // A proxy's error page is not JSON.
		fields.Error = fmt.Sprintf("%.200q", text)
	}
	switch {
	case strings.HasPrefix(fields.Error, channel.ErrOverloaded.Error()):
		return status, fmt.Errorf("%s has %w%s", server, channel.ErrOverloaded, strings.TrimPrefix(fields.Error, channel.ErrOverloaded.Error()))
	case fields.Error == timeline.ErrChannelBusy.Error():
		return status, timeline.ErrChannelBusy
	case status >= 500 || status == http.StatusRequestTimeout || status == http.StatusTooManyRequests:
		return status, fmt.Errorf("%s answered with status %d: %s", server, status, fields.Error)
	case status >= 300:
		return status, &RefusedError{Status: status, Message: fields.Error, ExpectedIndex: fields.ExpectedIndex}
	case r.method == http.MethodPut && fields.Sequence == nil:
		return status, &RefusedError{Status: status, Message: "response has no sequence field; " + server + " is not a Sparecast server"}
	}
	return status, nil
}

// bodyReader is a request body that records its progress. A transport may read a body after the
// response has arrived, so detach cuts it off from the caller's bytes.
//
// The draining of the socket is progress too. On a narrow uplink it takes seconds, and a second upload would only slow it.
type bodyReader struct {
	size      int
	startTime time.Time

	mutex        sync.Mutex
	remaining    []byte
	isDetached   bool
	requestTime  time.Time // Zero before beginRequest.
	progressTime time.Time
	endTime      time.Time
	watchdog     *time.Timer // Nil before startWatchdog.

	conn           net.Conn
	deliveredCount uint32 // Packets.
	deliveredSize  int    // Bytes of the body.
}

func newBodyReader(data []byte) *bodyReader {
	return &bodyReader{size: len(data), startTime: time.Now(), remaining: data, progressTime: time.Now()}
}

func (b *bodyReader) Read(buffer []byte) (int, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.isDetached && b.endTime.IsZero() {
		return 0, errors.New("attempt has ended")
	}
	if len(b.remaining) == 0 {
		return 0, io.EOF
	}
	count := copy(buffer, b.remaining)
	b.remaining, b.progressTime = b.remaining[count:], time.Now()
	if len(b.remaining) == 0 {
		b.endTime = b.progressTime
	}
	return count, nil
}

// postponeProgress exempts the next duration from the idle time.
func (b *bodyReader) postponeProgress(duration time.Duration) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.progressTime = time.Now().Add(duration)
}

// beginRequest reports whether the request may be sent, which is until detach.
func (b *bodyReader) beginRequest() bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if !b.isDetached {
		b.requestTime, b.progressTime = time.Now(), time.Now()
	}
	return !b.isDetached
}

func (b *bodyReader) recordConn(info httptrace.GotConnInfo) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.conn = info.Conn
}

// pollSocket requires the mutex. Without a backlog, acknowledged packets are those of other HTTP/2 requests.
func (b *bodyReader) pollSocket() {
	count, hasBacklog := socket.MeasureDelivery(b.conn)
	if hasBacklog && count != b.deliveredCount {
		b.progressTime = time.Now()
	}
	b.deliveredCount = count
}

func (b *bodyReader) getDeliveredSize() int {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if !b.isDetached {
		b.deliveredSize = max(b.deliveredSize, b.size-len(b.remaining)-socket.MeasureBacklog(b.conn))
	}
	return b.deliveredSize
}

func (b *bodyReader) getIdleTime() time.Duration {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return time.Since(b.progressTime)
}

// startWatchdog calls onTimeout after attemptTimeout without progress, unless detach comes first.
func (b *bodyReader) startWatchdog(onTimeout func()) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.watchdog = time.AfterFunc(watchdogInterval, func() {
		b.mutex.Lock()
		defer b.mutex.Unlock()
		if b.isDetached {
			return
		}
		if b.pollSocket(); time.Since(b.progressTime) >= attemptTimeout {
			onTimeout()
		} else {
			b.watchdog.Reset(watchdogInterval)
		}
	})
}

// detach makes further reads fail and returns the times of beginRequest and of the last byte's read, or zero times.
func (b *bodyReader) detach() (requestTime, endTime time.Time) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.watchdog != nil {
		b.watchdog.Stop()
	}
	b.isDetached, b.remaining = true, nil
	return b.requestTime, b.endTime
}
