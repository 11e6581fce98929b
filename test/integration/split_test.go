package integration

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/operations/config"
	"github.com/pocket-arena/sparecast/internal/tools/localcluster"
)

func TestShardsSplitInEtcdAndKeepTheirChannels(t *testing.T) {
	t.Parallel()
	const channelCount, finalShardCount = 8, 12
	c := startCluster(t, localcluster.Options{}, func(configuration *config.Config) {
		configuration.ShardCount, configuration.ReconnectWindow = finalShardCount/4, 2*conditionTimeout
	})
	baseURL, streamKeys := c.GetURLs()[0], map[string]string{}
	for index := range channelCount {
		name := fmt.Sprint("finals-", index)
		streamKeys[name] = c.createChannel(name)
		c.uploadSegment(baseURL, name, streamKeys[name], 0)
	}
	c.waitUntil("the shards have split twice", func() bool { return c.getStatus().ShardCount == finalShardCount })
	for name, streamKey := range streamKeys {
		c.uploadSegment(baseURL, name, streamKey, 1)
		require.Len(t, c.waitForSegments(baseURL, name, 2), 2)
	}
}
