package scheduler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/scheduling/job"
)

func TestCheckRunsAfterAssignedBundlesAndIsPlannedAround(t *testing.T) {
	f := newLadderFixture(t, NewCodecCosts(), 1, 2*time.Second)
	f.addLadder(120, ladderTimeout, false)
	require.NotEmpty(t, f.takeActions())
	w := f.workers[0]
	freeAt, endsAt := w.freeAt, w.attempts[0].endsAt

	check := job.NewBundle(job.ID{Sequence: 7})
	require.True(t, f.CanAssignCheck(f.time, w.id))
	f.AddCheck(f.time, w.id, check, unitWork/4/f.model.costs[decodeIndex])
	require.False(t, f.CanAssignCheck(f.time, w.id))
	require.Equal(t, endsAt, w.attempts[0].endsAt)
	require.InDelta(t, freeAt+500*time.Millisecond, w.freeAt, float64(time.Millisecond))

	f.ReturnBundle(f.time, w.id, check)
	require.Equal(t, freeAt, w.freeAt)
	require.True(t, f.CanAssignCheck(f.time, w.id))
}
