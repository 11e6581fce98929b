package virtual

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/operations/config"
)

// One of six servers has 40% of the link that it needs. The first takeover from it counts as a failure.
func TestWeakServerCostsNoRendition(t *testing.T) {
	t.Parallel()
	Test(t, Options{Seed: *firstSeed, ServerCount: 6}, func(t *testing.T, c *Cluster) {
		const firstCountedSecond = 26
		r := c.StartLoad(Load{Duration: 64 * time.Second, ChannelCount: 48, WorkerCount: 48, SlotsPerWorker: 4, PayloadScale: 0.03})
		fault := NewSlowLink(4e6)
		r.RecordFault(c.Servers[4].URL, fault.Name)
		fault.Inject(c, c.Servers[4])
		result := r.RequirePromises()
		var entryCount, gapCount int64
		for _, row := range result.Timeline[firstCountedSecond:] {
			for index, name := range result.RenditionNames {
				counts := row.Renditions[name]
				require.False(t, index == 0 && counts.Missed > 0 || counts.Shed > 0, "%s in second %d: %+v", name, row.Second, counts)
				entryCount, gapCount = entryCount+counts.Published+counts.Missed, gapCount+counts.Missed
			}
		}
		require.Less(t, 1000*gapCount, entryCount, "%d gaps", gapCount)
	})
}

// With an equal share, the last server would refuse over half of its channels, a tenth of all.
func TestServerWithALowWriteRateLimitGivesItsShardsAway(t *testing.T) {
	t.Parallel()
	const channelCount, channelRate = 200, 10_000 // Both copies, in bytes per second.
	limitLastServer := func(c *config.Config) {
		if c.Name == "s6" {
			c.Limits.WriteRate = channelCount * channelRate / 10 // Admission uses two thirds, which is 40% of an equal share.
		}
	}
	Test(t, Options{Seed: *firstSeed, ServerCount: 6, Configure: limitLastServer}, func(t *testing.T, c *Cluster) {
		time.Sleep(10 * time.Second)
		require.GreaterOrEqual(t, startPublishers(c, channelCount, time.Second/4), channelCount*95/100)
	})
}
