package virtual

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/operations/admin"
)

// From 12 s to 32 s, the servers' links carry less than half of what the channels need.
func TestSaturatedServersAreNamedAndRecover(t *testing.T) {
	t.Parallel()
	Test(t, Options{}, func(t *testing.T, c *Cluster) {
		const saturationEnd = 32
		r := c.StartLoad(Load{PayloadScale: 0.03, Scenario: `
duration: 68s
load: 0.5
channels: [{name: streams, count: 36}]
workers: [{name: runners, count: 18, slots: 4}]
`})
		for _, s := range c.Servers {
			s.Host.SetRate(12e6)
		}
		var isNamed bool
		for ; time.Since(r.StartTime) < saturationEnd*time.Second; time.Sleep(time.Second) {
			status := c.GetStatus()
			hasProblem := slices.ContainsFunc(status.Problems, func(p admin.Problem) bool { return p.Title == "Servers limit the work" })
			isNamed = isNamed || hasProblem && status.CutLine.Bottleneck == "disk_or_link"
		}
		require.True(t, isNamed, "the status has not named the bottleneck")
		for _, s := range c.Servers {
			s.Host.SetRate(0)
		}
		timeline := r.WaitForResult().Timeline
		for second := saturationEnd + 10; second < len(timeline); second++ {
			require.Less(t, timeline[second].SourcePublishMsMax, int64(1000), "slowest source at %d s", second)
			for name, counts := range timeline[second].Renditions {
				if name == "160p30" || second >= saturationEnd+30 {
					require.Zero(t, counts.Shed+counts.Missed, "gaps in %s at %d s", name, second)
				}
			}
		}
	})
}
