package scheduler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/scheduling/job"
)

func TestRunningJobWithRenditionOutOfRangeIsIgnored(t *testing.T) {
	for _, rendition := range []int{-1, media.MaxRenditionCount} {
		s, err := New(Options{})
		require.NoError(t, err)
		s.AddWorker(0, Worker{ID: 1, Slots: 1, Running: []Progress{{Job: job.ID{Channel: 1, Rendition: rendition}}}})
		busySlotCount := s.GetLoad(0).BusySlotCount
		require.NotPanics(t, func() { s.NotifyPreemption(0, 1, time.Second) }, "rendition %d", rendition)
		require.Zero(t, busySlotCount)
	}
}

func TestResultThatWasEncodedForAnEarlierServerProvesNoCapacity(t *testing.T) {
	f := newFixture(t)
	held := f.newJob(0, 2*time.Second, time.Minute)
	f.AddWorker(f.time, Worker{ID: 1, Slots: 1, Held: []job.ID{held.ID}})
	f.heartbeats[1] = nil
	f.AddJob(f.time, held)
	f.requireAssignment(f.advance(TickInterval), 1, held.ID)
	f.advance(TickInterval)
	f.AcceptResult(f.time, 1, held.ID)
	require.Zero(t, f.GetLoad(f.time).Capacity)

	next := f.addJob(0, 2*time.Second, time.Minute)
	f.requireAssignment(f.takeActions(), 1, next)
	f.advance(2 * time.Second)
	f.deliverResult(1, next, 2*time.Second)
	require.InEpsilon(t, unitSpeed, f.GetLoad(f.time).Capacity, 0.01)
}
