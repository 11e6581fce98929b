// Package http1 answers plain HTTP/1.1 GET requests in front of net/http, without its goroutine,
// context and timer per request, which cost more than a playlist does (journal/origin-throughput.md).
// At the first request that is not plain, the connection goes to net/http for good, with its unread bytes.
package http1

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"runtime/debug"
	"time"

	"github.com/pocket-arena/sparecast/internal/platform/socket"
)

const (
	// maxHeadSize is the size of a connection's buffer. A longer request goes to net/http.
	maxHeadSize = 2 << 10
	// deadlineSlack is how much earlier than due a deadline may be, so that few requests have to set one.
	deadlineSlack = time.Second
	// acceptRetryDelay follows a failure such as a lack of descriptors.
	acceptRetryDelay = 50 * time.Millisecond
)

// Options configure a listener.
type Options struct {
	// PathPrefix selects the requests for Handler.
	PathPrefix string
	// Handler must not retain the request. Its context does not end when the client disconnects.
	Handler http.Handler
	// FirstRequestTimeout counts from the connection's start, and Timeout from each request's arrival
	// to the end of its response and to the next request.
	FirstRequestTimeout, Timeout time.Duration
	Logger                       *slog.Logger
}

type listener struct {
	net.Listener
	options  Options
	ctx      context.Context
	cancel   context.CancelFunc
	handover chan net.Conn
}

// NewListener serves the connections of inner, a result of socket.Listen, and yields those that it
// does not understand. Closing it closes the others.
func NewListener(inner net.Listener, options Options) net.Listener {
	l := &listener{Listener: inner, options: options, handover: make(chan net.Conn)}
	l.ctx, l.cancel = context.WithCancel(context.Background())
	go l.acceptConnections()
	return l
}

func (l *listener) Accept() (net.Conn, error) {
	select {
	case conn := <-l.handover:
		return conn, nil
	case <-l.ctx.Done():
		return nil, net.ErrClosed
	}
}

func (l *listener) Close() error {
	l.cancel()
	return l.Listener.Close()
}

func (l *listener) acceptConnections() {
	for {
		switch conn, err := l.Listener.Accept(); {
		case errors.Is(err, net.ErrClosed):
			return
		case err != nil:
			time.Sleep(acceptRetryDelay)
		default:
			go l.serveConnection(conn.(*socket.Conn))
		}
	}
}

func (l *listener) serveConnection(conn *socket.Conn) {
	stopClosing := context.AfterFunc(l.ctx, func() { conn.Close() })
	unread := l.serveRequests(conn)
	if stopClosing(); len(unread) > 0 && conn.SetDeadline(time.Time{}) == nil {
		conn.Unread(unread)
		select {
		case l.handover <- conn:
			return
		case <-l.ctx.Done():
		}
	}
	conn.Close()
}

// serveRequests returns the bytes that it cannot answer, or nothing if the connection has to be closed.
func (l *listener) serveRequests(conn *socket.Conn) (unread []byte) {
	defer func() {
		if cause := recover(); cause != nil {
			l.options.Logger.Error("handler panicked", "cause", cause, "stack", string(debug.Stack()))
			unread = nil
		}
	}()
	request := newRequest(socket.AddConnToContext(l.ctx, conn), conn.RemoteAddr().String())
	w := &responseWriter{conn: conn, header: http.Header{}}
	_ = conn.SetDeadline(time.Now().Add(l.options.FirstRequestTimeout)) // A failure shows in the next read.
	for buffer := make([]byte, maxHeadSize); ; {
		if len(unread) == 0 {
			count, err := conn.Read(buffer)
			if err != nil {
				return nil
			}
			unread = buffer[:count]
		}
		headSize := parseRequest(unread, l.options.PathPrefix, request)
		if headSize == 0 {
			return unread
		}
		unread = unread[headSize:]
		w.beginResponse(l.options.Timeout)
		l.options.Handler.ServeHTTP(w, request)
		if isReusable := w.finishResponse(); !isReusable {
			return nil
		}
	}
}
