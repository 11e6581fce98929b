package http1

import (
	"net"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/net/http/httpguts"
)

// maxJoinedSize is the largest body that is copied behind its header, to send both with one call.
const maxJoinedSize = 8 << 10

var outputBuffers = sync.Pool{New: func() any { return new([]byte) }}

// responseWriter sends a body at once if its Content-Length is set, and otherwise collects it.
type responseWriter struct {
	conn net.Conn
	// deadline is the connection's in Unix nanoseconds, or 0 if a handler has replaced it.
	deadline atomic.Int64
	date     []byte
	dateTime int64 // Unix seconds.

	header    http.Header
	status    int
	collected []byte
	isSent    bool // Whether the header has been.
	remaining int  // Bytes of the body that the header has announced.
	err       error
}

func (w *responseWriter) beginResponse(timeout time.Duration) {
	now := time.Now()
	if due := now.Add(timeout); (due.UnixNano()-w.deadline.Load())/int64(deadlineSlack) != 0 {
		w.deadline.Store(due.UnixNano())
		w.err = w.conn.SetDeadline(due)
	}
	if w.dateTime != now.Unix() {
		w.dateTime, w.date = now.Unix(), now.UTC().AppendFormat(w.date[:0], http.TimeFormat)
	}
	clear(w.header)
	w.status, w.collected, w.isSent = 0, nil, false
}

// finishResponse reports whether the connection can carry another request.
func (w *responseWriter) finishResponse() (isReusable bool) {
	if !w.isSent {
		w.WriteHeader(http.StatusOK)
		if w.header["Content-Length"] == nil && w.hasBody() {
			w.header.Set("Content-Length", strconv.Itoa(len(w.collected)))
		}
		w.sendHeader(w.collected)
	}
	return w.err == nil && w.remaining == 0 && w.header["Connection"] == nil
}

func (w *responseWriter) hasBody() bool {
	return w.status != http.StatusNoContent && w.status != http.StatusNotModified
}

func (w *responseWriter) Header() http.Header { return w.header }

func (w *responseWriter) WriteHeader(status int) {
	if w.status == 0 {
		w.status = status
	}
}

func (w *responseWriter) Write(data []byte) (int, error) {
	switch w.WriteHeader(http.StatusOK); {
	case !w.hasBody():
		return 0, http.ErrBodyNotAllowed
	case w.isSent:
		w.send(data, len(data))
	case w.header["Content-Length"] != nil:
		w.sendHeader(data)
	default:
		w.collected = append(w.collected, data...)
	}
	if w.err != nil {
		return 0, w.err
	}
	return len(data), nil
}

// Flush does nothing: a body of known length is not buffered, and no other can be sent early.
func (w *responseWriter) Flush() {}

// SetWriteDeadline lasts until the next request. It may be called concurrently with Write.
func (w *responseWriter) SetWriteDeadline(deadline time.Time) error {
	w.deadline.Store(0)
	return w.conn.SetWriteDeadline(deadline)
}

func (w *responseWriter) sendHeader(body []byte) {
	if w.isSent, w.remaining = true, 0; w.hasBody() && w.err == nil {
		w.remaining, w.err = strconv.Atoi(w.header["Content-Length"][0])
	}
	buffer := outputBuffers.Get().(*[]byte)
	defer outputBuffers.Put(buffer)
	output := strconv.AppendInt(append((*buffer)[:0], "HTTP/1.1 "...), int64(w.status), 10)
	output = append(append(append(append(output, ' '), http.StatusText(w.status)...), "\r\nDate: "...), w.date...)
	for name, values := range w.header {
		for _, value := range values {
			if strings.IndexByte(value, '\n') < 0 && strings.IndexByte(value, '\r') < 0 && httpguts.ValidHeaderFieldName(name) {
				output = append(append(append(append(output, "\r\n"...), name...), ": "...), value...)
			}
		}
	}
	output = append(output, "\r\n\r\n"...)
	if *buffer = output; len(body) <= maxJoinedSize {
		*buffer = append(*buffer, body...)
		w.send(*buffer, len(body))
	} else {
		w.send(*buffer, 0)
		w.send(body, len(body))
	}
}

// send writes data, of which bodySize bytes belong to the body.
func (w *responseWriter) send(data []byte, bodySize int) {
	if w.remaining -= bodySize; w.remaining < 0 {
		w.err = http.ErrContentLength
	}
	if w.err == nil {
		_, w.err = w.conn.Write(data)
	}
}
