package scheduler

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/scheduling/job"
)

// runWithInputErrors runs one job of a channel. The faulty workers report an input error at once, and the others
// deliver, but have no slot at first. It returns the number of errors, and whether the job was rejected.
func (f *fixture) runWithInputErrors(sequence int64, faulty ...WorkerID) (errorCount int, isRejected bool) {
	j := f.newJob(0, time.Second, timeout)
	j.ID.Channel, j.ID.Sequence = 1000, sequence
	busy := map[WorkerID]job.Bundle{}
	for _, w := range f.workers {
		if !slices.Contains(faulty, w.id) {
			busy[w.id] = job.NewBundle(job.ID{Sequence: sequence})
			f.AddCheck(f.time, w.id, busy[w.id], 0)
			w.attempts[0].work = w.speed
			f.updateWorker(w)
		}
	}
	f.AddJob(f.time, j)
	for start := f.time; f.HasSegment(j.ID.GetSegment()) && f.time < j.Deadline; {
		if f.time-start > 500*time.Millisecond {
			for id, check := range busy {
				f.ReturnBundle(f.time, id, check)
			}
		}
		for _, action := range f.advance(TickInterval) {
			if action.Kind == ActionAssign && slices.Contains(faulty, action.Worker) {
				errorCount++
				f.FailAttempt(f.time, action.Worker, action.Bundle, FailureInput)
			} else if action.Kind == ActionAssign {
				f.advance(time.Second)
				f.deliverResult(action.Worker, action.Bundle, time.Second)
			}
		}
	}
	require.False(f.t, f.HasSegment(j.ID.GetSegment()), "the job has reached its deadline")
	return errorCount, slices.ContainsFunc(f.takeActions(), func(a Action) bool { return a.Kind == ActionRejectInput })
}

func TestWorkersThatHaveDeliveredNothingRejectNoInputAndAreSuspended(t *testing.T) {
	f := newFixture(t)
	f.addMeasuredWorkers(1)
	for id := range WorkerID(3) {
		f.addWorker(2+id, 1)
	}
	totalCount := 0
	for sequence := range int64(30) {
		errorCount, isRejected := f.runWithInputErrors(sequence, 2, 3, 4)
		require.False(t, isRejected)
		totalCount += errorCount
	}
	require.Less(t, totalCount, 3*12)
}

func TestOnlyTheLatestWorkerOfAChannelCanConfirmItsRejection(t *testing.T) {
	f := newFixture(t)
	f.addMeasuredWorkers(1, 1, 1, 1, 1)
	_, isRejected := f.runWithInputErrors(0, 1, 2, 3, 4, 5)
	require.True(t, isRejected)
	_, isRejected = f.runWithInputErrors(1, 1, 2, 4, 5)
	require.True(t, isRejected, "the channel has no result, and three proven workers agree")

	for _, id := range []WorkerID{1, 2, 4, 5} {
		f.SetSlots(f.time, id, 0)
	}
	f.runWithInputErrors(2, 1, 2, 4, 5)
	for _, id := range []WorkerID{1, 2, 4, 5} {
		f.SetSlots(f.time, id, 1)
	}
	errorCount, isRejected := f.runWithInputErrors(3, 1, 2, 4, 5)
	require.False(t, isRejected)
	require.Equal(t, maxInputFailureCount, errorCount)
	_, isRejected = f.runWithInputErrors(4, 1, 2, 3, 4, 5)
	require.True(t, isRejected)
}

func TestWorkerWithoutSlotsDelaysNoRejection(t *testing.T) {
	for name, isPausedFirst := range map[string]bool{"paused before the error": true, "paused after the error": false} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.addMeasuredWorkers(2, 1)
			if isPausedFirst {
				f.SetSlots(f.time, 2, 0)
			}
			id := f.addJob(0, time.Second, timeout)
			f.requireAssignment(f.takeActions(), 1, id)
			f.FailAttempt(f.time, 1, id, FailureInput)
			if !isPausedFirst {
				f.SetSlots(f.time, 2, 0)
			}
			require.Equal(t, []step{{ActionRejectInput, 0, id}}, summarizeActions(f.takeActions()))
		})
	}
}

func TestWorkerThatHasDeliveredNothingRejectsNoInputWhileACredibleOneIsPaused(t *testing.T) {
	f := newFixture(t)
	f.addMeasuredWorkers(1)
	f.SetSlots(f.time, 1, 0)
	f.addWorker(2, 1)
	id := f.addJob(0, time.Second, timeout)
	f.requireAssignment(f.takeActions(), 2, id)
	f.FailAttempt(f.time, 2, id, FailureInput)
	require.Empty(t, f.advance(DefaultHeartbeatInterval))
	f.SetSlots(f.time, 1, 1)
	f.requireAssignment(f.advance(TickInterval), 1, id)
}
