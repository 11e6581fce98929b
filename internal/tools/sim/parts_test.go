package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/tools/report"
	"github.com/pocket-arena/sparecast/internal/tools/scenario"
)

func TestLowLatencyChannelsAreEncodedByStreams(t *testing.T) {
	t.Parallel()
	plan := loadPlan(t, "server-faults", 0.02, 70*time.Second) // A server is killed after 30 s.
	standard := runPlan(t, plan, Options{})
	for index := range plan.Channels {
		plan.Channels[index].HasLowLatency = true
	}
	result := runPlan(t, plan, Options{})
	require.Empty(t, result.Violations)
	require.Greater(t, result.CapacityShare, 0.85)
	// The time counts from the first part of a segment of 4 s.
	require.Less(t, result.Renditions["160p30"].PublishMsP99, min(4400, standard.Renditions["160p30"].PublishMsP99), "parts do not wait for the listing offset")
	require.Equal(t, result, runPlan(t, plan, Options{}), "a run is deterministic")
}

// From second 84 on, the capacity is 2.3 times what the lowest renditions need.
func TestLowestStreamsRecoverFromSlowdownsOfTheirWorkers(t *testing.T) {
	t.Parallel()
	requirePublished(t, `
duration: 140s
load: 1.3
decode_cost: 0.15
channels: [{name: live, count: 24, source: 720p60, keyframe_interval: 4s, latency_mode: low}]
workers: [{name: runners, count: 3, slots: 4}]
events: [{at: 24s, action: slow, target: runners, factor: 0.45, duration: 12s, period: 24s, repeat_count: 3}]
`, Options{}, "160p30", 114, 132)
}

// Only the protected channels have 720p60, and they need a sixth of the capacity.
func TestProtectedChannelsPrecedeUnprotectedStreams(t *testing.T) {
	t.Parallel()
	requirePublished(t, `
duration: 130s
load: 1.2
decode_cost: 0.15
channels:
  - {name: finals, count: 3, protected: true, latency_mode: low}
  - {name: others, count: 40, source: 720p60, latency_mode: low}
workers: [{name: runners, count: 8, slots: 4}]
`, Options{}, "720p60", 30, 122)
}

func TestStreamsThatStartOnUnmeasuredWorkersGetTheWholeLadder(t *testing.T) {
	t.Parallel()
	requirePublished(t, `
duration: 70s
load: 0.4
decode_cost: 0.15
channels: [{name: live, count: 12, latency_mode: low, keyframe_interval: 4s}]
workers: [{name: runners, count: 53}]
`, Options{}, "720p60", 30, 62)
}

func runScenarioText(t *testing.T, text string) *report.Report {
	parsed, err := scenario.Parse([]byte(text))
	require.NoError(t, err)
	plan, err := scenario.Expand(parsed, scenario.Options{Scale: 1})
	require.NoError(t, err)
	return runPlan(t, plan, Options{})
}

// The lowest renditions need about 1.2 times the capacity, and every channel has another rank.
func TestShortfallOfLowestStreamsCostsOnlyItsShareOfTheChannels(t *testing.T) {
	t.Parallel()
	result := runScenarioText(t, `
duration: 60s
load: 3.6
decode_cost: 0.15
channels: [{name: live, count: 100, source: 720p60, latency_mode: low}]
workers: [{name: runners, count: 10, slots: 4}]
viewers: {count: 40000}
`)
	require.Positive(t, result.Renditions["160p30"].Missed)
	require.Greater(t, result.CapacityShare, 0.85)
}

// At a cold start the workers' speeds are assumed, so streams get too few threads. See journal/bugs/slow-stream-keeps-the-lowest-rendition.md.
func TestSlowStreamInASmallPoolReleasesItsLowestRendition(t *testing.T) {
	t.Parallel()
	for seed := range 100 {
		result := runScenarioText(t, fmt.Sprintf(`
duration: 40s
seed: %d
load: 0.7
channels: [{name: streams, count: 4, latency_mode: low}, {name: others, count: 2}]
workers: [{name: runners, count: 6, slots: 4}]
`, seed+1))
		require.Empty(t, result.ListGapSeconds("160p30"), "seed %d", seed+1)
	}
}
