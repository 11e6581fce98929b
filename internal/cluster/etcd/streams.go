package etcd

// A member sends Raft messages on streams that the receiver has dialled. During a partition, TCP doubles
// the interval between its retransmissions, so a stream stays silent after the heal for up to as long as
// the partition lasted. The receiver does not redial, because etcd's read timeout is set on a dial
// function that net/http ignores. Only a reset from the sender ends that wait, and a reset is sent once:
// the sender must keep the socket until the receiver is reachable. Behind a TCP proxy, the backoff may be
// the proxy's, so the sender also resets a stream after its receiver's outage. It then sends each message
// as a request until the receiver has redialled. See journal/failover.md.

import (
	"context"
	"net"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
	"golang.org/x/sys/unix"

	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
)

const (
	// minStalledBackoff is the number of consecutive retransmission timeouts after which the next
	// retransmission is at least 0.8 s away.
	minStalledBackoff = 2
	// minOutage counts from the first failed poll. A shorter outage leaves a backoff of a few seconds at most.
	minOutage        = 2 * timing.Failure
	probeDialTimeout = timing.Failure / 4 // A new dial is sooner than TCP's second SYN.
	probeTimeout     = timing.Failure
	writeTimeout     = timing.Failure / 2
	writeChunkSize   = 64 << 10
)

// peerListener accepts the connections of other members, and indexes the open ones by remote address.
type peerListener struct {
	tcpListener
	connections sync.Map
}

func (l *peerListener) Accept() (net.Conn, error) {
	socket, err := l.AcceptTCP()
	if err != nil {
		return nil, err
	}
	c := &peerConnection{Conn: socket, socket: socket, listener: l}
	l.connections.Store(c.RemoteAddr().String(), c)
	return c, nil
}

// peerConnection is an accepted connection with timeouts.
type peerConnection struct {
	net.Conn
	socket   *net.TCPConn
	listener *peerListener
	// While isMonitored is set, monitorStream closes the socket if it is stalled.
	isMonitored, isClosed atomic.Bool
	hasWriteFailed        atomic.Bool
}

func (c *peerConnection) Read(data []byte) (int, error) {
	_ = c.SetReadDeadline(time.Now().Add(rafthttp.ConnReadTimeout)) // Read reports a closed socket.
	return c.Conn.Read(data)
}

// Write fails for good after writeTimeout without progress. When etcd removes a member, it waits for that
// member's stream writers, and neither applies entries nor sends any message meanwhile.
func (c *peerConnection) Write(data []byte) (total int, err error) {
	for chunk := range slices.Chunk(data, writeChunkSize) {
		if c.hasWriteFailed.Load() { // The closing alert of TLS would wait again.
			return total, os.ErrDeadlineExceeded
		}
		_ = c.SetWriteDeadline(time.Now().Add(writeTimeout)) // Write reports a closed socket.
		count, err := c.Conn.Write(chunk)
		if total += count; err != nil {
			c.hasWriteFailed.Store(true)
			return total, err
		}
	}
	return total, nil
}

func (c *peerConnection) Close() error {
	c.listener.connections.CompareAndDelete(c.RemoteAddr().String(), c)
	if c.isClosed.Store(true); c.isMonitored.Load() && c.isStalled() {
		return nil
	}
	return c.Conn.Close()
}

// isStalled reports whether the connection is established and in TCP's retransmission backoff.
func (c *peerConnection) isStalled() (isStalled bool) {
	if raw, err := c.socket.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) { // Fails only if the socket is closed.
			info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
			isStalled = err == nil && info.State == unix.BPF_TCP_ESTABLISHED && info.Backoff >= minStalledBackoff
		})
	}
	return isStalled
}

// monitorStream returns when ctx ends or the connection is closed. Once isReachable holds, it resets a
// connection that is stalled or whose receiver has been unreachable for minOutage. It calls isReachable
// only while the connection is stalled or hasFailedPoll holds, and during an outage.
func (c *peerConnection) monitorStream(ctx context.Context, hasFailedPoll func() bool, isReachable func(context.Context) bool) (isReset bool) {
	defer c.socket.Close()
	var outage time.Duration
	for reachedAt := time.Now(); ctx.Err() == nil; monotonic.Sleep(ctx, observeInterval) {
		isStalled := c.isStalled()
		switch {
		case !isStalled && c.isClosed.Load():
			return false
		case !isStalled && outage == 0 && !hasFailedPoll():
			reachedAt = time.Now()
		case !isReachable(ctx):
			outage = time.Since(reachedAt)
		case c.isStalled() || outage >= minOutage:
			return c.socket.SetLinger(0) == nil
		default:
			reachedAt, outage = time.Now(), 0
		}
	}
	return false
}

// monitorStreams wraps etcd's peer handler, and monitors each stream that a member opens until ctx ends.
func (l *peerListener) monitorStreams(ctx context.Context, options *Options, polls *poller, probes http.RoundTripper, next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		defer next.ServeHTTP(w, r)
		id, err := types.IDFromString(r.Header.Get("X-Server-From"))
		value, isOpen := l.connections.Load(r.RemoteAddr)
		if err != nil || !isOpen || !strings.HasPrefix(r.URL.Path, rafthttp.RaftStreamPrefix) {
			return
		}
		for _, member := range options.Members {
			if c := value.(*peerConnection); memberID(id).belongsTo(member.Name) && !c.isMonitored.Swap(true) {
				go func() {
					hasFailedPoll := func() bool { return polls.getError(member.Name) != nil }
					if c.monitorStream(ctx, hasFailedPoll, func(ctx context.Context) bool { return probeMember(ctx, probes, member) }) {
						options.Logger.Info("reset a stalled Raft stream", "member", member.Name)
					}
				}()
			}
		}
	})
}

// probeMember reports whether a member's etcd answers on a new connection, which is in no backoff.
func probeMember(ctx context.Context, transport http.RoundTripper, member Member) bool {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, member.EtcdPeerURL+rafthttp.ProbingPrefix, nil)
	if err != nil {
		return false
	}
	request.Close = true
	response, err := transport.RoundTrip(request)
	if err == nil {
		_ = response.Body.Close()
	}
	return err == nil
}
