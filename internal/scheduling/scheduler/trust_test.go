package scheduler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// runJob has worker 1 deliver a job of 2 s at speed 1 after elapsed, and report encodeTime for it.
func (f *fixture) runJob(elapsed, encodeTime time.Duration) {
	id := f.addJob(0, 2*time.Second, time.Minute)
	f.requireAssignment(f.takeActions(), 1, id)
	f.advance(elapsed)
	f.deliverResult(1, id, encodeTime)
}

func TestReportedSlowdownKeepsTrust(t *testing.T) {
	f := newFixture(t)
	f.addMeasuredWorkers(1)
	f.runJob(5*time.Second, 5*time.Second)
	require.Zero(t, f.GetCounters().Contradictions)
}

func TestFalseSpeedIsReplacedUntilReportsAreTrue(t *testing.T) {
	f := newFixture(t)
	f.addWorker(1, 1)
	for range 6 {
		f.runJob(2*time.Second, 10*time.Millisecond)
	}
	require.EqualValues(t, 1, f.GetCounters().Contradictions)
	require.InEpsilon(t, unitSpeed, f.workers[0].speed, 0.1)
	require.True(t, f.workers[0].isPenalized)
	f.runJob(2*time.Second, 2*time.Second)
	require.False(t, f.workers[0].isPenalized)
}

func TestOnlyRepeatedLateUploadsAreAContradiction(t *testing.T) {
	f := newFixture(t)
	f.addMeasuredWorkers(1)
	for expectedCount := range 2 {
		id := f.addJob(0, time.Second, time.Minute)
		f.advance(time.Second)
		f.FinishEncode(f.time, 1, id, time.Second)
		f.advance(2 * time.Second)
		f.deliverResult(1, id, time.Second)
		require.EqualValues(t, expectedCount, f.GetCounters().Contradictions)
	}
}

func TestSlowCommitIsNotBlamedOnTheWorker(t *testing.T) {
	f := newFixture(t)
	f.addMeasuredWorkers(1)
	for range 3 {
		id := f.addJob(0, time.Second, time.Minute)
		f.advance(time.Second)
		f.FinishEncode(f.time, 1, id, time.Second)
		f.RecordDelivery(f.time, 1, id, time.Second)
		f.advance(2 * time.Second)
		require.Zero(t, f.GetLoad(f.time).QueuedJobCount, "the job is not hedged")
		f.CloseJob(f.time, id.GetJob(0))
	}
	require.Zero(t, f.GetCounters().Contradictions)
	require.Zero(t, f.workers[0].estimateUpload())
	require.InEpsilon(t, unitSpeed, f.GetLoad(f.time).Capacity, 0.01)
}

func TestAbortedEncodeThatReportedItsProgressKeepsTrust(t *testing.T) {
	f := newFixture(t)
	f.addMeasuredWorkers(1)
	id := f.addJob(1, time.Second, 5*time.Second)
	f.heartbeats[1] = []Progress{{id, 0.9}}
	for f.GetCounters().AbortedAttempts == 0 && f.time < time.Minute {
		f.advance(TickInterval)
	}
	require.EqualValues(t, 1, f.GetCounters().AbortedAttempts)
	require.Zero(t, f.GetCounters().Contradictions)
}
