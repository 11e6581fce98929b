package dispatch_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/scheduling/dispatch"
)

func TestOverloadedServerGivesUpAllButTheLowestRendition(t *testing.T) {
	c := startCluster(t, func(o *dispatch.Options) { o.IsOverloaded = func() bool { return true } })
	server := c.servers[0]
	w := c.startWorker("one", &testWorker{})
	higher, lowest := c.createJobs(server, 2)[1], c.createJobs(server, 1)[0]
	server.AddJob(higher)
	c.waitUntil("the higher job is assigned", func() bool { return server.sumCounter(t, "sparecast_jobs_assigned_total") > 0 })
	server.AddJob(lowest)
	c.requireResult(lowest, "one")
	require.EqualValues(t, 1, server.fetchCount.Load())
	c.waitUntil("the worker has the answer to its upload", func() bool { return len(w.listUploads()) > 0 })
	require.Len(t, w.listUploads(), 1)
}
