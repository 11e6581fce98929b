package audience

import (
	"context"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptrace"
	"path"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
	"github.com/pocket-arena/sparecast/internal/storage/object"
)

// A blocked reload cannot tell a paused server from a playlist that has not advanced. Probes can:
// they move such requests to another server within probeInterval + probeTimeout.
const (
	probeInterval = 200 * time.Millisecond
	probeTimeout  = 600 * time.Millisecond
)

type server struct {
	url     string
	header  http.Header // Of every request; read-only.
	isReady atomic.Bool
	// successTime is the monotonic time of the latest response with status 200.
	successTime atomic.Int64
	// generation is the parent of the requests that are in progress.
	generation atomic.Pointer[generation]
	conns      sync.Map // Has the open *trackedConn as keys.
}

type trackedConn struct {
	net.Conn
	server *server
}

func (c *trackedConn) Close() error {
	c.server.conns.Delete(c)
	return c.Conn.Close()
}

// dialServer opens a connection that closeStaleConns can find.
func (a *Audience) dialServer(ctx context.Context, network, address string) (net.Conn, error) {
	conn, err := a.options.Dial(ctx, network, address)
	if err != nil {
		return nil, err
	}
	tracked := &trackedConn{Conn: conn, server: ctx.Value(serverKey{}).(*server)}
	tracked.server.conns.Store(tracked, nil)
	return tracked, nil
}

type serverKey struct{}

// closeStaleConns does what a load balancer does for a server that returns. A connection from before
// the failure may stay silent for many seconds more, until TCP's next retransmission.
func (s *server) closeStaleConns() {
	for conn := range s.conns.Range {
		_ = conn.(*trackedConn).Close()
	}
}

type generation struct {
	ctx    context.Context
	cancel context.CancelFunc
}

func newServer(url, adminToken string) *server {
	s := &server{url: url, header: http.Header{"Authorization": {"Bearer " + adminToken}}}
	s.isReady.Store(true)
	s.abandonRequests()
	return s
}

func (s *server) abandonRequests() {
	ctx, cancel := context.WithCancel(context.Background())
	if previous := s.generation.Swap(&generation{ctx, cancel}); previous != nil {
		previous.cancel()
	}
}

// ProbeServers tracks which servers are ready, until ctx ends.
func (a *Audience) ProbeServers(ctx context.Context) {
	transport := a.newTransport(0, false)
	defer transport.CloseIdleConnections()
	var probes sync.WaitGroup
	for _, s := range a.servers {
		probes.Go(func() { a.probeServer(ctx, s, transport) })
	}
	probes.Wait()
}

func (a *Audience) probeServer(ctx context.Context, s *server, transport *http.Transport) {
	probe := request{transport: transport, server: s, path: "/readyz", timeout: probeTimeout, isPinned: true}
	for a.sleep(ctx, probeInterval) {
		var attemptCount atomic.Int32
		status := probe.send(httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GetConn: func(string) { attemptCount.Add(1) }}), discardBody)
		if attemptCount.Load() > 1 {
			// net/http has hidden a broken connection, as after a reboot. A blocked request sends nothing, so it gets no reset.
			s.abandonRequests()
		}
		isReady := status == http.StatusOK
		// A server that still answers other requests is slow, not paused. Abandoning those requests
		// would replace them with new connections and retries, and overload the other servers too.
		if status == 0 && monotonic.Now()-time.Duration(s.successTime.Load()) < probeTimeout/2 {
			continue
		}
		if isReady && !s.isReady.Load() {
			s.closeStaleConns()
		}
		s.isReady.Store(isReady)
		if !isReady && slices.ContainsFunc(a.servers, func(other *server) bool { return other.isReady.Load() }) {
			s.abandonRequests()
		}
	}
}

// selectServer returns a random server. It prefers one that is ready, and then one other than previous.
func (a *Audience) selectServer(previous *server) *server {
	for _, index := range rand.Perm(len(a.servers)) {
		if s := a.servers[index]; s != previous && s.isReady.Load() {
			return s
		}
	}
	if previous != nil && previous.isReady.Load() {
		return previous
	}
	return a.selectAnyServer(previous)
}

// selectHolder returns the server that Options.HolderURLs names for a segment if that is ready, and otherwise a random one.
func (a *Audience) selectHolder(segmentPath string) *server {
	name := path.Base(segmentPath)
	url := a.options.HolderURLs[name[:min(len(name), object.HolderPrefixLength)]]
	for _, s := range a.servers {
		if s.url == url && s.isReady.Load() {
			return s
		}
	}
	return a.selectServer(nil)
}

// selectAnyServer returns a random server other than previous, if there is one, ready or not.
func (a *Audience) selectAnyServer(previous *server) *server {
	index := rand.IntN(len(a.servers))
	if a.servers[index] == previous && len(a.servers) > 1 {
		index = (index + 1 + rand.IntN(len(a.servers)-1)) % len(a.servers)
	}
	return a.servers[index]
}

// request is one GET.
type request struct {
	transport *http.Transport
	server    *server
	path      string // With the query.
	window    string // For fetchPlaylist: the prefix that master.m3u8 gives a playlist's name, if it is used.
	timeout   time.Duration
	isPinned  bool // It continues when its server fails a probe.
}

// send passes the body of a 200 response to readBody. It returns 0 without a complete response.
func (r request) send(ctx context.Context, readBody func(io.Reader) error) (status int) {
	ctx, cancel := context.WithTimeout(context.WithValue(ctx, serverKey{}, r.server), r.timeout)
	defer cancel()
	if !r.isPinned {
		defer context.AfterFunc(r.server.generation.Load().ctx, cancel)()
	}
	httpRequest, err := http.NewRequestWithContext(ctx, http.MethodGet, r.server.url+r.path, nil)
	if err != nil {
		return 0
	}
	httpRequest.Header = r.server.header
	response, err := r.transport.RoundTrip(httpRequest)
	if err != nil {
		return 0
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		readBody = discardBody
	} else {
		r.server.successTime.Store(int64(monotonic.Now()))
	}
	if readBody(response.Body) != nil {
		return 0
	}
	return response.StatusCode
}

func discardBody(body io.Reader) error {
	_, err := io.Copy(io.Discard, body)
	return err
}
