package server

import (
	"context"
	"net"
	"net/http"
	"sync/atomic"

	"github.com/pocket-arena/sparecast/internal/platform/socket"
)

// reservedStreams is the number of HTTP/2 requests in progress to which every connection is entitled.
const reservedStreams = 2

// streamCountKey is the context key of a connection's *atomic.Int64.
type streamCountKey struct{}

func newConnContext(ctx context.Context, conn net.Conn) context.Context {
	return context.WithValue(socket.AddConnToContext(ctx, conn), streamCountKey{}, new(atomic.Int64))
}

// streamQuota bounds the HTTP/2 requests of clients, on every route. A client that grants no flow control
// window holds a goroutine and buffers with each, and may open thousands on one connection.
type streamQuota struct {
	limit int64
	count atomic.Int64
}

// limitStreams resets the streams that exceed the quota, since a response would wait too.
func (q *streamQuota) limitStreams(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.ProtoMajor < 2 {
			next.ServeHTTP(w, r)
			return
		}
		connCount := r.Context().Value(streamCountKey{}).(*atomic.Int64)
		defer connCount.Add(-1)
		defer q.count.Add(-1)
		if total := q.count.Add(1); connCount.Add(1) > reservedStreams && total > q.limit {
			panic(http.ErrAbortHandler)
		}
		socket.DelayWrites(socket.GetConn(r))
		next.ServeHTTP(w, r)
		// net/http would send a short response only after the return, uncounted.
		_ = http.NewResponseController(w).Flush() // A failure means that the client has disconnected.
	})
}
