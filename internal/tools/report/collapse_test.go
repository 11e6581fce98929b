package report

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/tools/history"
)

// The demand is 1, and capacity is 0.7 from second 30 to 45.
func TestCollapseRules(t *testing.T) {
	published, shed, missed := Counts{Published: 100}, Counts{Published: 90, Shed: 10}, Counts{Published: 90, Missed: 10}
	for name, c := range map[string]struct {
		low, high      Counts // From second 30 to endSecond.
		endSecond      int
		capacity       float64
		faultTime      time.Duration
		saturatedTimes []time.Duration
		expected       map[string]int64
	}{
		"restored in time":         {low: published, high: shed, endSecond: 60, capacity: 1.2},
		"restored late":            {low: published, high: shed, endSecond: 64, capacity: 1.2, expected: map[string]int64{"no_recovery": 1}},
		"1% of gaps":               {low: published, high: Counts{Published: 99, Missed: 1}, endSecond: 110, capacity: 1.2},
		"no spare capacity":        {low: published, high: shed, endSecond: 110, capacity: 1.1},
		"server fault":             {low: published, high: shed, endSecond: 80, capacity: 1.2, faultTime: 65 * time.Second},
		"beyond a server fault":    {low: published, high: shed, endSecond: 90, capacity: 1.2, faultTime: 65 * time.Second, expected: map[string]int64{"no_recovery": 1}},
		"saturated servers":        {low: published, high: shed, endSecond: 85, capacity: 1.2, saturatedTimes: []time.Duration{55 * time.Second}},
		"brief misses":             {low: missed, high: published, endSecond: 44, capacity: 1.1},
		"lasting misses":           {low: missed, high: published, endSecond: 52, capacity: 1.1, expected: map[string]int64{"lasting_misses": 1}},
		"misses with all shed":     {low: missed, high: Counts{Shed: 100}, endSecond: 110, capacity: 1.1},
		"misses of the higher one": {low: published, high: missed, endSecond: 110, capacity: 1.1},
	} {
		t.Run(name, func(t *testing.T) {
			totals := newTotals([]string{"low", "high"}, 110*time.Second)
			for second := range totals.Seconds {
				totals.Seconds[second].Renditions = []Counts{published, published}
				if second >= 30 && second < c.endSecond {
					totals.Seconds[second].Renditions = []Counts{c.low, c.high}
				}
			}
			totals.Faults = []history.ServerFault{{Action: "kill", Time: c.faultTime}}
			r := Build(totals, Run{
				Demand: func(time.Duration) float64 { return 1 },
				Capacity: func(at time.Duration) float64 {
					if at >= 30*time.Second && at < 45*time.Second {
						return 0.7
					}
					return c.capacity
				},
				SaturatedTimes: slices.Repeat(c.saturatedTimes, 3), Servers: testUsage,
			})
			require.Equal(t, len(c.saturatedTimes), r.SaturatedSeconds)
			require.Equal(t, c.expected, r.ViolationCounts)
			require.Len(t, r.Violations, len(c.expected))
		})
	}
}
