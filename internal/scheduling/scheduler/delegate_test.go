package scheduler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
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
	f.AddJob(f.time, f.DelegateJobs(f.time)[0])
	f.addWorker(1, 1)
	f.requireAssignment(f.takeActions(), 1, id)
}
