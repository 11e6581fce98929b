package scheduler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/scheduling/job"
)

const timeout = 7500 * time.Millisecond

func TestNewRejectsInvalidOptions(t *testing.T) {
	_, err := New(Options{HeartbeatInterval: time.Second, LeaseDuration: time.Second})
	require.ErrorContains(t, err, "lease duration 1s")
	_, err = New(Options{Tuning: &Tuning{UrgentTime: -1}})
	require.ErrorContains(t, err, "negative")
}

func TestWaitingSegmentsRunByDeadlineExceptForAnUrgentLowestRendition(t *testing.T) {
	f := newFixture(t)
	f.model.learnTypicalSpeed(unitSpeed)
	late := f.addJob(0, time.Millisecond, timeout)
	early := f.addJob(2, time.Millisecond, 6*time.Second)
	earliest := f.addJob(1, time.Millisecond, time.Second)
	urgent := f.addJob(0, time.Millisecond, 1500*time.Millisecond)
	f.addWorker(1, 4)
	require.Equal(t, []step{{ActionAssign, 1, urgent}, {ActionAssign, 1, earliest}, {ActionAssign, 1, early}, {ActionAssign, 1, late}},
		summarizeActions(f.takeActions()))
}

func TestFirstAttemptMeasuresANewWorkerAndRetryTakesTheFastest(t *testing.T) {
	f := newFixture(t)
	f.addMeasuredWorkers(1, 1.4, 1.2)
	f.addWorker(4, 1)
	f.addWorker(5, 1)
	id := f.addJob(3, 4*time.Second, timeout)
	f.requireAssignment(f.takeActions(), 4, id)
	f.RemoveWorker(f.time, 4)
	f.requireAssignment(f.takeActions(), 2, id)
}

func TestInfeasibleJobIsAbandonedWithoutBlockingOthers(t *testing.T) {
	f := newFixture(t)
	f.addMeasuredWorkers(1)
	f.addJob(3, 4*time.Second, 3*time.Second)
	feasible := f.addJob(3, 4*time.Second, timeout)
	f.requireAssignment(f.advance(100*time.Millisecond), 1, feasible)
	f.advance(3 * time.Second)
	require.InDelta(t, 4*unitSpeed, f.GetLoad(f.time).AbandonedWork, 1)
}

func TestNextJobIsAssignedJustBeforeTheSlotIsFree(t *testing.T) {
	f := newFixture(t)
	f.addMeasuredWorkers(1)
	first, second := f.addJob(1, 200*time.Millisecond, timeout), f.addJob(1, time.Second, timeout)
	f.requireAssignment(f.advance(150*time.Millisecond), 1, first)
	f.requireAssignment(f.advance(40*time.Millisecond), 1, second)
}

func TestResultsThatWaitForTheirCommitDoNotBlockTheWorker(t *testing.T) {
	f := newFixture(t)
	f.addMeasuredWorkers(1)
	for range 2 * maxAssignmentsPerSlot {
		id := f.addJob(0, TickInterval, timeout)
		f.requireAssignment(f.advance(TickInterval), 1, id)
		f.FinishEncode(f.time, 1, id, TickInterval)
		f.RecordDelivery(f.time, 1, id, TickInterval)
	}
}

func TestLowestRenditionPreemptsBeforeItsDeadline(t *testing.T) {
	f := newFixture(t)
	f.addMeasuredWorkers(1)
	large := f.addJob(3, 6*time.Second, timeout)
	f.requireAssignment(f.takeActions(), 1, large)
	small := f.addJob(0, 100*time.Millisecond, 3*time.Second)
	delete(f.heartbeats, 1)
	var actions []Action
	for len(actions) == 0 && f.time < time.Minute {
		f.RecordHeartbeat(f.time, 1, []Progress{{large, (f.time - f.workers[0].lastAssignedAt).Seconds() / 6}})
		actions = f.advance(100 * time.Millisecond)
	}
	require.Equal(t, []step{{ActionCancel, 1, large}, {ActionAssign, 1, small}}, summarizeActions(actions))
}

func TestInputErrorsRejectTheJobWithoutPenalty(t *testing.T) {
	f := newFixture(t)
	f.addMeasuredWorkers(1, 1, 1, 1)
	capacity := f.GetLoad(f.time).Capacity
	for range 5 {
		id := f.addJob(1, time.Second, timeout)
		workers := map[WorkerID]bool{}
		for range maxInputFailureCount {
			worker := f.takeActions()[0].Worker
			workers[worker] = true
			f.advance(50 * time.Millisecond)
			f.FailAttempt(f.time, worker, id, FailureInput)
		}
		require.Len(t, workers, maxInputFailureCount)
		require.Equal(t, []step{{kind: ActionRejectInput, bundle: id}}, summarizeActions(f.takeActions()))
	}
	require.InDelta(t, capacity, f.GetLoad(f.time).Capacity, 1)
}

func TestWorkerThatKeepsFailingIsSuspended(t *testing.T) {
	f := newFixture(t)
	f.addMeasuredWorkers(1)
	id := f.addJob(0, time.Second, timeout)
	for range toleratedFailureCount + 1 {
		f.requireAssignment(f.takeActions(), 1, id)
		f.FailAttempt(f.time, 1, id, FailureWorker)
	}
	require.Empty(t, f.advance(DefaultHeartbeatInterval-TickInterval))
	f.requireAssignment(f.advance(DefaultHeartbeatInterval), 1, id)
}

func TestConcurrentFailuresCountOnce(t *testing.T) {
	f := newFixture(t)
	f.addWorker(1, initialSlotLimit)
	for range initialSlotLimit {
		f.addJob(0, time.Second, timeout)
	}
	assignments := f.advance(TickInterval)
	require.Len(t, assignments, initialSlotLimit)
	f.advance(TickInterval)
	for _, assignment := range assignments {
		f.FailAttempt(f.time, 1, assignment.Bundle, FailureWorker)
	}
	require.Len(t, f.takeActions(), initialSlotLimit, "the worker is suspended")
}

func TestConcurrentLateAttemptsReduceTheSlotsAndTheSpeedOnce(t *testing.T) {
	f := newFixture(t)
	f.addMeasuredWorkers(1)
	f.SetSlots(f.time, 1, initialSlotLimit)
	for range initialSlotLimit {
		f.heartbeats[1] = append(f.heartbeats[1], Progress{Bundle: f.addJob(0, 4*time.Second, 5*time.Second), Fraction: 0.01})
	}
	require.Len(t, f.takeActions(), initialSlotLimit)
	for f.GetCounters().AbortedAttempts == 0 && f.time < time.Minute {
		f.advance(TickInterval)
	}
	require.EqualValues(t, initialSlotLimit, f.GetCounters().AbortedAttempts)
	require.Equal(t, initialSlotLimit*3/4, f.GetLoad(f.time).UsableSlotCount)
	require.Less(t, f.workersByID[1].speed, unitSpeed/2)
	require.GreaterOrEqual(t, f.workersByID[1].speed, minSpeedStep*unitSpeed)
}

func TestRunningJobSurvivesAChangeOfOwner(t *testing.T) {
	f := newFixture(t)
	f.addMeasuredWorkers(1)
	j := f.newJob(3, 4*time.Second, timeout)
	f.AddWorker(f.time, Worker{ID: 2, Slots: 1, Running: []Progress{{job.NewBundle(j.ID), 0.5}}})
	f.AddJob(f.time, j)
	require.Empty(t, f.takeActions(), "the idle worker must not repeat the job")
	f.RemoveWorker(f.time, 2)
	f.requireAssignment(f.takeActions(), 1, job.NewBundle(j.ID))
}

func TestAnotherServersJobOccupiesItsSlot(t *testing.T) {
	f := newFixture(t)
	foreign := job.NewBundle(job.ID{Channel: 99})
	f.AddWorker(f.time, Worker{ID: 1, Slots: 1, Running: []Progress{{foreign, 0.5}}})
	id := f.addJob(0, time.Second, timeout)
	require.Empty(t, f.takeActions())
	f.FinishEncode(f.time, 1, foreign, time.Second)
	f.requireAssignment(f.takeActions(), 1, id)
}

func TestReleasedWorkerDrainsFirst(t *testing.T) {
	f := newFixture(t)
	f.addMeasuredWorkers(1)
	id := f.addJob(1, time.Second, timeout)
	f.requireAssignment(f.takeActions(), 1, id)
	f.ReleaseWorkers(f.time, 7, unitSpeed)
	f.addJob(1, time.Second, timeout)
	require.Empty(t, f.advance(time.Second))
	f.deliverResult(1, id, time.Second)
	require.Equal(t, []Action{{Kind: ActionRelease, Worker: 1, Server: 7}}, f.advance(2*sweepInterval))
	load := f.GetLoad(f.time)
	require.Zero(t, load.Capacity)
	require.InEpsilon(t, unitSpeed, load.Outgoing[7], 0.01)
}

func TestReleaseOfAllWorkersDoesNotWaitForTheirAttempts(t *testing.T) {
	f := newFixture(t)
	f.addMeasuredWorkers(1)
	id := f.addJob(1, time.Second, timeout)
	f.requireAssignment(f.takeActions(), 1, id)
	f.ReleaseWorkers(f.time, 7, AllCapacity)
	require.Equal(t, []Action{{Kind: ActionRelease, Worker: 1, Server: 7}}, f.takeActions())
	require.Len(t, f.DelegateJobs(f.time), 1)
}

func TestIdleWorkerCorrectsAPessimisticEstimate(t *testing.T) {
	f := newFixture(t)
	f.addMeasuredWorkers(1)
	id := f.addJob(0, 20*time.Second, 7*time.Second)
	require.Empty(t, f.takeActions(), "the job looks infeasible")
	f.requireAssignment(f.advance(sweepInterval), 1, id)
	f.heartbeats[1] = []Progress{{id, 0.01}}
	require.Empty(t, f.advance(2*time.Second), "a slow start does not abort it")
	f.deliverResult(1, id, 2*time.Second)
	next := f.addJob(0, 20*time.Second, 7*time.Second)
	f.requireAssignment(f.takeActions(), 1, next)
}

func TestUnusableStaleWorkersDoNotHideTheOthers(t *testing.T) {
	f := newFixture(t)
	f.addMeasuredWorkers(1, 1, 1, 1, 1, 1)
	for id := WorkerID(1); id <= 5; id++ {
		f.workersByID[id].speed = unitSpeed / 100
	}
	f.advance(staleAge + time.Second)
	f.nextExplorationAt = f.time + time.Minute
	bundle := f.addJob(0, time.Second, 5*time.Second)
	f.requireAssignment(append(f.takeActions(), f.advance(sweepInterval+TickInterval)...), 6, bundle)
}

func TestTransferTimesOfAServersStallExpire(t *testing.T) {
	f := newFixture(t)
	f.addMeasuredWorkers(1, 1, 1, 1)
	for _, w := range f.workers {
		w.fetchTime, w.uploadTime = 4*time.Second, 4*time.Second
	}
	f.advance(staleAge + time.Second)
	for range f.workers {
		f.addJob(0, time.Second, 5*time.Second)
	}
	require.Len(t, f.takeActions(), len(f.workers))
}

// See journal/bugs/matching-without-bound.md.
func TestUnplaceableSegmentsAreNotSizedInEverySweep(t *testing.T) {
	const segmentCount, maxSizingsPerSecond = 300, 4 * maxCandidateCount
	f := newUnplaceableFixture(t, segmentCount)
	previousCount := f.sizingCount
	require.Empty(t, f.advance(time.Second))
	count := f.sizingCount - previousCount
	require.LessOrEqual(t, count, segmentCount*maxSizingsPerSecond, "the scheduler sized %d unplaceable segments %d times in a second without an event", segmentCount, count)
}

// newUnplaceableFixture has four idle workers, and segments that have waited 1 s for one that is five times as fast.
func newUnplaceableFixture(t *testing.T, segmentCount int) *fixture {
	f := newFixture(t)
	f.addMeasuredWorkers(1, 1, 1, 1)
	f.nextExplorationAt = f.time + time.Minute
	for range segmentCount {
		f.addJob(1, 20*time.Second, 5*time.Second)
	}
	require.Empty(t, f.advance(time.Second), "no worker is fast enough")
	return f
}

func TestStepsPerSecondDoNotGrowWithTheBacklog(t *testing.T) {
	// The weights are fixed here, so that a lower sizingSteps or visitSteps does not raise the limit.
	const maxStepsPerSecond, sizingWeight, visitWeight = 13_107_200, 256, 2
	for _, segmentCount := range []int{1_000, 10_000, 100_000} {
		f := newUnplaceableFixture(t, segmentCount)
		countSteps := func() int {
			return (f.CountSteps()-f.sizingCount*sizingSteps)*visitWeight/visitSteps + f.sizingCount*sizingWeight
		}
		previousCount := countSteps()
		f.advance(2 * time.Second)
		require.Less(t, (countSteps()-previousCount)/2, maxStepsPerSecond, "%d segments", segmentCount)
	}
}

func TestFasterWorkerEndsAMismatchAtOnce(t *testing.T) {
	f := newUnplaceableFixture(t, 2000)
	w := f.workersByID[1]
	w.reportedSpeed, w.provenSpeed = 10*unitSpeed, 10*unitSpeed
	f.updateSpeed(w)
	f.updateWorker(w)
	earliest := f.queue[0].tasks[1].ID
	f.requireAssignment(f.advance(TickInterval), 1, job.NewBundle(earliest))
}

func TestLowestRenditionDoesNotWaitForTheMatchingOfABacklog(t *testing.T) {
	f := newUnplaceableFixture(t, 0)
	for range 10_000 {
		f.addJob(1, 20*time.Second, time.Second)
	}
	lowest := f.addJob(0, 100*time.Millisecond, 1500*time.Millisecond)
	require.Contains(t, summarizeActions(f.takeActions()), step{ActionAssign, 1, lowest})
}
