package scheduler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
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
	f.AcceptResult(f.time, 1, id)
	require.InEpsilon(t, unitSpeed, f.GetLoad(f.time).Capacity, 0.01)
}

// The worker has one slot of speed 1 and a full queue, but claims 200 slots and instant encodes.
func TestFalseSpeedAndSlotsHaveBoundedEffect(t *testing.T) {
	const encodeTime = 200 * time.Millisecond
	f := newFixture(t)
	f.addWorker(1, 200)
	var held []Action
	for range 200 {
		f.addJob(0, encodeTime, timeout)
		f.addJob(0, encodeTime, timeout)
		for _, action := range append(f.takeActions(), f.advance(encodeTime)...) {
			if action.Kind == ActionAssign {
				f.FinishEncode(f.time, 1, action.Job.ID, time.Nanosecond)
				held = append(held, action)
			}
		}
		for len(held) > 0 && f.workers[0].findAttempt(held[0].Job.ID) == nil {
			held = held[1:]
		}
		if len(held) > 0 {
			f.AcceptResult(f.time, 1, held[0].Job.ID)
		}
		if f.time > 2*time.Second {
			require.Less(t, f.GetLoad(f.time).Capacity, 1.2*maxUnprovenFactor*unitSpeed, "at %v", f.time)
		}
		if f.time > 10*time.Second {
			require.Less(t, f.GetLoad(f.time).Capacity, 1.1*unitSpeed, "at %v", f.time)
		}
	}
	require.Positive(t, f.GetCounters().AcceptedResults)
}

func TestRenditionCostsAreLearned(t *testing.T) {
	f := newFixture(t)
	f.addWorker(1, 1)
	for index := range 200 {
		rendition := index % 2
		encodeTime := []time.Duration{600 * time.Millisecond, 200 * time.Millisecond}[rendition]
		id := f.addJob(rendition, 200*time.Millisecond, timeout)
		f.requireAssignment(f.advance(encodeTime), 1, id)
		f.deliverResult(1, id, encodeTime)
	}
	costs := f.GetLoad(f.time).Costs
	require.InEpsilon(t, 3, costs[0]/costs[1], 0.1)
}
