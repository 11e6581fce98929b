package dispatch_test

import (
	"math"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/cluster"
	"github.com/pocket-arena/sparecast/internal/dispatch"
	"github.com/pocket-arena/sparecast/internal/shedding"
)

func TestDelegateRunsJobsOfServerWithoutWorkers(t *testing.T) {
	c := startCluster(t)
	c.startWorker("only", &testWorker{})
	c.servers[1].ApplyDirective(shedding.Directive{Delegate: shedding.Delegate{Server: c.servers[0].identity.ID}})
	c.requireResult(c.addJob(c.servers[1]), "only")
	c.waitUntil("the delegate credits its worker", func() bool { return c.servers[0].GetStatus().Load.Capacity > 0 })
}

func TestJobsOfFailedDelegateAreRecalled(t *testing.T) {
	c := startCluster(t)
	owner, delegate := c.servers[0], c.servers[1]
	owner.ApplyDirective(shedding.Directive{Delegate: shedding.Delegate{Server: delegate.identity.ID}})
	added := c.addJob(owner)
	c.waitUntil("the delegate has the job", func() bool { return delegate.GetStatus().Load.QueuedJobCount == 1 })
	c.startWorker("local", &testWorker{})
	owner.changeView(func(view *cluster.View) { view.Servers[1].Live = false })
	c.requireResult(added, "local")
}

func TestMovesToFailedDelegateAreCancelled(t *testing.T) {
	c := startCluster(t)
	owner, delegate := c.servers[0], c.servers[1]
	w := c.startBlockedWorker("one", &testWorker{})
	c.addJob(owner)
	c.waitForEncodes(w, 1)
	owner.ApplyDirective(shedding.Directive{
		Delegate: shedding.Delegate{Server: delegate.identity.ID}, Moves: []shedding.Move{{To: delegate.identity.ID, Capacity: math.Inf(1)}},
	})
	require.Zero(t, owner.countWorkers())
	added := c.addJob(owner)
	c.waitUntil("the delegate has the job", func() bool { return delegate.GetStatus().Load.QueuedJobCount == 1 })

	owner.changeView(func(view *cluster.View) { view.Servers[1].Live = false })
	c.waitUntil("the worker counts again", func() bool { return owner.countWorkers() == 1 })
	w.encodes.open()
	c.requireResult(added, "one")
	require.Equal(t, "server-0", w.GetServer())
}

func TestJobsReachTheWorkersOfAFailedDelegateWithoutAController(t *testing.T) {
	faults := map[string]func(owner, delegate *testServer){
		"unreachable": func(_, delegate *testServer) { delegate.network.close() },
		"silent":      func(owner, _ *testServer) { owner.changeView(func(v *cluster.View) { v.Servers[2].Live = false }) },
	}
	for name, injectFault := range faults {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t)
			owner, delegate := c.servers[1], c.servers[2]
			injectFault(owner, delegate)
			owner.ApplyDirective(shedding.Directive{Delegate: shedding.Delegate{Server: delegate.identity.ID}})
			added := c.addJob(owner)
			c.waitUntil("the substitute has refused the job", func() bool { return owner.sumCounter(t, "sparecast_jobs_delegated_total") > 2 })
			require.Zero(t, c.servers[0].GetStatus().Load.OpenJobCount)
			c.startWorker("one", &testWorker{})
			c.requireResult(added, "one")
		})
	}
}

func TestServerWithWorkersKeepsItsJobsAfterAFailedDelegation(t *testing.T) {
	c := startCluster(t)
	owner, delegate := c.servers[0], c.servers[1]
	w := c.startBlockedWorker("one", &testWorker{})
	c.addJob(owner)
	c.waitForEncodes(w, 1)
	delegate.network.close()
	owner.ApplyDirective(shedding.Directive{Delegate: shedding.Delegate{Server: delegate.identity.ID}})
	c.addJob(owner)
	countDelegations := func() float64 { return owner.sumCounter(t, "sparecast_jobs_delegated_total") }
	c.waitUntil("the job has been delegated", func() bool { return countDelegations() > 0 })
	start, firstCount := time.Now(), countDelegations()
	c.waitUntil("the job has been delegated again", func() bool { return countDelegations() > firstCount })
	require.Greater(t, time.Since(start), time.Second, "a call and its retry delay take only 600 ms")
}

// partitionedTransport lets a request to a blocked server wait for its timeout.
type partitionedTransport struct {
	blockedURLs  sync.Map
	requestCount atomic.Int64
}

func (p *partitionedTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	p.requestCount.Add(1)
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
	delegate.ApplyDirective(shedding.Directive{Delegate: shedding.Delegate{Server: delegate.identity.ID}})
	c.waitUntil("the delegate has probed both servers six times", func() bool { return transport.requestCount.Load() >= 12 })
	require.Equal(t, "server-0", w.GetServer(), "one slow server does not isolate the delegate")

	transport.blockedURLs.Store(c.servers[2].identity.PeerURL, true)
	c.waitUntil("the worker has joined another server", func() bool { return c.servers[1].countWorkers()+c.servers[2].countWorkers() == 1 })
	require.True(t, delegate.BuildReport().Draining)
	w.encodes.open()
	c.requireResult(added, "one")
	require.EqualValues(t, 1, w.startedCount.Load())

	delegate.ApplyDirective(shedding.Directive{Delegate: shedding.Delegate{Server: c.servers[1].identity.ID}})
	c.waitUntil("the former delegate asks for workers again", func() bool { return !delegate.BuildReport().Draining })
	c.startWorker("two", &testWorker{})
}
