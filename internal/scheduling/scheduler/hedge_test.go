package scheduler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/scheduling/job"
)

func TestEncodeThatStallsNearItsEndIsHedged(t *testing.T) {
	for _, fraction := range []float64{0.99, 1} {
		f := newFixture(t)
		f.addMeasuredWorkers(1.4, 1)
		id := f.addJob(0, 500*time.Millisecond, 5500*time.Millisecond)
		f.requireAssignment(f.takeActions(), 1, id)
		f.heartbeats[1] = []Progress{{id, fraction}}
		require.Contains(t, summarizeActions(f.advance(3500*time.Millisecond)), step{ActionAssign, 2, id}, "fraction %v", fraction)
	}
}

// If its server then fails, the worker needs 1.5 s to notice, and all renditions would be lost together.
func TestIdleSlotsHedgeTheLowestRenditionOfABundleThatEndsLate(t *testing.T) {
	const encodeTime = ladderTimeout - 1500*time.Millisecond
	f := newLadderFixture(t, NewPixelCosts(), 1, 3*time.Second, 3*time.Second)
	f.addLadder(120, ladderTimeout, false)
	first := f.takeActions()[0]
	var hedges []Action
	for len(hedges) == 0 && f.time < encodeTime-time.Second {
		f.heartbeats[first.Worker] = []Progress{{first.Bundle, float64(f.time+DefaultHeartbeatInterval) / float64(encodeTime)}}
		hedges = f.advance(DefaultHeartbeatInterval)
	}
	require.Len(t, hedges, 1)
	require.Equal(t, job.LowestRendition, hedges[0].Bundle.Renditions)
}

func TestOnlyWorkerHedgesTheLowestRenditionOfItsLateBundle(t *testing.T) {
	const encodeTime, fetchTime = 3 * time.Second, ladderTimeout - 3*time.Second
	f := newLadderFixture(t, NewPixelCosts(), 1, encodeTime)
	f.addLadder(120, ladderTimeout, false)
	late := f.takeActions()[0].Bundle
	f.heartbeats[1] = []Progress{{Bundle: late}}
	require.Empty(t, f.advance(fetchTime-time.Second))
	f.SetSlots(f.time, 1, 4)
	require.Empty(t, f.advance(time.Second), "a second fetch would wait behind the first")

	var steps []step
	for range 3 {
		f.heartbeats[1] = []Progress{{late, float64(f.time+DefaultHeartbeatInterval-fetchTime) / float64(encodeTime)}}
		steps = append(steps, summarizeActions(f.advance(DefaultHeartbeatInterval))...)
	}
	require.Equal(t, []step{{ActionAssign, 1, job.NewBundle(late.GetJob(0))}}, steps)
}

func TestWorkerThatHasFailedIsRetriedIfNoOtherIsActive(t *testing.T) {
	f := newFixture(t)
	f.addMeasuredWorkers(1, 1)
	f.SetSlots(f.time, 2, 0)
	id := f.addJob(0, time.Second, timeout)
	f.requireAssignment(f.takeActions(), 1, id)
	f.FailAttempt(f.time, 1, id, FailureWorker)
	f.requireAssignment(f.takeActions(), 1, id)
}
