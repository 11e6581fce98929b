package dispatch_test

import (
	"fmt"
	"math"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/cluster"
	"github.com/pocket-arena/sparecast/internal/protocols/workerproto"
	"github.com/pocket-arena/sparecast/internal/scheduling/shedding"
	"github.com/pocket-arena/sparecast/internal/worker"
)

func TestRunningJobSurvivesLossOfItsServer(t *testing.T) {
	faults := map[string]func(*testServer){
		"pause":       func(s *testServer) { s.network.close() },
		"quorum loss": func(s *testServer) { s.changeView(func(v *cluster.View) { v.HasQuorum = false }) },
		"drain": func(s *testServer) {
			s.changeView(func(v *cluster.View) { v.Servers[0].State = cluster.StateDraining })
		},
	}
	for name, injectFault := range faults {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t)
			w := c.startBlockedWorker("one", &testWorker{})
			added := c.addJob(c.servers[0])
			c.waitForEncodes(w, 1)

			injectFault(c.servers[0])
			c.waitUntil("the worker has joined a server whose address it was not given", func() bool {
				return c.servers[1].countWorkers()+c.servers[2].countWorkers() == 1
			})
			w.encodes.open()
			c.requireResult(added, "one")
			require.EqualValues(t, 1, w.startedCount.Load())
			require.Zero(t, c.servers[0].writeCount.Load())
		})
	}
}

func TestUploadToPausedServerIsRetriedOnAnother(t *testing.T) {
	c := startCluster(t)
	w := c.startBlockedWorker("one", &testWorker{})
	added := c.addJob(c.servers[0])
	c.waitForEncodes(w, 1)
	c.servers[0].network.close()
	w.encodes.open()
	c.requireResult(added, "one")
	require.Equal(t, "server-0", w.listUploads()[0].Server)
	require.Zero(t, w.listUploads()[0].Status)
}

func TestDrainingServerSpreadsItsWorkers(t *testing.T) {
	c := startCluster(t)
	for index := range 10 {
		c.startWorker(fmt.Sprint("worker-", index), &testWorker{})
	}
	c.waitUntil("all workers are attached", func() bool { return c.servers[0].countWorkers() == 10 })
	c.servers[0].changeView(func(v *cluster.View) { v.Servers[0].State = cluster.StateDraining })
	c.waitUntil("each other server has half", func() bool { return c.servers[1].countWorkers() == 5 && c.servers[2].countWorkers() == 5 })
	require.True(t, c.servers[0].BuildReport().Draining)
}

func TestWorkerObeysMove(t *testing.T) {
	for _, usesBalancer := range []bool{false, true} {
		t.Run(fmt.Sprint("balancer=", usesBalancer), func(t *testing.T) {
			c := startCluster(t)
			address := c.servers[0].identity.PublicURL
			if usesBalancer {
				address = startBalancer(c)
			}
			w := c.startWorker("one", &testWorker{}, func(o *worker.Options) { o.Servers = []string{address} })
			c.requireResult(c.addJob(c.servers[0]), "one")

			target := c.servers[2]
			c.servers[0].ApplyDirective(shedding.Directive{Moves: []shedding.Move{{To: target.identity.ID, Capacity: math.Inf(1)}}})
			c.waitUntil("the worker has moved", func() bool { return w.GetServer() == "server-2" })
			c.requireResult(c.addJob(target), "one")
			require.EqualValues(t, 1, target.writeCount.Load(), "transfers follow the control stream")
		})
	}
}

// startBalancer routes on workerproto.ServerHeader, by default to the first server. It makes the
// servers' own URLs unusable, as they are for a worker outside their network.
func startBalancer(c *testCluster) string {
	backends := make(map[string]*url.URL)
	for index, s := range c.servers {
		backend, err := url.Parse(s.identity.PublicURL)
		require.NoError(c.t, err)
		backends[s.identity.Name] = backend
		for _, viewer := range c.servers {
			viewer.changeView(func(v *cluster.View) { v.Servers[index].PublicURL += "/unreachable" })
		}
	}
	backends[""] = backends["server-0"]
	balancer := httptest.NewServer(&httputil.ReverseProxy{
		Transport: &http.Transport{DisableKeepAlives: true},
		Rewrite:   func(r *httputil.ProxyRequest) { r.SetURL(backends[r.In.Header.Get(workerproto.ServerHeader)]) },
	})
	c.t.Cleanup(balancer.Close)
	return balancer.URL
}
