package dispatch_test

import (
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/scheduling/dispatch"
	"github.com/pocket-arena/sparecast/internal/scheduling/shedding"
)

func getCPUBottleneck() shedding.Bottleneck { return shedding.BottleneckCPU }

func TestOverloadedServerKeepsTheJobsOfProtectedChannels(t *testing.T) {
	c := startCluster(t, func(o *dispatch.Options) {
		o.GetBottleneck, o.IsProtected = getCPUBottleneck, func(channel.ID) bool { return true }
	})
	c.startWorker("one", &testWorker{})
	c.requireResult(c.addJobs(c.servers[0], 2)[1], "one")
}

func TestOverloadedServerGivesUpAllButTheLowestRendition(t *testing.T) {
	var isSaturated atomic.Bool
	c := startCluster(t, func(o *dispatch.Options) {
		o.GetBottleneck = func() shedding.Bottleneck {
			if isSaturated.Load() {
				return shedding.BottleneckCPU
			}
			return ""
		}
	})
	server := c.servers[0]
	higher, lowest := c.createJobs(server, 2)[1], c.createJobs(server, 1)[0]
	server.AddJob(higher)
	server.GetStatus() // Runs the posted AddJob.
	isSaturated.Store(true)
	w := c.startWorker("one", &testWorker{})
	c.waitUntil("the higher job is assigned", func() bool { return server.sumCounter(t, "sparecast_jobs_assigned_total") > 0 })
	server.AddJob(lowest)
	c.requireResult(lowest, "one")
	require.EqualValues(t, 1, server.fetchCount.Load())
	c.waitUntil("the worker has the answer to its upload", func() bool { return len(w.listUploads()) > 0 })
	require.Len(t, w.listUploads(), 1)
}

func TestOverloadedServerAssignsOnlyTheLowestRendition(t *testing.T) {
	c := startCluster(t, func(o *dispatch.Options) { o.GetBottleneck = getCPUBottleneck })
	server := c.servers[0]
	jobs := c.addJobs(server, 2)
	w := c.startWorker("one", &testWorker{})
	c.requireResult(jobs[0], "one")
	c.waitUntil("the worker has the answer to its upload", func() bool { return len(w.listUploads()) > 0 })
	require.Len(t, w.listUploads(), 1)
	require.EqualValues(t, 1, server.sumCounter(t, "sparecast_jobs_assigned_total"))
}
