package virtual

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// While a third of 48 workers is silent, the controller counts under 40. Its delegate then stays up to 80.
func TestPoolThatWasBrieflySmallSurvivesItsDelegate(t *testing.T) {
	t.Parallel()
	Test(t, Options{Seed: *firstSeed}, func(t *testing.T, c *Cluster) {
		r := c.StartLoad(Load{Scenario: `
duration: 60s
load: 0.6
channels: [{name: streams, count: 12}]
workers: [{name: runners, count: 32}, {name: paused, count: 16}]
viewers: {count: 12, link_mbps: [2, 30]}
events: [{at: 12s, action: pause, target: paused, fraction: 1, duration: 4s}]
`})
		time.Sleep(14 * time.Second)
		var workerCounts []int
		for _, s := range c.GetStatus().Servers {
			workerCounts = append(workerCounts, s.WorkerCount)
		}
		require.ElementsMatch(t, []int{48, 0, 0}, workerCounts)
		r.RunFault(Crash, c.FindBusiest(), 10*time.Second)
		r.RequirePromises()
	})
}
