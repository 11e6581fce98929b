package dispatch_test

import (
	"context"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/cluster"
	"github.com/pocket-arena/sparecast/internal/encoding/encoder"
	"github.com/pocket-arena/sparecast/internal/encoding/synthetic"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/protocols/workerproto"
	"github.com/pocket-arena/sparecast/internal/scheduling/dispatch"
	"github.com/pocket-arena/sparecast/internal/worker"
)

// misrouteTransfers connects a worker to a load balancer that sends its session to the first server, and its transfers to the second.
func (c *testCluster) misrouteTransfers(options *worker.Options) {
	c.misrouteTransfersWithout(options, "")
}

func (c *testCluster) misrouteTransfersWithout(options *worker.Options, removedHeader string) {
	balancer := httptest.NewServer(&httputil.ReverseProxy{
		Transport: &http.Transport{DisableKeepAlives: true},
		Rewrite: func(r *httputil.ProxyRequest) {
			server := c.servers[1]
			if r.In.URL.Path == workerproto.SessionPath {
				server = c.servers[0]
			}
			backend, _ := url.Parse(server.identity.PublicURL)
			r.SetURL(backend)
			r.Out.Header.Del(removedHeader)
		},
	})
	c.t.Cleanup(balancer.Close)
	options.Servers = []string{balancer.URL}
}

// startWrongWorker starts one on the first server, and a verifier on each of the others.
func (c *testCluster) startWrongWorker(setRoute func(*worker.Options)) {
	for _, server := range c.servers[1:] {
		c.launchWorker(server.identity.Name, &testWorker{}, func(o *worker.Options) {
			o.Servers = []string{server.identity.PublicURL}
			o.NewEncoder = func(encoder.Settings) (encoder.Encoder, error) { return &pictureEncoder{}, nil }
		})
		c.waitUntil("the verifier has joined", func() bool { return server.countWorkers() == 1 })
	}
	c.startWorker("wrong", &testWorker{}, setRoute, func(o *worker.Options) {
		o.NewEncoder = func(encoder.Settings) (encoder.Encoder, error) { return &pictureEncoder{hasWrongPictures: true}, nil }
	})
}

func TestWrongWorkerThatAvoidsItsSessionsServerIsRemoved(t *testing.T) {
	c := startCluster(t)
	c.startWrongWorker(func(o *worker.Options) { c.misrouteTransfersWithout(o, workerproto.ServerHeader) })
	for start := time.Now(); len(c.servers[1].GetStatus().Quarantined) == 0; time.Sleep(time.Second) {
		require.Less(t, time.Since(start), time.Minute, "no worker is quarantined")
		c.addJob(c.servers[0])
	}
	require.Equal(t, []dispatch.WorkerName{{Pool: poolName, Name: "wrong"}}, c.servers[1].GetStatus().Quarantined)
}

func TestWrongWorkerWithMisroutedUploadsIsRemoved(t *testing.T) {
	c := startCluster(t)
	c.startWrongWorker(c.misrouteTransfers)
	c.addJob(c.servers[0])
	c.waitUntil("a worker is quarantined", func() bool { return len(c.servers[0].GetStatus().Quarantined) > 0 })
	require.Equal(t, []dispatch.WorkerName{{Pool: poolName, Name: "wrong"}}, c.servers[0].GetStatus().Quarantined)
}

func TestWorkerWithMisroutedUploadsEndsItsTrialAndHasCapacity(t *testing.T) {
	c := startCluster(t)
	c.servers[0].quarantineAbsentWorker()
	c.startWorker("new", &testWorker{}, c.misrouteTransfers)
	c.requireResult(c.addJob(c.servers[0]), "new")
	require.Positive(t, c.servers[0].GetStatus().Load.Capacity)
}

func TestMisroutedUploadOfAClosedJobIsRefused(t *testing.T) {
	c, w := startCluster(t), &testWorker{}
	w.encodes.close()
	c.startWorker("late", w, c.misrouteTransfers)
	added := c.addJob(c.servers[0])
	c.waitForEncodes(w, 1)
	c.mutex.Lock()
	delete(c.openJobs, added.ID)
	c.mutex.Unlock()
	w.encodes.open()
	c.waitUntil("the upload has ended", func() bool { return len(w.listUploads()) > 0 })
	require.Equal(t, http.StatusGone, w.listUploads()[0].Status)
}

type invalidEncoder struct{}

func (invalidEncoder) Encode(context.Context, encoder.Request) ([][]byte, error) {
	return [][]byte{[]byte("invalid")}, nil
}

func TestMisroutedInvalidUploadIsRefused(t *testing.T) {
	c := startCluster(t)
	w := c.startWorker("invalid", &testWorker{}, c.misrouteTransfers, func(o *worker.Options) {
		o.NewEncoder = func(encoder.Settings) (encoder.Encoder, error) { return invalidEncoder{}, nil }
	})
	added := c.addJob(c.servers[0])
	c.waitUntil("the worker is disconnected", func() bool { return w.GetServer() == "" })
	require.Len(t, c.servers[0].GetStatus().Quarantined, 1)
	require.Empty(t, c.getAuthor(added.ID))
}

func TestUploadIsNotForwardedToAFailedServer(t *testing.T) {
	c := startCluster(t)
	c.servers[1].changeView(func(v *cluster.View) { v.Servers[0].State = cluster.StateDown })
	c.startWorker("one", &testWorker{}, c.misrouteTransfers)
	c.requireResult(c.addJob(c.servers[0]), "one")
	require.Zero(t, c.servers[0].writeCount.Load())
}

// peerTransport replaces the worker's bearer token, as the transport between servers does.
type peerTransport struct{}

func (peerTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	request = request.Clone(request.Context())
	request.Header.Set("Authorization", "Bearer peer-token")
	return http.DefaultTransport.RoundTrip(request)
}

func TestSliceOnADetourIsForwardedFromTheSessionsServerToItsScheduler(t *testing.T) {
	c := startCluster(t, func(o *dispatch.Options) { o.PeerClient = &http.Client{Transport: peerTransport{}} })
	owner, session, detour := c.servers[0], c.servers[1], c.servers[2]
	jobs := c.addJobs(owner, 1)
	grant := buildGrant("one", media.Slice{End: 4}, jobs...)
	result := synthetic.GenerateAll(grant.BuildRequest(), 0)[0]
	header := buildTransferHeader(signGrant(t, clusterSecret, grant), result)
	header.Set(workerproto.SessionServerHeader, session.identity.Name)
	status, text := detour.sendRequest(t, http.MethodPut, workerproto.ResultPath, header, result)
	require.Equal(t, http.StatusOK, status, text)
	owner.uploadSlice(t, jobs, media.Slice{Start: 4, End: 8}, 0)
	c.requireResult(jobs[0], "one")
}
