package dispatch_test

import (
	"bytes"
	"io"
	"math"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/cluster"
	"github.com/pocket-arena/sparecast/internal/scheduling/dispatch"
	"github.com/pocket-arena/sparecast/internal/scheduling/shedding"
)

func (s *testServer) setDelegate(delegate *testServer) {
	s.ApplyDirective(shedding.Directive{Delegate: shedding.Delegate{Server: delegate.identity.ID}})
}

func TestDelegateRunsJobsOfServerWithoutWorkers(t *testing.T) {
	c := startCluster(t)
	c.startWorker("only", &testWorker{})
	c.servers[1].setDelegate(c.servers[0])
	c.requireResult(c.addJob(c.servers[1]), "only")
	c.waitUntil("the delegate credits its worker", func() bool { return c.servers[0].GetStatus().Load.Capacity > 0 })
}

func TestJobsOfFailedDelegateAreRecalled(t *testing.T) {
	c := startCluster(t)
	owner, delegate := c.servers[0], c.servers[1]
	owner.setDelegate(delegate)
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

func TestLowestJobsFindAWorkerWithoutAController(t *testing.T) {
	faults := map[string]func(owner, other *testServer){
		"no delegate":          func(_, other *testServer) { other.network.close() },
		"unreachable delegate": func(owner, other *testServer) { other.network.close(); owner.setDelegate(other) },
		"silent delegate": func(owner, other *testServer) {
			owner.changeView(func(v *cluster.View) { v.Servers[2].Live = false })
			owner.setDelegate(other)
		},
		"owner is the delegate and drains": func(owner, other *testServer) {
			other.network.close()
			owner.changeView(func(v *cluster.View) { v.Servers[1].Draining = true })
			owner.setDelegate(owner)
		},
	}
	for name, injectFault := range faults {
		t.Run(name, func(t *testing.T) {
			var transport partitionedTransport
			c := startCluster(t, func(options *dispatch.Options) { options.PeerClient = &http.Client{Transport: &transport} })
			owner, substitute := c.servers[1], c.servers[0]
			injectFault(owner, c.servers[2])
			jobs := c.createJobs(owner, 2)
			owner.AddJob(jobs[0])
			owner.AddJob(jobs[1])
			c.waitUntil("the servers have asked each other for workers", func() bool { return transport.substituteCallCount.Load() > 20 })
			require.Zero(t, substitute.GetStatus().Load.OpenJobCount)
			c.startWorker("one", &testWorker{})
			c.requireResult(jobs[0], "one")
			c.requireResult(jobs[1], "one")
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
	owner.setDelegate(delegate)
	c.addJob(owner)
	countDelegations := func() float64 { return owner.sumCounter(t, "sparecast_jobs_delegated_total") }
	c.waitUntil("the job has been delegated", func() bool { return countDelegations() > 0 })
	start, firstCount := time.Now(), countDelegations()
	c.waitUntil("the job has been delegated again", func() bool { return countDelegations() > firstCount })
	require.Greater(t, time.Since(start), time.Second, "a call and its retry delay take only 600 ms")
}

func TestDelegateIsRetriedAfterATransientFailure(t *testing.T) {
	c := startCluster(t)
	owner, delegate := c.servers[1], c.servers[2]
	delegate.network.close()
	owner.setDelegate(delegate)
	c.addJob(owner)
	c.waitUntil("the call has been repeated", func() bool { return owner.sumCounter(t, "sparecast_jobs_delegated_total") > 1 })
	delegate.network.open()
	c.addJob(owner)
	c.waitUntil("the delegate has both jobs", func() bool { return delegate.GetStatus().Load.QueuedJobCount == 2 })
}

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
