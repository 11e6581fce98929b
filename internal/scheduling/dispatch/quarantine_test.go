package dispatch_test

import (
	"context"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/encoding/encoder"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
	"github.com/pocket-arena/sparecast/internal/protocols/workerproto"
	"github.com/pocket-arena/sparecast/internal/scheduling/dispatch"
	"github.com/pocket-arena/sparecast/internal/scheduling/job"
	"github.com/pocket-arena/sparecast/internal/scheduling/scheduler"
	"github.com/pocket-arena/sparecast/internal/scheduling/shedding"
	"github.com/pocket-arena/sparecast/internal/worker"
)

func (s *testServer) requestSession(t *testing.T, workerName string) int {
	status, _ := s.sendRequest(t, http.MethodGet, workerproto.SessionPath, buildJoinHeader(workerName, "2-2"), nil)
	return status
}

func TestAdoptedQuarantineIsNotProlongedByItsEchoes(t *testing.T) {
	server := startCluster(t).servers[0]
	one, ending := dispatch.WorkerName{Pool: poolName, Name: "one"}, dispatch.WorkerName{Pool: poolName, Name: "ending"}
	server.AdoptQuarantines([]dispatch.Quarantine{{WorkerName: one, Remaining: time.Minute}, {WorkerName: ending, Remaining: time.Second}})
	server.AdoptQuarantines([]dispatch.Quarantine{{WorkerName: one, Remaining: time.Minute + time.Second}})
	server.SetRemoteQuarantine(nil)
	require.Equal(t, http.StatusForbidden, server.requestSession(t, "one"))
	quarantines := server.GetStatus().Quarantines
	require.Len(t, quarantines, 1)
	require.LessOrEqual(t, quarantines[0].Remaining, time.Minute)
}

func TestAdoptedQuarantineEndsTheWorkersSessionAtOnce(t *testing.T) {
	c := startCluster(t)
	server := c.servers[0]
	c.startWorker("one", &testWorker{})
	require.Equal(t, 1, server.countWorkers())
	server.AdoptQuarantines([]dispatch.Quarantine{{WorkerName: dispatch.WorkerName{Pool: poolName, Name: "one"}, Remaining: time.Minute}})
	require.Zero(t, server.countWorkers())
}

func TestServerAdmitsNoWorkerBeforeItKnowsTheQuarantines(t *testing.T) {
	var hasStatus atomic.Bool
	c := startCluster(t, func(o *dispatch.Options) { o.HasClusterStatus = hasStatus.Load })
	require.Equal(t, http.StatusServiceUnavailable, c.servers[0].requestSession(t, "one"))
	hasStatus.Store(true)
	c.startWorker("one", &testWorker{})
}

// launchPictureWorker does not wait for the session, which a failed trial can end at once.
func (c *testCluster) launchPictureWorker(name string, e encoder.Encoder) {
	c.launchWorker(name, &testWorker{}, func(o *worker.Options) {
		o.NewEncoder = func(encoder.Settings) (encoder.Encoder, error) { return e, nil }
	})
}

func (s *testServer) quarantineAbsentWorker() {
	s.AdoptQuarantines([]dispatch.Quarantine{{WorkerName: dispatch.WorkerName{Pool: poolName, Name: "absent"}, Remaining: time.Hour}})
}

func (c *testCluster) getAuthor(id job.ID) string {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.results[id].Worker
}

func TestQuarantinedWorkerPublishesNothingUnderANewName(t *testing.T) {
	c := startCluster(t)
	wrong := &pictureEncoder{hasWrongPictures: true}
	c.startPool(wrong, &pictureEncoder{}, &pictureEncoder{})
	require.Len(t, c.servers[0].GetStatus().Quarantined, 1)
	c.launchPictureWorker("renamed", wrong)
	added := c.addJob(c.servers[0])
	c.waitUntil("the new name is quarantined", func() bool { return len(c.servers[0].GetStatus().Quarantined) == 2 })
	require.NotEqual(t, "renamed", c.getAuthor(added.ID))
}

func TestQuarantinedWorkerJoinsNoOtherServerBeforeItsQuarantineArrives(t *testing.T) {
	c := startCluster(t)
	c.startPool(&pictureEncoder{hasWrongPictures: true}, &pictureEncoder{}, &pictureEncoder{})
	require.Len(t, c.servers[0].GetStatus().Quarantined, 1)
	time.Sleep(3 * timing.Report) // Longer than a failover of the worker. This cluster has no controller, and refuses the announcement for its lack of a peer token.
	require.Equal(t, 2, c.servers[1].countWorkers()+c.servers[2].countWorkers())
}

func TestWorkersOnTrialVerifyEachOther(t *testing.T) {
	c := startCluster(t)
	server := c.servers[0]
	server.quarantineAbsentWorker()
	c.launchPictureWorker("wrong", &pictureEncoder{hasWrongPictures: true})
	c.launchPictureWorker("healthy", &pictureEncoder{})
	c.waitUntil("both workers have joined", func() bool { return server.countWorkers() == 2 })
	c.requireResult(c.addJob(server), "healthy")
	c.waitUntil("both trials have verdicts", func() bool { return server.sumCounter(t, "sparecast_picture_checks_total") >= 4 })
	c.requireResult(c.addJob(server), "healthy")
}

func TestWorkerOnTrialIsAdmittedIfNoOtherCanVerifyIt(t *testing.T) {
	c := startCluster(t)
	c.servers[0].quarantineAbsentWorker()
	c.launchPictureWorker("alone", &pictureEncoder{})
	c.requireResult(c.addJob(c.servers[0]), "alone")
}

// selectiveEncoder reports an input error for all sources but one.
type selectiveEncoder struct {
	pictureEncoder
	validChecksum uint64
	failureCount  atomic.Int64
}

func (e *selectiveEncoder) Encode(ctx context.Context, request encoder.Request) ([][]byte, error) {
	if request.Describe(0).SourceChecksum != e.validChecksum {
		e.failureCount.Add(1)
		return nil, encoder.ErrInput
	}
	return e.pictureEncoder.Encode(ctx, request)
}

// addJobOfOtherChannel schedules a job of channel 2.
func (c *testCluster) addJobOfOtherChannel(server *testServer) job.ID {
	added := c.createJobs(server, 1)[0]
	added.ID.Channel = 2
	server.AddJob(added)
	return added.ID
}

func TestTrialContinuesWithAnotherChannelAfterAnUndecodableSource(t *testing.T) {
	c := startCluster(t)
	server := c.servers[0]
	server.quarantineAbsentWorker()
	valid := c.addJob(server)
	c.addJobOfOtherChannel(server)
	c.launchPictureWorker("healthy", &selectiveEncoder{validChecksum: valid.Source.Checksum})
	c.requireResult(valid, "healthy")
}

func TestTrialStartsWithTheChannelOfTheLatestResult(t *testing.T) {
	c := startCluster(t)
	server := c.servers[0]
	valid := c.addJob(server)
	c.launchPictureWorker("first", &selectiveEncoder{validChecksum: valid.Source.Checksum})
	c.waitUntil("the result has been checked", func() bool { return server.sumCounter(t, "sparecast_picture_checks_total") == 1 })
	server.quarantineAbsentWorker()
	server.CloseJob(c.addJobOfOtherChannel(server))
	second := &selectiveEncoder{validChecksum: valid.Source.Checksum}
	c.launchPictureWorker("second", second)
	c.waitUntil("the trial has been checked", func() bool { return server.sumCounter(t, "sparecast_picture_checks_total") > 1 })
	require.Zero(t, second.failureCount.Load())
}

func TestWorkerThatChangesServersGetsNoTrial(t *testing.T) {
	c := startCluster(t)
	c.launchPictureWorker("moved", &pictureEncoder{})
	c.requireResult(c.addJob(c.servers[0]), "moved")
	target := c.servers[1]
	target.quarantineAbsentWorker()
	c.servers[0].ApplyDirective(shedding.Directive{Moves: []shedding.Move{{To: target.identity.ID, Capacity: scheduler.AllCapacity}}})
	c.waitUntil("the worker has moved", func() bool { return target.countWorkers() == 1 })
	c.requireResult(c.addJob(target), "moved")
	require.EqualValues(t, 1, target.writeCount.Load())
}
