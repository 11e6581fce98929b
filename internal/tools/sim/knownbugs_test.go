package sim

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/tools/knownbug"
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

// From second 27 on, the capacity is 1.18 times the demand. The test passes with scheduler.bounded_matching=false.
func TestLargeSchedulerRecoversFromASlowdownOfItsWorkers(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "too many gaps in 360p30", func(t *testing.T) {
		requirePublished(t, `
duration: 65s
load: 0.85
decode_cost: 0.15
channels:
  - {name: large, count: 700, jitter: 100ms}
  - {name: long_gop, count: 400, keyframe_interval: 4s}
  - {name: small, count: 400, source: 720p60, jitter: 100ms}
workers: [{name: runners, count: 850, slots: 4, speed: [0.6, 1.3], round_trip: 10ms}]
events: [{at: 12s, action: slow, target: runners, fraction: 0.6, factor: 0.4, duration: 15s}]
`, Options{ServerCount: 1}, "360p30", 47, 57)
	})
}

// Shedding 720p60 suffices. The test passes with uniform phases.
func TestShortfallWithAlignedSegmentsCostsOnlyTheHighestRendition(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "too many gaps in 480p30", func(t *testing.T) {
		requirePublished(t, `
duration: 130s
load: 1.6
decode_cost: 0.15
channels: [{name: live, count: 60, phase: aligned}]
workers: [{name: runners, count: 16, slots: 4}]
`, Options{}, "480p30", 40, 120)
	})
}
