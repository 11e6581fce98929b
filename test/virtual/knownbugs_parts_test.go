package virtual

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/tools/knownbug"
)

// See journal/bugs/delegate-failure-costs-lowest-parts.md. About two clusters in three have such a gap, and the first ends the test.
func TestFailureOfTheDelegateCostsNoLowestPartOfOtherServers(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "gaps in the lowest rendition after the workers' server failed", func(t *testing.T) {
		for seed := uint64(1); seed <= 30 && !t.Failed(); seed++ {
			Test(t, Options{Seed: seed}, func(t *testing.T, c *Cluster) {
				r := c.StartLoad(Load{Duration: time.Minute, ChannelCount: 8, LatencyMode: "low", WorkerCount: 1, SlotsPerWorker: 36})
				for time.Until(r.EndTime) > 5*time.Second {
					r.RunFault(OutboundPartition, c.FindBusiest(), 3*time.Second)
				}
				require.Zero(t, r.WaitForResult().DelegateGapCount, "gaps in the lowest rendition after the workers' server failed")
			})
		}
	})
}
