package scheduler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPlanWithoutSlotsDefersNothing(t *testing.T) {
	f := newLadderFixture(t, NewPixelCosts(), 0, time.Second)
	f.addLadder(120, ladderTimeout, false)
	require.Empty(t, f.advance(2*sweepInterval))
	f.SetSlots(f.time, 1, 4)
	actions := f.takeActions()
	require.Len(t, actions, 1)
	require.Equal(t, fullLadder, actions[0].Bundle.Renditions)
}

func TestPlanLeavesRoomForTheLowestRenditionOfLaterSegments(t *testing.T) {
	f := newFixture(t)
	f.addMeasuredWorkers(1)
	f.addJob(0, 2*time.Second, ladderTimeout)
	higher := f.addJob(1, 1500*time.Millisecond, ladderTimeout)
	f.planQueue()
	require.Equal(t, higher.Renditions, f.segments[higher.SegmentID].deferred)
}
