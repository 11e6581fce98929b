package virtual

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/tools/bench"
)

// formatLowLatencyScenario returns channels whose viewers mostly need a rendition, and switch between those that they can play.
func formatLowLatencyScenario(seed uint64, duration time.Duration, load float64, pool, events string) string {
	return fmt.Sprintf(`
duration: %v
seed: %d
load: %v
channels: [{name: streams, count: 4, latency_mode: low}, {name: others, count: 2}]
workers: [{name: runners, %s}]
viewers: {count: 12, link_mbps: [2, 10]}
events: [%s]
`, duration, seed, load, pool, events)
}

// requirePartPromises also tests that the run had parts in every variant.
func requirePartPromises(t *testing.T, r *Run) *bench.Result {
	result := r.RequirePromises()
	require.Greater(t, result.Coverage.RenditionPartCount, 3*result.Coverage.PartCount)
	require.Positive(t, result.Coverage.PartCount)
	return result
}

// requireNoDroppedPart is not for a shortfall, in which the cancellation of a stream may cross its result.
func requireNoDroppedPart(t *testing.T, result *bench.Result) {
	require.Zero(t, result.Coverage.DroppedPartCount, "parts that are gaps although a worker sent them in time")
}

var lowLatencyPools = map[string]string{
	"one-core workers": "count: 24, speed: [0.6, 1.4]",
	"large workers":    "count: 6, slots: 4",
}

func TestLowLatencyViewersDoNotStallWhenWorkersFail(t *testing.T) {
	t.Parallel()
	for name, pool := range lowLatencyPools {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			Test(t, Options{}, func(t *testing.T, c *Cluster) {
				result := requirePartPromises(t, c.StartLoad(Load{Scenario: formatLowLatencyScenario(c.seed, 48*time.Second, 0.5, pool, `
  {at: 14s, action: kill, target: runners, fraction: 0.17, exit: silent, duration: 3s},
  {at: 21s, action: kill, target: runners, fraction: 0.17, exit: reset, duration: 3s},
  {at: 28s, action: pause, target: runners, fraction: 0.17, duration: 1s},
  {at: 33s, action: pause, target: runners, fraction: 0.17, duration: 9s}`)}))
				requireNoDroppedPart(t, result)
			})
		})
	}
}

func TestLowLatencyViewersDoNotStallThroughSheddingAndItsEnd(t *testing.T) {
	t.Parallel()
	for name, pool := range lowLatencyPools {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			Test(t, Options{}, func(t *testing.T, c *Cluster) {
				result := requirePartPromises(t, c.StartLoad(Load{Scenario: formatLowLatencyScenario(c.seed, 80*time.Second, 0.7, pool,
					"{at: 16s, action: kill, target: runners, fraction: 0.67, exit: notice, ramp: 4s, duration: 20s}")}))
				require.Positive(t, result.Renditions["720p60"].Shed)
				for _, row := range result.Timeline[72:] {
					require.Zero(t, row.Renditions["720p60"].Shed, "second %d", row.Second)
				}
			})
		})
	}
}

// A part is committed with its slowest rendition, so the others' results are only in the owner's memory until then.
func TestHandoverDropsNoResultOfAPart(t *testing.T) {
	t.Parallel()
	if !*runsLargeClusters {
		t.Skip("needs -large")
	}
	Test(t, Options{}, func(t *testing.T, c *Cluster) {
		r := c.StartLoad(Load{Duration: 40 * time.Second, LowLatencyCount: 11, WorkerCount: 96})
		for index := 0; time.Until(r.EndTime) > 5*time.Second; index++ {
			r.RunFault(Drain, c.Servers[index%len(c.Servers)], 3*time.Second)
			time.Sleep(2 * time.Second)
		}
		result := r.RequirePromises()
		require.Positive(t, result.Coverage.RenditionPartCount)
		requireNoDroppedPart(t, result)
	})
}

// Each server owns some of the channels, and one of them leads etcd.
func TestLowLatencyViewersDoNotStallWhenAnyServerFails(t *testing.T) {
	t.Parallel()
	for _, fault := range []Fault{Crash, Pause} {
		t.Run(fault.Name, func(t *testing.T) {
			t.Parallel()
			Test(t, Options{}, func(t *testing.T, c *Cluster) {
				r := c.StartLoad(Load{Scenario: formatLowLatencyScenario(c.seed, 80*time.Second, 0.5, lowLatencyPools["one-core workers"], "")})
				leader := c.FindLeader()
				r.RunFault(fault, leader, 5*time.Second)
				for _, s := range c.Servers {
					if s != leader {
						r.RunFault(fault, s, 5*time.Second)
					}
				}
				require.Greater(t, time.Until(r.EndTime), 5*time.Second)
				requirePartPromises(t, r)
			})
		})
	}
}
