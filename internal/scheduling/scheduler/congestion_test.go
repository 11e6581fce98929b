package scheduler

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// countHedges returns the second attempts for 20 jobs, of which the first lateCount do not start within 2 s.
func countHedges(t *testing.T, lateCount int) uint64 {
	const jobCount, encodeTime = 20, 3 * time.Second
	f := newLadderFixture(t, NewPixelCosts(), 1, slices.Repeat([]time.Duration{toDuration(unitWork / unitSpeed)}, 2*jobCount)...)
	for range jobCount {
		f.addJob(1, encodeTime, 6*time.Second)
	}
	assignments := f.takeActions()
	require.Len(t, assignments, jobCount)
	for f.time < 2*time.Second {
		for index, a := range assignments {
			progress := Progress{Bundle: a.Bundle}
			if index >= lateCount {
				progress.Fraction = float64(f.time+DefaultHeartbeatInterval) / float64(encodeTime)
			}
			f.heartbeats[a.Worker] = []Progress{progress}
		}
		f.advance(DefaultHeartbeatInterval)
	}
	return f.GetCounters().Hedges
}

func TestLateFetchesAreHedgedUnlessMostAreLate(t *testing.T) {
	require.EqualValues(t, 3, countHedges(t, 3))
	require.Zero(t, countHedges(t, 15))
}

func TestSlowFetchIsNoSlowEncode(t *testing.T) {
	f := newFixture(t)
	f.addMeasuredWorkers(1, 1)
	bundle := f.addJob(1, 4*time.Second, 5500*time.Millisecond)
	worker := f.takeActions()[0].Worker
	f.heartbeats[worker] = []Progress{{Bundle: bundle}}
	require.Empty(t, f.advance(toleratedTransferDelay))
}
