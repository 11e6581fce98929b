package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/tools/scenario"
)

// Two servers can only just carry this load, so the burst of the failover saturates them. As on real servers, not every run collapses.
func TestOnlyUnboundedMatchingKeepsASurvivorBehind(t *testing.T) {
	t.Parallel()
	const maxSourceDelay, maxSeed = 3 * time.Second, 10
	run := func(seed int64, isBounded bool) (lastSourceDelay time.Duration, lowestMissedShare float64) {
		parameters := NewDefaultParameters()
		parameters.Model.ServerCores, parameters.Scheduler.BoundedMatching = 0.75, isBounded
		plan := expandScenario(t, "server-loss", scenario.Options{Scale: 1, Duration: 85 * time.Second, Seed: &seed})
		result := runPlan(t, plan, Options{Parameters: parameters})
		for _, row := range result.Timeline[70:result.MeasuredToSecond] {
			lastSourceDelay = max(lastSourceDelay, time.Duration(row.SourcePublishMsMax)*time.Millisecond)
		}
		return lastSourceDelay, float64(result.Renditions["160p30"].Missed) / float64(result.SourceSegmentCount)
	}
	for seed := int64(1); seed <= maxSeed; seed++ {
		if delay, _ := run(seed, false); delay > maxSourceDelay {
			delay, missedShare := run(seed, true)
			require.Less(t, delay, maxSourceDelay, "seed %d", seed)
			require.Less(t, missedShare, 0.005, "seed %d", seed)
			return
		}
	}
	t.Fatalf("unbounded matching kept no survivor behind with seeds 1 to %d", maxSeed)
}

func TestProcessorRunsTasksInOrderAfterTheTick(t *testing.T) {
	p := newPartition(1, 1)
	p.cpu.coreCount = 0.5
	p.chargeTick(2 * time.Millisecond)
	var finishedAt []time.Duration
	for range 2 {
		p.runOnCPU(nil, 3*time.Millisecond, func() { finishedAt = append(finishedAt, p.now+resolution) })
	}
	for ; p.now < time.Second; p.advanceStep() {
		p.runProcessor()
		p.runStep()
	}
	require.Equal(t, []time.Duration{10 * time.Millisecond, 16 * time.Millisecond}, finishedAt)
}
