package sim

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/tools/knownbug"
	"github.com/pocket-arena/sparecast/internal/tools/scenario"
)

// The workers' links carry 83% of the sources, and their cores are mostly idle.
func TestStreamsFitTheLinksOfTheirWorkers(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "too little of 160p30", func(t *testing.T) {
		result := runScenarioText(t, `
duration: 40s
load: 0.4
decode_cost: 0.15
channels: [{name: live, count: 30, source: 720p60, latency_mode: low}]
workers: [{name: runners, count: 5, slots: 4, link_mbps: 30}]
`)
		if counts := result.Renditions["160p30"]; counts.Published < counts.Missed {
			t.Fatalf("too little of 160p30: %+v", counts)
		}
	})
}

// The workers that keep their speed could encode twice the lowest renditions.
func TestLowestStreamsHaveNoGapWhenTheirWorkersSlowDown(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "too many gaps in 160p30", func(t *testing.T) {
		requirePublished(t, `
duration: 40s
load: 0.85
decode_cost: 0.15
channels: [{name: live, count: 60, latency_mode: low}]
workers: [{name: runners, count: 30, slots: 4}]
events: [{at: 22s, action: slow, target: runners, fraction: 0.6, factor: 0.4, duration: 15s}]
`, Options{}, "160p30", 22, 30)
	})
}

// A worker's claim of slots is believed until its jobs are late. See journal/false-claims.md.
func TestWorkersThatOverstateTheirSlotsMakeNoJobLate(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "false claims have made jobs late", func(t *testing.T) {
		plan, parameters := expandScenario(t, "steady", scenario.Options{Scale: 0.02}), NewDefaultParameters()
		countMissed := func() (count int64) {
			for _, row := range runPlan(t, plan, Options{Parameters: parameters}).Timeline {
				for _, counts := range row.Renditions {
					count += counts.Missed
				}
			}
			return count
		}
		honestCount := countMissed()
		require.NoError(t, parameters.SetValue("model.lying_share=0.5"))
		require.LessOrEqual(t, countMissed(), honestCount, "false claims have made jobs late")
	})
}
