package scheduler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/scheduling/job"
)

func TestDelegatedJobWaitsUntilItIsRecalled(t *testing.T) {
	f := newFixture(t)
	closed, open := f.addJob(0, time.Second, timeout), f.addJob(0, time.Second, timeout)
	require.Len(t, f.DelegateJobs(f.time), 2)
	require.Empty(t, f.DelegateJobs(f.time))
	f.addWorker(1, 2)
	require.Empty(t, f.advance(time.Second))
	f.CloseJob(f.time, closed.GetJob(0))
	f.RecallJobs(f.time)
	f.requireAssignment(f.takeActions(), 1, open)
}

func TestJobThatIsDelegatedBackRuns(t *testing.T) {
	f := newFixture(t)
	id := f.addJob(0, time.Second, timeout)
	f.AddDelegatedJob(f.time, f.DelegateJobs(f.time)[0])
	f.addWorker(1, 1)
	f.requireAssignment(f.takeActions(), 1, id)
}

func TestRepeatedDelegationDoesNotReopenAFinishedJob(t *testing.T) {
	f := newFixture(t)
	f.addMeasuredWorkers(1)
	j := f.newJob(0, time.Second, timeout)
	f.AddDelegatedJob(f.time, j)
	f.deliverResult(1, f.takeActions()[0].Bundle, time.Second)
	f.AddDelegatedJob(f.time, j)
	require.Empty(t, f.takeActions())
	f.AddJob(f.time, j)
	require.Len(t, f.takeActions(), 1, "the owner reopens a job whose commit was lost")
}

func TestInheritedAttemptsLeaveTheOtherSlotsUsable(t *testing.T) {
	f := newFixture(t)
	hello := Worker{ID: 1, Slots: 2 * initialSlotLimit}
	for range initialSlotLimit {
		hello.Running = append(hello.Running, Progress{Bundle: job.NewBundle(f.newJob(0, time.Second, timeout).ID)})
	}
	f.AddWorker(f.time, hello)
	id := f.addJob(0, time.Second, timeout)
	f.requireAssignment(f.takeActions(), 1, id)
}

func TestBundlesThatAwaitTheirUploadRaiseTheSlotLimit(t *testing.T) {
	const heldCount = 20
	f := newFixture(t)
	hello := Worker{ID: 1, Slots: 96}
	for range heldCount {
		hello.Held = append(hello.Held, job.NewBundle(f.newJob(0, time.Second, timeout).ID))
	}
	f.AddWorker(f.time, hello)
	for range hello.Slots {
		f.addJob(0, time.Second, timeout)
	}
	require.Len(t, f.takeActions(), initialSlotLimit+heldCount)
}

func TestRunningJobsAreDelegatedWithTheirSegment(t *testing.T) {
	f := newFixture(t)
	f.addMeasuredWorkers(1)
	j := f.newJob(0, time.Second, timeout)
	f.AddJob(f.time, j)
	f.requireAssignment(f.takeActions(), 1, job.NewBundle(j.ID))
	j.ID.Rendition = 1
	f.AddJob(f.time, j)
	require.Len(t, f.DelegateJobs(f.time), 2)
}
