package socket

import (
	"net/http"
	"sync/atomic"

	"golang.org/x/sys/unix"
)

// The kernel accepts megabytes for a client that does not read, from memory that all TCP connections
// share. After the first unboundedCount connections, which keep the fewer wake-ups, it gets maxUnsentBytes.
const unboundedCount, maxUnsentBytes = 256, 128 << 10

// Quota bounds the connections that one kind of client holds, on listeners that it shares with others.
type Quota struct {
	Limit int64
	count atomic.Int64
}

// Charge counts the request's connection until it is closed, and reports whether it fits. A
// connection counts once, and for one Quota only.
func (q *Quota) Charge(r *http.Request) bool {
	c := findConn(GetConn(r))
	if c == nil || c.quota.Load() != nil {
		return true
	}
	count := q.count.Add(1)
	if count > q.Limit || !c.quota.CompareAndSwap(nil, q) {
		q.count.Add(-1)
	} else if count > unboundedCount {
		// Either call fails only on a closed connection.
		_ = c.socket.Control(func(descriptor uintptr) {
			_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsentBytes)
		})
	}
	return count <= q.Limit
}

// releaseQuota leaves a placeholder, so that a late request cannot charge a closed connection.
func (c *Conn) releaseQuota() {
	if q := c.quota.Swap(new(Quota)); q != nil {
		q.count.Add(-1)
	}
}
