package integration

import (
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/cluster/registry"
	"github.com/pocket-arena/sparecast/internal/encoding/encoder"
	"github.com/pocket-arena/sparecast/internal/operations/config"
	"github.com/pocket-arena/sparecast/internal/tools/localcluster"
)

func TestOverloadRefusesLowPriorityButNoReconnect(t *testing.T) {
	t.Parallel()
	// A channel is expected to write segmentSize bytes per second, which is 60% of the limit. With
	// three servers, priority 0 may use 53% and priority 10 may use 65%.
	const segmentSize = 600_000
	c := startCluster(t, localcluster.Options{}, func(configuration *config.Config) {
		configuration.Encoder.Kind, configuration.Limits.WriteRate = encoder.KindSynthetic, 1_000_000
	})
	streamKey := c.createChannel("finals")
	startBroadcast := func(server *localcluster.Server, broadcast string, priority int) response {
		_, err := c.Admin.PutChannel(t.Context(), "finals", registry.ChannelUpdate{Priority: &priority})
		require.NoError(t, err)
		return c.sendRequestWithToken(http.MethodPut, server.URL+"/v1/ingest/finals/"+broadcast+"/0?duration=4&source=1080p60&takeover=true", strings.Repeat("x", segmentSize), streamKey)
	}
	for _, server := range c.GetServers() {
		refusal := startBroadcast(server, "first", 0)
		require.Equal(t, http.StatusServiceUnavailable, refusal.status)
		require.Contains(t, refusal.body, "no capacity for a new broadcast")
	}
	c.waitUntil("priority 10 is admitted", func() bool { return startBroadcast(c.GetServers()[0], "first", 10).status == http.StatusCreated })
	for _, server := range c.GetServers() {
		reconnect := startBroadcast(server, "via-"+server.Name, -10)
		require.Equal(t, http.StatusCreated, reconnect.status, reconnect.body)
	}
}

func TestMetadataOnlyServerVotesButGetsNoWork(t *testing.T) {
	t.Parallel()
	const name = "server-3"
	c := startCluster(t, localcluster.Options{}, func(configuration *config.Config) { configuration.MetadataOnly = configuration.Name == name })
	servers := c.getStatus().Servers
	require.Len(t, servers, 2)
	require.NotContains(t, []string{servers[0].Name, servers[1].Name}, name)

	c.GetServers()[1].Kill()
	c.waitUntil("the remaining server owns every shard", func() bool {
		status, err := c.Admin.GetStatus(t.Context())
		return err == nil && status.HasQuorum && status.Servers[0].ShardCount == status.ShardCount
	})
}
