package sim

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/tools/knownbug"
	"github.com/pocket-arena/sparecast/internal/tools/scenario"
)

// About a quarter of the capacity survives, of which the lowest rendition needs two thirds.
const lossScenario = `
duration: 80s
load: 0.9
decode_cost: 0.12
channels: [{name: streams, count: 48}]
workers: [{name: hosts, count: 12, slots: 8, speed: [0.85, 1.15]}]
events:
  - {at: 30s, action: kill, target: hosts, fraction: 0.16}
  - {at: 45s, action: kill, target: hosts, fraction: 0.5}
  - {at: 52s, action: slow, target: hosts, fraction: 0.17, factor: 0.4}
`

func requireNoGapsAfterLoss(t *testing.T, text string, seedCount int64) {
	parsed, err := scenario.Parse([]byte(text))
	require.NoError(t, err)
	for seed := range seedCount {
		plan, err := scenario.Expand(parsed, scenario.Options{Scale: 1, Seed: new(seed + 1)})
		require.NoError(t, err)
		require.Zero(t, runPlan(t, plan, Options{}).Renditions["160p30"].Missed, "gaps in 160p30 with seed %d", seed+1)
	}
}

func TestLowestRenditionSurvivesTheLossOfMostCodecCapacity(t *testing.T) {
	t.Parallel()
	requireNoGapsAfterLoss(t, lossScenario, 5)
}

// The end of a 4 s GOP takes one core 2 s to decode, so no retry fits after a loss in the last seconds of its bundle.
func TestLowestRenditionSurvivesALossJustBeforeItsDeadline(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "gaps in 160p30", func(t *testing.T) {
		requireNoGapsAfterLoss(t, `
duration: 45s
load: 0.8
decode_cost: 0.15
channels: [{name: streams, count: 100, keyframe_interval: 4s}]
workers: [{name: hosts, count: 280, speed: [0.85, 1.15]}]
events: [{at: 30s, action: kill, target: hosts, fraction: 0.5}]
`, 5)
		requireNoGapsAfterLoss(t, lossScenario, 100) // With 2 s GOPs, about one seed in a hundred has a gap.
	})
}

// Every 6 s, a quarter of the workers vanish for 3 s. The capacity never falls below the demand.
const repeatedLossScenario = `
duration: 80s
load: 0.75
decode_cost: 0.15
channels: [{name: long_gop, count: 170, keyframe_interval: 4s}, {name: small, count: 130, source: 720p60}]
workers: [{name: runners, count: 760, speed: [0.6, 1.4], round_trip: 10ms}]
events: [{at: 25s, action: kill, target: runners, fraction: 0.25, duration: 3s, period: 6s, repeat_count: 8}]
`

func TestRepeatedLossesAreShedInsteadOfMissed(t *testing.T) {
	t.Parallel()
	parsed, err := scenario.Parse([]byte(repeatedLossScenario))
	require.NoError(t, err)
	knownbug.ExpectFailure(t, "lasting_misses", func(t *testing.T) {
		for seed := range int64(3) {
			plan, err := scenario.Expand(parsed, scenario.Options{Scale: 1, Seed: new(seed + 1)})
			require.NoError(t, err)
			require.Empty(t, runPlan(t, plan, Options{}).ViolationCounts, "seed %d", seed+1)
		}
	})
}
