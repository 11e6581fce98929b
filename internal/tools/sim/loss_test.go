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

func requireNoGapsAfterLoss(t *testing.T, seedCount int64) {
	parsed, err := scenario.Parse([]byte(lossScenario))
	require.NoError(t, err)
	for seed := range seedCount {
		plan, err := scenario.Expand(parsed, scenario.Options{Scale: 1, Seed: new(seed + 1)})
		require.NoError(t, err)
		require.Zero(t, runPlan(t, plan, Options{}).Renditions["160p30"].Missed, "gaps in 160p30 with seed %d", seed+1)
	}
}

func TestLowestRenditionSurvivesTheLossOfMostCodecCapacity(t *testing.T) {
	t.Parallel()
	requireNoGapsAfterLoss(t, 5)
}

// With about one seed in ten, a bundle is lost too shortly before its deadline for a retry.
func TestLowestRenditionSurvivesALossJustBeforeItsDeadline(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "gaps in 160p30", func(t *testing.T) { requireNoGapsAfterLoss(t, 100) })
}
