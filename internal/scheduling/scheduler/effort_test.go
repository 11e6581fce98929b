package scheduler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/media"
)

func (f *fixture) addSlowJob() {
	j := f.newJob(1, 500*time.Millisecond, 5*time.Second)
	j.Output.Effort = media.EffortSlow
	f.AddJob(f.time, j)
}

func TestRetryLosesTheSlowEffort(t *testing.T) {
	f := newFixture(t)
	f.addMeasuredWorkers(1, 1)
	f.addSlowJob()
	first := f.takeActions()[0]
	require.Equal(t, media.EffortSlow, first.Jobs[0].Output.Effort)

	f.RemoveWorker(f.time, first.Worker)
	require.Equal(t, media.EffortFull, f.takeActions()[0].Jobs[0].Output.Effort)
}

func TestJobThatWaitedForAWorkerLosesTheSlowEffort(t *testing.T) {
	f := newFixture(t)
	f.addSlowJob()
	require.Empty(t, f.advance(500*time.Millisecond))
	f.addWorker(1, 1)
	require.Equal(t, media.EffortFull, f.takeActions()[0].Jobs[0].Output.Effort)
}

func TestPriorOfRelease03KeepsTheSlowCost(t *testing.T) {
	f, prior := newFixture(t), Prior{Costs: NewCodecCosts(), SlotSpeed: 1, Efficiency: 1}
	prior.Costs[slowIndex] = 0
	f.AdoptPrior(prior)
	require.Greater(t, f.GetLoad(f.time).Costs[slowIndex], 1.0)
}
