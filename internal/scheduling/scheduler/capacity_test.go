package scheduler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/scheduling/job"
)

func TestCapacityNeedsAnAcceptedResult(t *testing.T) {
	f := newFixture(t)
	f.addWorker(1, 100)
	id := f.addJob(0, time.Second, timeout)
	f.requireAssignment(f.takeActions(), 1, id)
	f.RecordHeartbeat(f.time, 1, []Progress{{id, 1}})
	f.FinishEncode(f.time, 1, id, time.Nanosecond)
	require.Zero(t, f.GetLoad(f.time).Capacity)
}

func TestResultThatOvertakesItsEncodeReportProvesCapacity(t *testing.T) {
	f := newFixture(t)
	f.addWorker(1, 1)
	id := f.addJob(0, time.Second, timeout)
	f.requireAssignment(f.takeActions(), 1, id)
	f.advance(time.Second)
	f.RecordDelivery(f.time, 1, id, time.Second)
	require.InEpsilon(t, unitSpeed, f.GetLoad(f.time).Capacity, 0.01)
}

// The worker has one slot of speed 1 and a full queue, but claims 200 slots and instant encodes.
func TestFalseSpeedAndSlotsHaveBoundedEffect(t *testing.T) {
	const encodeTime = 200 * time.Millisecond
	f := newFixture(t)
	f.addWorker(1, 200)
	var held []Action
	var deliveredCount int
	for range 200 {
		f.addJob(0, encodeTime, timeout)
		f.addJob(0, encodeTime, timeout)
		for _, action := range append(f.takeActions(), f.advance(encodeTime)...) {
			if action.Kind == ActionAssign {
				f.FinishEncode(f.time, 1, action.Bundle, time.Nanosecond)
				held = append(held, action)
			}
		}
		for len(held) > 0 && f.workers[0].findAttempt(held[0].Bundle) == nil {
			held = held[1:]
		}
		if len(held) > 0 {
			f.deliverResult(1, held[0].Bundle, time.Nanosecond)
			deliveredCount++
		}
		if f.time > 2*time.Second {
			require.Less(t, f.GetLoad(f.time).Capacity, 1.2*maxUnprovenFactor*unitSpeed, "at %v", f.time)
		}
		if f.time > 10*time.Second {
			require.Less(t, f.GetLoad(f.time).Capacity, 1.1*unitSpeed, "at %v", f.time)
		}
	}
	require.Positive(t, deliveredCount)
}

// Both outputs have the same ladder index, as in two ladders, and the same number of pixels.
func TestCostsAreLearnedByPictureSize(t *testing.T) {
	f := newFixture(t)
	f.addWorker(1, 1)
	for index := range 200 {
		added, encodeTime := f.newJob(1, 200*time.Millisecond, timeout), 600*time.Millisecond
		if index%2 == 1 {
			added.Output.Height, added.Output.FrameDivisor, encodeTime = 200, 200, 200*time.Millisecond
		}
		f.AddJob(f.time, added)
		id := job.NewBundle(added.ID)
		f.requireAssignment(f.advance(encodeTime), 1, id)
		f.deliverResult(1, id, encodeTime)
	}
	costs := f.GetLoad(f.time).Costs
	require.InEpsilon(t, 3, costs[encodeIndex]/costs[encodeIndex+1], 0.1)
}

func TestResultThatWasEncodedForAnEarlierServerProvesNoCapacity(t *testing.T) {
	for name, test := range map[string]struct {
		isListed   bool
		encodeTime time.Duration
	}{
		"short encode, listed in Held": {true, TickInterval},
		"long encode, not listed":      {false, 2 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			j := f.newJob(0, 2*time.Second, time.Minute)
			held, hello := job.NewBundle(j.ID), Worker{ID: 1, Slots: 1}
			if test.isListed {
				hello.Held = []job.Bundle{held}
			}
			f.AddWorker(f.time, hello)
			f.heartbeats[1] = nil
			f.AddJob(f.time, j)
			f.requireAssignment(f.advance(TickInterval), 1, held)
			f.advance(TickInterval)
			f.deliverResult(1, held, test.encodeTime)
			require.Zero(t, f.GetLoad(f.time).Capacity)

			f.runJob(2*time.Second, 2*time.Second)
			require.InEpsilon(t, unitSpeed, f.GetLoad(f.time).Capacity, 0.01)
		})
	}
}
