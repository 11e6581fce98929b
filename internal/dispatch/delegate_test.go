package dispatch_test

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/cluster"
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

func TestDelegateIsRetriedAfterATransientFailure(t *testing.T) {
	c := startCluster(t)
	owner, delegate := c.servers[1], c.servers[2]
	delegate.network.close()
	owner.ApplyDirective(shedding.Directive{Delegate: shedding.Delegate{Server: delegate.identity.ID}})
	c.addJob(owner)
	c.waitUntil("a substitute has been tried", func() bool { return owner.sumCounter(t, "sparecast_jobs_delegated_total") > 1 })
	delegate.network.open()
	c.addJob(owner)
	c.waitUntil("the delegate has both jobs", func() bool { return delegate.GetStatus().Load.QueuedJobCount == 2 })
}
