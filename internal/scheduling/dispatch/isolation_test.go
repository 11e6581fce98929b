package dispatch_test

import (
	"bytes"
	"io"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/cluster"
	"github.com/pocket-arena/sparecast/internal/protocols/workerproto"
	"github.com/pocket-arena/sparecast/internal/scheduling/dispatch"
)

// partitionedTransport lets a request to a blocked server wait for its timeout.
type partitionedTransport struct {
	blockedURLs                         sync.Map
	substituteCallCount, otherCallCount atomic.Int64
}

func (p *partitionedTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	body, _ := request.GetBody()
	if text, _ := io.ReadAll(body); bytes.Contains(text, []byte("requires_worker")) {
		p.substituteCallCount.Add(1)
	} else {
		p.otherCallCount.Add(1)
	}
	if _, isBlocked := p.blockedURLs.Load("http://" + request.Host); isBlocked {
		<-request.Context().Done()
		return nil, request.Context().Err()
	}
	return http.DefaultTransport.RoundTrip(request)
}

func TestIsolatedDelegateGivesUpItsWorkers(t *testing.T) {
	var transport partitionedTransport
	c := startCluster(t, func(options *dispatch.Options) { options.PeerClient = &http.Client{Transport: &transport} })
	delegate := c.servers[0]
	w := c.startBlockedWorker("one", &testWorker{})
	added := c.addJob(delegate)
	c.waitForEncodes(w, 1)

	transport.blockedURLs.Store(c.servers[1].identity.PeerURL, true)
	delegate.setDelegate(delegate)
	c.waitUntil("the delegate has probed both servers six times", func() bool { return transport.otherCallCount.Load() >= 12 })
	require.Equal(t, "server-0", w.GetServer(), "one slow server does not isolate the delegate")

	transport.blockedURLs.Store(c.servers[2].identity.PeerURL, true)
	c.waitUntil("the worker has joined another server", func() bool { return c.servers[1].countWorkers()+c.servers[2].countWorkers() == 1 })
	require.True(t, delegate.BuildReport().Draining)
	status, text := delegate.sendRequest(t, http.MethodGet, workerproto.SessionPath, buildJoinHeader("two", "1-1"), nil)
	require.Equal(t, http.StatusServiceUnavailable, status)
	require.Contains(t, text, "links to the other servers are slow")
	w.encodes.open()
	c.requireResult(added, "one")
	require.EqualValues(t, 1, w.startedCount.Load())

	delegate.setDelegate(c.servers[1])
	c.waitUntil("the former delegate asks for workers again", func() bool { return !delegate.BuildReport().Draining })
	c.startWorker("two", &testWorker{})
}

// The test cannot wait for probes that are never sent, so the other server's probes are its clock.
func TestDelegateWithOneOtherServerIsNeverIsolated(t *testing.T) {
	var transport partitionedTransport
	c := startCluster(t, func(options *dispatch.Options) { options.PeerClient = &http.Client{Transport: &transport} })
	delegate, other := c.servers[0], c.servers[1]
	w := c.startWorker("one", &testWorker{})
	delegate.changeView(func(view *cluster.View) { view.Servers[2].Draining = true })
	transport.blockedURLs.Store(other.identity.PeerURL, true)
	for _, server := range []*testServer{delegate, other} {
		server.setDelegate(server)
	}
	c.waitUntil("the other server has probed ten times", func() bool { return transport.otherCallCount.Load() >= 20 })
	require.False(t, delegate.BuildReport().Draining)
	require.Equal(t, "server-0", w.GetServer())
}
