package scheduler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/scheduling/job"
)

// startLargeJob returns a job that has just started on the slower of two workers, because the faster one was busy.
func startLargeJob(t *testing.T) (*fixture, job.Bundle) {
	f := newFixture(t)
	f.addMeasuredWorkers(1, 1.4)
	f.SetSlots(f.time, 2, 0)
	id := f.addJob(3, 4*time.Second, timeout)
	f.requireAssignment(f.takeActions(), 1, id)
	f.SetSlots(f.time, 2, 1)
	return f, id
}

func TestSilentWorkerIsHedgedAndThenExpires(t *testing.T) {
	f, id := startLargeJob(t)
	delete(f.heartbeats, 1)
	f.requireAssignment(f.advance(500*time.Millisecond), 2, id)
	require.Equal(t, []step{{ActionCancel, 1, id}}, summarizeActions(f.advance(600*time.Millisecond)))
	require.InEpsilon(t, 1.4*unitSpeed, f.GetLoad(f.time).Capacity, 0.01)
	f.RecordHeartbeat(f.time, 1, nil)
	require.InEpsilon(t, 2.4*unitSpeed, f.GetLoad(f.time).Capacity, 0.01)
}

func TestStalledServerExpiresNoLease(t *testing.T) {
	f, _ := startLargeJob(t)
	f.time += 2 * time.Second
	f.Tick(f.time)
	require.Empty(t, f.takeActions())
	require.Equal(t, 2, f.GetLoad(f.time).WorkerCount)
}

func TestIrregularHeartbeatsExtendTheLease(t *testing.T) {
	f := newFixture(t)
	f.addMeasuredWorkers(1)
	delete(f.heartbeats, 1)
	for _, silence := range []time.Duration{800 * time.Millisecond, 1400 * time.Millisecond, 2 * time.Second} {
		f.advance(silence)
		require.Equal(t, 1, f.GetLoad(f.time).WorkerCount, "after %v", silence)
		f.RecordHeartbeat(f.time, 1, nil)
	}
	f.advance(DefaultLeaseDuration + 2*maxLeaseExtension)
	require.Zero(t, f.GetLoad(f.time).WorkerCount)
}

func TestStalledEncodeIsHedgedAndAborted(t *testing.T) {
	f, id := startLargeJob(t)
	f.heartbeats[1] = []Progress{{id, 0.01}}
	steps := summarizeActions(f.advance(2 * time.Second))
	require.Equal(t, step{ActionAssign, 2, id}, steps[0])
	require.Contains(t, steps, step{ActionCancel, 1, id})
	require.Less(t, f.workersByID[1].speed, unitSpeed/2)
}

func TestFirstResultCancelsTheOtherAttempt(t *testing.T) {
	f, id := startLargeJob(t)
	delete(f.heartbeats, 1)
	f.requireAssignment(f.advance(500*time.Millisecond), 2, id)
	f.deliverResult(1, id, 500*time.Millisecond)
	require.Equal(t, []step{{ActionCancel, 2, id}}, summarizeActions(f.takeActions()))
}

func TestPreemptionNoticeMovesOnlyJobsThatDoNotFit(t *testing.T) {
	f, id := startLargeJob(t)
	f.NotifyPreemption(f.time, 1, 5*time.Second)
	require.Empty(t, f.takeActions())
	require.Equal(t, 1, f.GetLoad(f.time).WorkerCount)
	f.NotifyPreemption(f.time, 1, 3*time.Second)
	require.Equal(t, []step{{ActionCancel, 1, id}, {ActionAssign, 2, id}}, summarizeActions(f.takeActions()))
}

func TestWorkerWithoutSlotsGetsNoJobs(t *testing.T) {
	f := newFixture(t)
	f.addMeasuredWorkers(1)
	f.SetSlots(f.time, 1, 0)
	id := f.addJob(0, time.Second, timeout)
	require.Empty(t, f.advance(time.Second))
	f.SetSlots(f.time, 1, 1)
	f.requireAssignment(f.takeActions(), 1, id)
}

func TestWorkerUnderNoticeTakesWaitingJobsThatFit(t *testing.T) {
	f := newFixture(t)
	f.addMeasuredWorkers(1)
	f.NotifyPreemption(f.time, 1, 2*time.Second)
	f.addJob(2, 3*time.Second, timeout)
	fitting := f.addJob(1, time.Second, timeout)
	f.requireAssignment(f.advance(2*sweepInterval), 1, fitting)
}
