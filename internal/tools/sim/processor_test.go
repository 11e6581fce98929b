package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/tools/knownbug"
	"github.com/pocket-arena/sparecast/internal/tools/scenario"
)

// Two servers can only just carry this load, so the burst of the failover saturates them. See journal/bugs/matching-without-bound.md.
func TestMatchingKeepsNoSurvivorBehind(t *testing.T) {
	t.Parallel()
	requireSurvivorsKeepUp(t, 0.75, 1)
	requireSurvivorsKeepUp(t, 0.8, 3)
	requireSurvivorsKeepUp(t, 0.8, 5)
}

// These seeds pass if matching takes no CPU time. The simulator, unlike a server, does not shed for its own load.
func TestSurvivorsWithoutSpareCPUTimeKeepUp(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "is not less than", func(t *testing.T) {
		for seed := range int64(5) {
			requireSurvivorsKeepUp(t, 0.75, 2+seed)
		}
	})
}

func requireSurvivorsKeepUp(t *testing.T, coreCount float64, seed int64) {
	const maxSourceDelay = 3 * time.Second
	parameters := NewDefaultParameters()
	parameters.Model.ServerCores = coreCount
	plan := expandScenario(t, "server-loss", scenario.Options{Scale: 1, Duration: 85 * time.Second, Seed: &seed})
	result := runPlan(t, plan, Options{Parameters: parameters})
	for _, row := range result.Timeline[70:result.MeasuredToSecond] {
		require.Less(t, time.Duration(row.SourcePublishMsMax)*time.Millisecond, maxSourceDelay, "second %d", row.Second)
	}
	require.Less(t, float64(result.Renditions["160p30"].Missed)/float64(result.SourceSegmentCount), 0.005)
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
