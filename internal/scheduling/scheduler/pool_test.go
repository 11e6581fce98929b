package scheduler

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// measurePool gives one new worker of a pool enough jobs to measure the pool.
func (f *fixture) measurePool(id WorkerID, name string, speed float64) {
	f.AddWorker(f.time, Worker{ID: id, Pool: name, Slots: 1})
	f.heartbeats[id] = nil
	for range minPoolSampleCount {
		bundle := f.addJob(0, toDuration(speed), time.Minute)
		f.requireAssignment(f.takeActions(), id, bundle)
		f.advance(time.Second)
		f.deliverResult(id, bundle, time.Second)
	}
	f.RemoveWorker(f.time, id)
}

func TestNewWorkerIsAssumedToBeLikeItsPool(t *testing.T) {
	f := newFixture(t)
	f.measurePool(1, "fast", 4)
	f.measurePool(2, "slow", 0.5)
	f.AddWorker(f.time, Worker{ID: 3, Pool: "slow", Slots: 2})
	require.InEpsilon(t, unitSpeed, f.GetLoad(f.time).UnprovenCapacity, 0.05)
	f.addJob(1, 4*time.Second, 4*time.Second)
	require.Empty(t, f.takeActions(), "the job takes 8 s in this pool, or 4.6 s with two threads")
}

func TestOnlyASchedulerWithoutMeasurementsAdoptsAPrior(t *testing.T) {
	source, fresh, measured := newFixture(t), newFixture(t), newFixture(t)
	source.measurePool(1, "test", 3)
	measured.measurePool(1, "test", 1)
	for _, f := range []*fixture{source, fresh, measured} {
		f.addWorker(2, 1)
	}
	require.Zero(t, fresh.GetLoad(0).Efficiency)
	load := source.GetLoad(source.time)
	fresh.AdoptPrior(load.GetPrior())
	measured.AdoptPrior(load.GetPrior())
	require.InEpsilon(t, 3*unitSpeed, fresh.GetLoad(0).UnprovenCapacity, 0.05)
	require.InEpsilon(t, unitSpeed, measured.GetLoad(measured.time).UnprovenCapacity, 0.05)
}

func TestLossesCountOnlyWorkersThatVanish(t *testing.T) {
	f := newFixture(t)
	for id := range WorkerID(100) {
		f.addWorker(id+1, 1)
	}
	f.advance(time.Second)
	f.NotifyPreemption(f.time, 1, time.Second)
	f.RemoveWorker(f.time, 1)
	f.RemoveWorker(f.time, 2)
	delete(f.heartbeats, 3)
	f.advance(2 * time.Second)
	require.InDelta(t, 0.02, f.GetLoad(f.time).Losses.Total, 0.001)
	f.RecordHeartbeat(f.time, 3, nil)
	f.ReleaseWorkers(f.time, 7, AllCapacity)
	require.InDelta(t, 0.01, f.GetLoad(f.time).Losses.Total, 0.001)
}

func TestReleaseKeepsTheProportionOfSlowWorkers(t *testing.T) {
	f := newLadderFixture(t, NewPixelCosts(), 1, slices.Concat(slices.Repeat([]time.Duration{20 * time.Second}, 40), slices.Repeat([]time.Duration{2 * time.Second}, 8))...)
	for _, w := range f.workers {
		w.meter.deliveredSpeed, w.meter.provenSlotCount = w.speed, 1
	}
	f.advance(2 * sweepInterval)
	f.ReleaseWorkers(f.time, 7, f.GetLoad(f.time).Capacity/2)
	var slowCount, fastCount int
	for _, action := range f.advance(2 * sweepInterval) {
		if action.Worker <= 40 {
			slowCount++
		} else {
			fastCount++
		}
	}
	require.Equal(t, []int{20, 4}, []int{slowCount, fastCount})
}

func TestIdleSlowWorkersHideNoBacklog(t *testing.T) {
	f := newLadderFixture(t, NewCodecCosts(), 1, 2*time.Second, time.Hour, time.Hour, time.Hour)
	f.nextExplorationAt = time.Minute
	f.advance(3 * DefaultHeartbeatInterval)
	f.addLadder(120, ladderTimeout, false)
	f.addLadder(120, ladderTimeout, false)
	require.True(t, f.hasBacklog())
	require.NotEmpty(t, f.advance(2*sweepInterval))
	require.False(t, f.hasIdleSlots, "three of four slots are idle, but nearly no capacity")
}
