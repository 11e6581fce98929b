package dispatch_test

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/encoding/encoder"
	"github.com/pocket-arena/sparecast/internal/encoding/synthetic"
	"github.com/pocket-arena/sparecast/internal/scheduling/job"
	"github.com/pocket-arena/sparecast/internal/storage/object"
	"github.com/pocket-arena/sparecast/internal/worker"
)

func TestSyntheticEncoderProducesAcceptedResultAndCapacity(t *testing.T) {
	c := startCluster(t)
	server := c.servers[0]
	c.startWorker("one", &testWorker{}, func(o *worker.Options) { o.NewEncoder = synthetic.NewFromSettings })
	c.requireResult(c.addJob(server), "one")

	c.waitUntil("the result has proven capacity", func() bool { return server.GetStatus().Load.Capacity > 0 })
	require.Equal(t, poolName, server.GetStatus().Pools[0].Name)
	require.EqualValues(t, 1, server.sumCounter(t, "sparecast_jobs_assigned_total"))
}

func TestJobsOfOneSegmentShareOneFetchAndEncode(t *testing.T) {
	c := startCluster(t)
	server := c.servers[0]
	w := c.startWorker("one", &testWorker{})
	c.requireResult(c.addJob(server), "one") // A new pool runs the lowest rendition alone.
	w.SetSlots(0)
	c.waitUntil("the slot is withdrawn", func() bool { return server.GetStatus().Load.SlotCount == 0 })
	jobs := c.createJobs(server, 4)
	for index := range jobs {
		jobs[index].Info.Duration /= 16 // Too short for slices, whatever speed has been measured.
		server.AddJob(jobs[index])
	}
	w.SetSlots(4)
	for _, added := range jobs {
		c.requireResult(added, "one")
	}
	require.EqualValues(t, 2, server.fetchCount.Load())
	require.EqualValues(t, 2, w.startedCount.Load())
}

func TestEncoderReceivesPrerollInOrder(t *testing.T) {
	c := startCluster(t)
	server := c.servers[0]
	w := c.startWorker("one", &testWorker{})
	preroll := []object.Ref{c.createJobs(server, 1)[0].Source, c.createJobs(server, 1)[0].Source}
	dependent := c.createJobs(server, 1)[0]
	dependent.Preroll = preroll
	server.AddJob(dependent)
	c.requireResult(dependent, "one")

	request := w.lastRequest.Load()
	require.Len(t, request.Preroll, 2)
	for index, data := range append(request.Preroll, request.Source) {
		require.Equal(t, append(preroll, dependent.Source)[index].Checksum, object.ComputeChecksum(data))
	}
}

func TestClosingJobCancelsItsEncode(t *testing.T) {
	c := startCluster(t)
	w := c.startBlockedWorker("one", &testWorker{})
	closed := c.addJob(c.servers[0])
	c.waitForEncodes(w, 1)
	require.NoError(t, c.decideJob(closed.ID, func() {}))
	c.waitForEncodes(w, 0)

	w.encodes.open()
	next := c.addJob(c.servers[0])
	c.requireResult(next, "one")
	require.False(t, slices.ContainsFunc(w.listUploads(), func(u worker.Upload) bool { return u.Job == closed.ID }))
}

func TestZombieWithDifferentValidBytesIsRefusedBeforeStorage(t *testing.T) {
	c := startCluster(t)
	server := c.servers[0]
	zombie := c.startBlockedWorker("zombie", &testWorker{salt: 7})
	added := c.addJob(server)
	c.waitForEncodes(zombie, 1)
	zombie.network.close()
	c.waitUntil("the lease has expired", func() bool { return server.sumCounter(t, "sparecast_leases_expired_total") == 1 })
	c.startWorker("successor", &testWorker{})
	c.requireResult(added, "successor")

	zombie.encodes.open()
	c.waitForEncodes(zombie, 0)
	zombie.network.open()
	c.waitUntil("the late result is refused", func() bool {
		return slices.ContainsFunc(zombie.listUploads(), func(u worker.Upload) bool { return u.Status == http.StatusGone })
	})
	c.requireResult(added, "successor")
	require.EqualValues(t, 1, server.writeCount.Load()+c.servers[1].writeCount.Load()+c.servers[2].writeCount.Load())
	require.Empty(t, server.GetStatus().Quarantined, "a late result is not misbehaviour")
}

func TestFailedAttemptIsRetriedOnAnotherWorker(t *testing.T) {
	c := startCluster(t)
	faulty := c.startBlockedWorker("faulty", &testWorker{encodeError: errors.New("out of memory")})
	added := c.addJob(c.servers[0])
	c.waitForEncodes(faulty, 1)
	c.startWorker("healthy", &testWorker{})
	faulty.encodes.open()
	c.requireResult(added, "healthy")
	require.Empty(t, faulty.listUploads())
}

func TestInvalidInputIsRejectedWithoutPenalty(t *testing.T) {
	c := startCluster(t)
	for _, name := range []string{"one", "two"} {
		c.startWorker(name, &testWorker{encodeError: fmt.Errorf("%w: no keyframe", encoder.ErrInput)})
	}
	added := c.addJob(c.servers[0])
	c.waitUntil("the input is rejected", func() bool {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		return slices.Equal(c.rejectedInputs, []job.ID{added.ID})
	})
	require.Zero(t, c.servers[0].writeCount.Load())
	c.waitUntil("both workers are usable", func() bool { return c.servers[0].countWorkers() == 2 })
}

func TestNoticeFinishesJobThatFits(t *testing.T) {
	c := startCluster(t)
	w := c.startBlockedWorker("leaving", &testWorker{})
	running := c.addJob(c.servers[0])
	c.waitForEncodes(w, 1)
	w.Preempt(time.Hour)
	c.waitUntil("the worker is no longer capacity", func() bool { return c.servers[0].countWorkers() == 0 })
	c.startWorker("successor", &testWorker{})
	c.waitUntil("the successor is capacity", func() bool { return c.servers[0].countWorkers() == 1 })
	later := c.addJob(c.servers[0])
	w.encodes.open()
	require.NoError(t, <-w.stopped)
	c.requireResult(running, "leaving")
	require.EqualValues(t, 1, w.startedCount.Load())
	c.requireResult(later, "successor")
}

func TestNoticeReturnsJobThatDoesNotFit(t *testing.T) {
	c := startCluster(t)
	w := c.startBlockedWorker("leaving", &testWorker{})
	added := c.addJob(c.servers[0])
	c.waitForEncodes(w, 1)
	w.Preempt(50 * time.Millisecond)
	require.NoError(t, <-w.stopped)
	c.startWorker("successor", &testWorker{})
	c.requireResult(added, "successor")
	require.Empty(t, w.listUploads())
}

func TestWorkerWithoutSlotsGetsNoJob(t *testing.T) {
	c := startCluster(t)
	server := c.servers[0]
	w := c.startWorker("one", &testWorker{})
	c.waitUntil("the slot is known", func() bool { return server.GetStatus().Load.SlotCount == 1 })
	w.SetSlots(0)
	c.waitUntil("the slot is withdrawn", func() bool { return server.GetStatus().Load.SlotCount == 0 })
	added := c.addJob(server)
	require.Equal(t, 1, server.GetStatus().Load.QueuedJobCount)
	w.SetSlots(2)
	c.requireResult(added, "one")
}

func TestJobThatAnotherOwnerDecidedIsNotRetried(t *testing.T) {
	c := startCluster(t)
	w := c.startBlockedWorker("one", &testWorker{})
	added := c.addJob(c.servers[0])
	c.waitForEncodes(w, 1)
	c.mutex.Lock()
	delete(c.openJobs, added.ID)
	c.mutex.Unlock()
	w.encodes.open()
	c.waitUntil("the result is refused", func() bool { return len(w.listUploads()) == 1 })
	require.Equal(t, http.StatusGone, w.listUploads()[0].Status)
	require.Zero(t, c.servers[0].GetStatus().Load.OpenJobCount)
}
