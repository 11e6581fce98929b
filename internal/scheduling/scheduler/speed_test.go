package scheduler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestUnprovenSpeedAttractsNoUrgentJobAndEarnsNoSlot(t *testing.T) {
	f := newFixture(t)
	f.addMeasuredWorkers(1, 1, 1, 1)
	f.addWorker(5, 10)
	probe := f.addJob(0, time.Second, timeout)
	f.requireAssignment(f.takeActions(), 5, probe)
	f.advance(time.Second)
	liar := f.workersByID[5]
	liar.slotLimit = 1
	f.deliverResult(5, probe, 100*time.Millisecond)
	require.Equal(t, 1, liar.slotLimit)
	f.addJob(3, 4*time.Second, 1500*time.Millisecond)
	require.Empty(t, f.advance(100*time.Millisecond))
}

func TestProvenSpeedMayExceedTheTypicalOne(t *testing.T) {
	f := newFixture(t)
	f.addMeasuredWorkers(1, 1, 1, 1, 20)
	require.InEpsilon(t, 20*unitSpeed, f.workersByID[5].speed, 0.01)
}

func TestOneSlowShortJobHardlyChangesTheCapacity(t *testing.T) {
	f := newFixture(t)
	f.addMeasuredWorkers(1)
	id := f.addJob(0, 5*time.Millisecond, timeout)
	f.requireAssignment(f.takeActions(), 1, id)
	f.advance(20 * time.Millisecond)
	f.deliverResult(1, id, 20*time.Millisecond)
	require.InEpsilon(t, unitSpeed, f.GetLoad(f.time).Capacity, 0.05)
}
