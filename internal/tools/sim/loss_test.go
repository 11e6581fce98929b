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

func TestLowestRenditionSurvivesTheLossOfMostCodecCapacity(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "gaps in 160p30", func(t *testing.T) {
		parsed, err := scenario.Parse([]byte(lossScenario))
		require.NoError(t, err)
		var gapCount int64
		for seed := range int64(5) {
			plan, err := scenario.Expand(parsed, scenario.Options{Scale: 1, Seed: new(seed + 1)})
			require.NoError(t, err)
			gapCount += runPlan(t, plan, Options{}).Renditions["160p30"].Missed
		}
		require.Zero(t, gapCount, "gaps in 160p30")
	})
}
