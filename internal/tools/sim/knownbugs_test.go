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

// From second 84 on, the capacity is 2.3 times what the lowest renditions need. The test passes in standard latency.
func TestLowestStreamsRecoverFromSlowdownsOfTheirWorkers(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "too many gaps in 160p30", func(t *testing.T) {
		requirePublished(t, `
duration: 140s
load: 1.3
decode_cost: 0.15
channels: [{name: live, count: 24, source: 720p60, keyframe_interval: 4s, latency_mode: low}]
workers: [{name: runners, count: 3, slots: 4}]
events: [{at: 24s, action: slow, target: runners, factor: 0.45, duration: 12s, period: 24s, repeat_count: 3}]
`, Options{}, "160p30", 114, 132)
	})
}

// Only the protected channels have 720p60, and they need a sixth of the capacity. The test passes with the others in standard latency.
func TestProtectedChannelsPrecedeUnprotectedStreams(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "too many gaps in 720p60", func(t *testing.T) {
		requirePublished(t, `
duration: 130s
load: 1.2
decode_cost: 0.15
channels:
  - {name: finals, count: 3, protected: true, latency_mode: low}
  - {name: others, count: 40, source: 720p60, latency_mode: low}
workers: [{name: runners, count: 8, slots: 4}]
`, Options{}, "720p60", 30, 122)
	})
}

// The test passes with a keyframe_interval of 2 s.
func TestStreamsThatStartOnUnmeasuredWorkersGetTheWholeLadder(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "too many gaps in 720p60", func(t *testing.T) {
		requirePublished(t, `
duration: 70s
load: 0.4
decode_cost: 0.15
channels: [{name: live, count: 12, latency_mode: low, keyframe_interval: 4s}]
workers: [{name: runners, count: 53}]
`, Options{}, "720p60", 30, 62)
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
