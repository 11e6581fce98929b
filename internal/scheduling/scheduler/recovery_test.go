package scheduler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// runDistantJobs has worker 1 deliver short jobs, as of a shed ladder, that take longer to transfer than to encode.
func (f *fixture) runDistantJobs(interval time.Duration) {
	const encodeTime, transferTime = 50 * time.Millisecond, 200 * time.Millisecond
	for end := f.time + interval; f.time < end || len(f.workers[0].attempts) > 0; f.advance(TickInterval) {
		if f.time < end && f.time%(500*time.Millisecond) == 0 {
			f.addJob(0, encodeTime, timeout)
		}
		if attempts := f.workers[0].attempts; len(attempts) > 0 && f.time-attempts[0].assignedAt >= encodeTime+transferTime {
			f.deliverResult(1, attempts[0].Bundle, encodeTime)
		}
	}
}

func TestDistantWorkerRecoversSoonAfterAStallOfItsEncoder(t *testing.T) {
	for _, stallTime := range []time.Duration{15 * time.Second, time.Minute} {
		f := newFixture(t)
		f.addWorker(1, 2)
		id := f.addJob(0, 200*time.Millisecond, timeout)
		f.advance(500 * time.Millisecond)
		f.deliverResult(1, id, 200*time.Millisecond)
		f.runDistantJobs(time.Minute)
		expectedCapacity := f.GetLoad(f.time).Capacity
		for end := f.time + stallTime; f.time < end; f.advance(time.Second) {
			f.addJob(0, 50*time.Millisecond, 4*time.Second)
		}
		f.advance(7 * time.Second) // The last attempts expire.
		f.advance(f.workers[0].suspendedUntil - f.time)
		require.True(t, f.workers[0].isPenalized)
		require.Less(t, f.GetLoad(f.time).Capacity, expectedCapacity/2)

		f.runDistantJobs(20 * time.Second)
		require.False(t, f.workers[0].isPenalized, "after %v", stallTime)
		require.Greater(t, f.GetLoad(f.time).Capacity, 0.7*expectedCapacity, "after %v", stallTime)
	}
}

func TestPenaltyEndsEvenIfAllJobsConsistMostlyOfTransfers(t *testing.T) {
	f := newFixture(t)
	f.addWorker(1, 2)
	f.runDistantJobs(10 * time.Second)
	f.runJob(9*time.Second, 2*time.Second)
	f.runDistantJobs(maxProbation / 2)
	require.True(t, f.workers[0].isPenalized)
	f.runDistantJobs(maxProbation)
	require.False(t, f.workers[0].isPenalized)
}
