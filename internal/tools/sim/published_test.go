package sim

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/tools/report"
	"github.com/pocket-arena/sparecast/internal/tools/scenario"
)

// requirePublished checks that 95% of a rendition's segments that were saved in [startSecond, endSecond) are published.
// Any change of the scheduler alters each seed's run, so a bug counts as fixed only if three seeds pass.
func requirePublished(t *testing.T, text string, options Options, rendition string, startSecond, endSecond int) {
	const seedCount, minPublishedShare = 3, 0.95
	parsed, err := scenario.Parse([]byte(text))
	require.NoError(t, err)
	for seed := int64(1); seed <= seedCount; seed++ {
		plan, err := scenario.Expand(parsed, scenario.Options{Scale: 1, Seed: &seed})
		require.NoError(t, err)
		var total report.Counts
		for _, row := range runPlan(t, plan, options).Timeline[startSecond:endSecond] {
			counts := row.Renditions[rendition]
			total.Published, total.Shed, total.Missed = total.Published+counts.Published, total.Shed+counts.Shed, total.Missed+counts.Missed
		}
		require.Positive(t, total.Published+total.Shed+total.Missed)
		require.GreaterOrEqual(t, float64(total.Published), minPublishedShare*float64(total.Published+total.Shed+total.Missed),
			"too many gaps in %s with seed %d: %+v", rendition, seed, total)
	}
}
