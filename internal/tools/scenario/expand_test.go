package scenario

import (
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const header = "duration: 2m\nload: 0.8\n"

func expandText(t *testing.T, text string) *Plan {
	t.Helper()
	s, err := Parse([]byte(header + text))
	require.NoError(t, err)
	plan, err := Expand(s, Options{})
	require.NoError(t, err)
	return plan
}

func expandFile(t *testing.T, path string, options Options) *Plan {
	t.Helper()
	s, err := Load(filepath.Join("../../../scenarios", filepath.Base(path)))
	require.NoError(t, err)
	plan, err := Expand(s, options)
	require.NoError(t, err)
	return plan
}

func TestShippedScenariosExpandDeterministically(t *testing.T) {
	paths, err := filepath.Glob("../../../scenarios/*.yaml")
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	otherSeed := int64(987)
	for _, path := range paths {
		plan := expandFile(t, path, Options{Scale: 0.1})
		require.Equal(t, plan, expandFile(t, path, Options{Scale: 0.1}), path)
		other := expandFile(t, path, Options{Scale: 0.1, Seed: &otherSeed})
		require.NotEqual(t, []any{plan.Channels, plan.Workers}, []any{other.Channels, other.Workers}, path)
		if rates := plan.viewers.LinkMbps; plan.CountAudience(0) > 0 && rates.Min < rates.Max { // Otherwise viewers have no random property.
			require.NotEqual(t, plan.SampleViewers(1, 1), other.SampleViewers(1, 1), path)
		}
	}
}

func TestLoadSetsEncodeTime(t *testing.T) {
	plan := expandText(t, "channels: [{name: c, count: 3000}]\nworkers: [{name: w, count: 5000}]")
	ladderTime := plan.GetEncodeEnd(&plan.Workers[0], 0, int64(plan.Channels[0].GetDemand()*4))
	require.InDelta(t, 0.8*5000*4/3000, ladderTime.Seconds(), 1e-6)
	second := plan.ComputeTimeline()[10]
	require.InDelta(t, 0.8, second.Demand/second.Capacity, 1e-9)
}

func TestChannelDemandsOnlyRenditionsBelowItsSource(t *testing.T) {
	plan := expandText(t, `
channels: [{name: a, count: 1}, {name: b, count: 1, source: 720p60}, {name: c, count: 1, source: 720p30}]
workers: [{name: w, count: 1}]`)
	for index, expected := range []int{4, 3, 3} {
		require.Len(t, plan.Channels[index].Outputs, expected)
	}
}

func TestRampedKillReachesReplacements(t *testing.T) {
	timeline := expandFile(t, "decline.yaml", Options{}).ComputeTimeline()
	require.InEpsilon(t, timeline[0].Capacity/2, timeline[100].Capacity, 0.03)
	require.Zero(t, timeline[165].Capacity)
	require.InEpsilon(t, timeline[0].Capacity, timeline[300].Capacity, 0.02)
}

func TestWorkerEventsChangeCapacity(t *testing.T) {
	timeline := expandText(t, `
channels: [{name: c, count: 1}]
workers: [{name: w, count: 100, lifetime: 1m}, {name: x, count: 100}]
events:
  - {at: 10s, action: pause, target: w, fraction: 0.5, duration: 10s}
  - {at: 30s, action: slow, target: x, factor: 0.2, duration: 10s}
  - {at: 50s, action: add, target: workers, fraction: 2, duration: 10s}
  - {at: 70s, action: kill, target: x, fraction: 3, exit: notice, duration: 10s, period: 20s, repeat_count: 2}
`).ComputeTimeline()
	for second, expected := range map[int]float64{10: 0.75, 19: 0.75, 20: 1, 30: 0.6, 40: 1, 59: 3, 60: 1, 74: 1, 75: 0.5, 80: 1, 95: 0.5, 100: 1} {
		require.InDelta(t, expected, timeline[second].Capacity/timeline[0].Capacity, 1e-9, "second %d", second)
	}
}

func TestEncodeEndCrossesPausesAndSlowdowns(t *testing.T) {
	plan := &Plan{SlotPixelRate: 50}
	worker := &Worker{Speed: 2, Changes: []SpeedChange{
		{Interval{2 * time.Second, 10 * time.Second}, 0}, {Interval{11 * time.Second, 15 * time.Second}, 0.5},
	}}
	for pixelCount, expected := range map[int64]float64{50: 1.5, 150: 10.5, 300: 13, 500: 16} {
		end := plan.GetEncodeEnd(worker, time.Second, pixelCount)
		require.InDelta(t, expected, end.Seconds(), 1e-6)
		require.InDelta(t, pixelCount, plan.CountEncodedPixels(worker, time.Second, end), 1e-3)
	}
}

func TestChannelEvents(t *testing.T) {
	plan := expandText(t, `
channels: [{name: a, count: 1, phase: aligned}, {name: b, count: 1}]
workers: [{name: w, count: 1}]
events:
  - {at: 3s, action: pause, target: a, duration: 6s}
  - {at: 14s, action: restart, target: a, duration: 3s, exit: notice}
  - {at: 30s, action: kill, target: b, duration: 5s}
  - {at: 40s, action: add, target: a}`)
	first := &plan.Channels[0]
	require.Equal(t, []Upload{
		{0, 0, 0}, {1, 4 * time.Second, 9 * time.Second}, {2, 8 * time.Second, 9 * time.Second}, {3, 12 * time.Second, 12 * time.Second},
	}, slices.Collect(plan.ListUploads(first, 0)))
	require.Equal(t, []Broadcast{
		{Interval{0, 14 * time.Second}, 0, ExitNotice}, {Interval{17 * time.Second, Never}, 20 * time.Second, ExitSilent},
	}, first.Broadcasts)
	ranks := map[string]int{}
	for _, c := range plan.Channels {
		ranks[c.Name] = c.Rank
	}
	require.Equal(t, map[string]int{"a-0": 1, "b-0": 2, "b-1": 2, "a-1": 3}, ranks)
}

func TestJitterKeepsUploadsInOrder(t *testing.T) {
	plan := expandText(t, "channels: [{name: c, count: 1, jitter: 5s}]\nworkers: [{name: w, count: 1}]")
	var previous, totalDelay time.Duration
	for upload := range plan.ListUploads(&plan.Channels[0], 0) {
		require.GreaterOrEqual(t, upload.At, max(previous, upload.Due))
		previous, totalDelay = upload.At, totalDelay+upload.At-upload.Due
	}
	require.Greater(t, totalDelay, time.Minute)
}

func TestViewersFollowZipfAndEvents(t *testing.T) {
	plan := expandText(t, `
channels: [{name: c, count: 3}]
workers: [{name: w, count: 1}]
viewers: {count: 1100}
events: [{at: 10s, action: add, target: viewers, ramp: 10s, duration: 30s}]`)
	for second, expected := range map[time.Duration]int{0: 300, 15: 450, 30: 600, 45: 450, 50: 300} {
		require.Equal(t, expected, plan.CountViewers(2, second*time.Second), "second %d", second)
	}
	require.InDelta(t, 60, len(plan.SampleViewers(2, 0.1)), 2)
}

func TestExpandRefusesUnboundedPlans(t *testing.T) {
	s, err := Parse([]byte(header + "channels: [{name: c, count: 1}]\nworkers: [{name: w, count: 1000000}]"))
	require.NoError(t, err)
	_, err = Expand(s, Options{Scale: 10})
	require.ErrorContains(t, err, `"w" has 10000000 members at scale 10`)
	_, err = Expand(s, Options{Scale: -1})
	require.ErrorContains(t, err, "scale is -1")
}
