package dispatch_test

import (
	"context"
	"net"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/cluster"
	"github.com/pocket-arena/sparecast/internal/scheduling/scheduler"
	"github.com/pocket-arena/sparecast/internal/scheduling/shedding"
	"github.com/pocket-arena/sparecast/internal/worker"
)

func (s *testServer) setDelegate(delegate *testServer) {
	s.ApplyDirective(shedding.Directive{Scheduler: shedding.Assignment{Server: delegate.identity.ID, IsSole: true}})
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
	owner.changeView(func(view *cluster.View) { view.Servers[1].State = cluster.StateDown })
	c.requireResult(added, "local")
}

func TestControllersServerRunsTheJobsOfAServerWithoutWorkersOrDelegate(t *testing.T) {
	faults := map[string]func(owner, other *testServer){
		"no delegate": func(_, _ *testServer) {},
		"failed delegate": func(owner, other *testServer) {
			owner.changeView(func(v *cluster.View) { v.Servers[2].State = cluster.StateDown })
			owner.setDelegate(other)
		},
		"owner is the delegate and drains": func(owner, _ *testServer) {
			owner.changeView(func(v *cluster.View) { v.Servers[1].State = cluster.StateDraining })
			owner.setDelegate(owner)
		},
	}
	for name, injectFault := range faults {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t)
			injectFault(c.servers[1], c.servers[2])
			jobs := c.addJobs(c.servers[1], 2)
			c.startWorker("one", &testWorker{})
			c.requireResult(jobs[0], "one")
			c.requireResult(jobs[1], "one")
		})
	}
}

func TestRunningJobMovesToTheDelegateWithItsWorker(t *testing.T) {
	c := startCluster(t)
	owner, delegate := c.servers[0], c.servers[1]
	w := c.startBlockedWorker("one", &testWorker{})
	added := c.addJob(owner)
	c.waitForEncodes(w, 1)
	directive := shedding.Directive{Scheduler: shedding.Assignment{Server: delegate.identity.ID, IsSole: true}}
	delegate.ApplyDirective(directive)
	directive.Moves = []shedding.Move{{To: delegate.identity.ID, Capacity: scheduler.AllCapacity}}
	owner.ApplyDirective(directive)
	c.waitUntil("the delegate has adopted the attempt", func() bool { return delegate.sumCounter(t, "sparecast_attempts_adopted_total") == 1 })
	w.encodes.open()
	c.requireResult(added, "one")
	require.EqualValues(t, 1, w.startedCount.Load())
}

func TestDelegateIsRetriedAfterATransientFailure(t *testing.T) {
	c := startCluster(t)
	owner, delegate := c.servers[1], c.servers[2]
	delegate.network.close()
	owner.setDelegate(delegate)
	delegate.setDelegate(delegate)
	c.addJob(owner)
	c.waitUntil("the call has been repeated", func() bool { return owner.sumCounter(t, "sparecast_jobs_delegated_total") > 1 })
	delegate.network.open()
	c.addJob(owner)
	c.waitUntil("the delegate has both jobs", func() bool { return delegate.GetStatus().Load.QueuedJobCount == 2 })
}

func TestWorkerThatCannotReachTheDelegateStaysAndIsReported(t *testing.T) {
	c := startCluster(t)
	server, delegate := c.servers[0], c.servers[1]
	c.startWorker("one", &testWorker{}, func(o *worker.Options) {
		o.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
			if "http://"+address != server.identity.PublicURL {
				return nil, syscall.EHOSTUNREACH
			}
			return new(net.Dialer).DialContext(ctx, network, address)
		}
	})
	directive := shedding.Directive{Moves: []shedding.Move{{To: delegate.identity.ID, Capacity: scheduler.AllCapacity}}}
	c.waitUntil("the server keeps the worker, and reports it", func() bool {
		server.ApplyDirective(directive)
		return server.BuildReport().Load.Unreachable[delegate.identity.ID] == 1
	})
	c.requireResult(c.addJob(server), "one")
}
