package scheduler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/scheduling/job"
)

func TestSlowWorkerChoosesTheSegmentThatItCanCutAtAKeyframe(t *testing.T) {
	for choiceCount, expectedIndex := range map[int]int{0: 0, 8: 1} {
		f := newLadderFixture(t, NewCodecCosts(), 1, 8*time.Second)
		f.tuning.ChoiceCount = choiceCount
		segments := []job.SegmentID{f.addLadder(240, ladderTimeout, false), f.addLadder(120, ladderTimeout+100*time.Millisecond, false)}
		actions := f.takeActions()
		require.Len(t, actions, 1)
		require.Equal(t, segments[expectedIndex], actions[0].Bundle.SegmentID, "choice count %d", choiceCount)
	}
}

func TestChoiceKeepsTheOrderOfEqualSegments(t *testing.T) {
	f := newLadderFixture(t, NewCodecCosts(), 1, 2*time.Second)
	f.addLadder(120, ladderTimeout+time.Second, false)
	earliest := f.addLadder(120, ladderTimeout, false)
	require.Equal(t, earliest, f.takeActions()[0].Bundle.SegmentID)
}

func TestHandedOverSegmentRepeatsOnlyAnUrgentLowestRenditionInABusyPool(t *testing.T) {
	f := newFixture(t)
	f.addMeasuredWorkers(1, 1, 1, 1, 1)
	for range 4 {
		f.addJob(1, 10*time.Second, time.Minute)
	}
	require.Len(t, f.advance(2*sweepInterval), 4)
	for id := range f.heartbeats {
		if attempts := f.workersByID[id].attempts; len(attempts) > 0 {
			f.heartbeats[id] = []Progress{{Bundle: attempts[0].Bundle}}
		}
	}
	lowest := f.newJob(0, 100*time.Millisecond, f.tuning.UrgentTime+500*time.Millisecond)
	lowest.IsHandedOver = true
	higher := lowest
	higher.ID.Rendition = 1
	f.AddJob(f.time, lowest)
	f.AddJob(f.time, higher)
	require.Empty(t, f.advance(400*time.Millisecond))
	require.Zero(t, f.GetLoad(f.time).Backlog)
	actions := f.advance(200 * time.Millisecond)
	require.Len(t, actions, 1)
	require.Equal(t, job.NewBundle(lowest.ID), actions[0].Bundle)

	f.RecordLowestDelivery(f.time, actions[0].Bundle)
	require.True(t, f.segments[lowest.ID.GetSegment()].isHandedOver, "the attempt here says nothing about the previous owner")
}
