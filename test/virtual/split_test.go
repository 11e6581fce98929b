package virtual

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/operations/config"
)

func TestShardsSplitUnderLoadWhenAServerIsAdded(t *testing.T) {
	t.Parallel()
	const initialShardCount = 12 // Enough for three servers.
	options := Options{Seed: *firstSeed, ServerCount: 4, Configure: func(c *config.Config) { c.ShardCount = initialShardCount }}
	Test(t, options, func(t *testing.T, c *Cluster) {
		resume := Drain.Inject(c, c.Servers[3])
		r := c.StartLoad(Load{Duration: 50 * time.Second, ChannelCount: 24})
		require.Equal(t, initialShardCount, c.GetStatus().ShardCount)
		sources := r.FetchSources(c.Servers[0])
		resume()
		c.WaitUntil("the added server has its share of twice the shards", func() bool { return countShards(c, c.Servers[3]) == 2*initialShardCount/4 })
		require.Equal(t, 2*initialShardCount, c.GetStatus().ShardCount)
		r.RequirePromises()
		r.RequireSources(c.Servers[3], sources)
	})
}
