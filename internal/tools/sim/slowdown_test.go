package sim

import "testing"

// From second 27 on, the capacity is 1.18 times the demand.
func TestLargeSchedulerRecoversFromASlowdownOfItsWorkers(t *testing.T) {
	t.Parallel()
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
}
