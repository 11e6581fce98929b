package dispatch_test

import (
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/cluster"
	"github.com/pocket-arena/sparecast/internal/encoding/synthetic"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/protocols/workerproto"
	"github.com/pocket-arena/sparecast/internal/scheduling/job"
	"github.com/pocket-arena/sparecast/internal/storage/object"
	"github.com/pocket-arena/sparecast/internal/worker"
)

// uploadSlice sends a slice of the jobs as a worker does, and returns the response.
func (s *testServer) uploadSlice(t *testing.T, jobs []job.Job, slice media.Slice, salt uint64) (int, string) {
	grant := buildGrant("one", slice, jobs...)
	results := synthetic.GenerateAll(grant.BuildRequest(), salt)
	var body []byte
	for _, result := range results {
		body = append(body, result...)
	}
	return s.sendRequest(t, http.MethodPut, workerproto.ResultPath, buildTransferHeader(signGrant(t, clusterSecret, grant), results...), body)
}

func (c *testCluster) addJobs(server *testServer, renditionCount int) []job.Job {
	jobs := c.createJobs(server, renditionCount)
	for _, added := range jobs {
		server.AddJob(added)
	}
	return jobs
}

func TestSlicesMeetAtTheOwnerAndAreStoredOnce(t *testing.T) {
	c := startCluster(t)
	owner := c.servers[0]
	jobs := c.addJobs(owner, 2)
	// The second overlaps the others, as the slice of an earlier owner's worker may.
	for index, slice := range []media.Slice{{Start: 4, End: 8}, {Start: 1, End: 5}, {End: 2}} {
		_, text := c.servers[index].uploadSlice(t, jobs, slice, 0)
		require.JSONEq(t, `{"outcomes": [{"status": 202}, {"status": 202}]}`, text)
	}
	require.Zero(t, owner.writeCount.Load())

	status, text := c.servers[1].uploadSlice(t, jobs, media.Slice{Start: 2, End: 4}, 0)
	require.Equal(t, http.StatusOK, status, text)
	for _, added := range jobs {
		c.requireResult(added, "one")
	}
	require.EqualValues(t, 2, owner.writeCount.Load())

	status, _ = c.servers[2].uploadSlice(t, jobs, media.Slice{End: 4}, 7)
	require.Equal(t, http.StatusGone, status, "a zombie's slice is refused")
	c.requireResult(jobs[0], "one")
}

func TestClosedJobDoesNotAffectTheRestOfItsBundle(t *testing.T) {
	c := startCluster(t)
	server := c.servers[0]
	jobs := c.addJobs(server, 2)
	require.NoError(t, c.decideJob(jobs[0].ID, func() {}))
	_, text := server.uploadSlice(t, jobs, media.Slice{End: 8}, 0)
	require.Regexp(t, `"status":410.*"status":201`, text)
	c.requireResult(jobs[1], "one")
	require.EqualValues(t, 1, server.writeCount.Load())
}

func TestSlicesOfAClosedJobReleaseTheirMemory(t *testing.T) {
	c := startCluster(t)
	server := c.servers[0]
	jobs := c.addJobs(server, 1)
	getUsedBytes := func() int64 { return server.node.GetStatus().MemoryBytes }
	c.waitUntil("the source's write has ended", func() bool { return getUsedBytes() == 0 })
	server.uploadSlice(t, jobs, media.Slice{End: 4}, 0)
	require.Positive(t, getUsedBytes())
	require.NoError(t, c.decideJob(jobs[0].ID, func() {}))
	c.waitUntil("the slice is released", func() bool { return getUsedBytes() == 0 })
}

func TestSliceFetchesOnlyItsPartOfTheSource(t *testing.T) {
	c := startCluster(t)
	granted := c.addJobs(c.servers[0], 1)[0]
	capability := signGrant(t, clusterSecret, buildGrant("one", media.Slice{End: 4}, granted))
	_, input := c.servers[0].sendRequest(t, http.MethodGet, workerproto.InputPath+"0", buildTransferHeader(capability), nil)
	require.Len(t, input, granted.Source.Size/2)
	require.NotEqual(t, granted.Source.Checksum, object.ComputeChecksum([]byte(input)))
}

func TestReclaimedJobGetsItsNewDeadline(t *testing.T) {
	c := startCluster(t)
	server := c.servers[0]
	added := c.createJobs(server, 1)[0]
	urgent := added
	urgent.Deadline -= testTimeout - workerproto.HeartbeatInterval
	server.AddJob(urgent)
	c.waitUntil("the job is abandoned", func() bool { return server.GetStatus().Load.QueuedJobCount == 0 })
	server.AddJob(added)
	c.startWorker("one", &testWorker{})
	c.requireResult(added, "one")
}

func TestWorkerSendsItsSliceAgainAfterTheLossOfItsServer(t *testing.T) {
	c := startCluster(t)
	lost, successor := c.servers[1], c.servers[0]
	lost.setDelegate(lost)
	jobs := c.createJobs(lost, 4)[1:] // A new pool would run the lowest rendition alone and whole.
	for _, added := range jobs {
		lost.AddJob(added)
	}
	w := &testWorker{maxEncodeCount: 1}
	c.launchWorker("one", w, func(o *worker.Options) { o.Servers = []string{lost.identity.PublicURL} })
	c.waitUntil("the first slice is held", func() bool { return len(w.listUploads()) == len(jobs) })
	first := w.firstSlice.Load()
	require.False(t, first.IsWhole())

	for _, added := range jobs {
		successor.AddJob(added)
	}
	successor.uploadSlice(t, jobs, media.Slice{Start: first.End, End: media.SliceUnitCount}, 0)
	lost.changeView(func(v *cluster.View) { v.HasQuorum = false })
	for _, added := range jobs {
		c.requireResult(added, "one")
	}
}

func TestForwardingEndsWhenItsTargetHasFailed(t *testing.T) {
	c := startCluster(t)
	server, delegate := c.servers[1], c.servers[2]
	isForwarded := make(chan struct{})
	silent := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		_, _ = io.Copy(io.Discard, r.Body)
		close(isForwarded)
		<-r.Context().Done()
	}))
	t.Cleanup(silent.Close)
	server.changeView(func(v *cluster.View) { v.Servers[2].PeerURL = silent.URL })
	server.setDelegate(delegate)
	go func() {
		<-isForwarded
		server.changeView(func(v *cluster.View) { v.Servers[2].State = cluster.StateDown })
	}()
	status, text := server.uploadSlice(t, c.createJobs(c.servers[0], 1), media.Slice{End: 4}, 0)
	require.Equal(t, http.StatusServiceUnavailable, status)
	require.Contains(t, text, "no longer schedules")
}
