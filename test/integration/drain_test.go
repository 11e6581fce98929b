package integration

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/operations/config"
	"github.com/pocket-arena/sparecast/internal/tools/localcluster"
)

func TestDrainKeepsPublisherUntilTimeout(t *testing.T) {
	t.Parallel()
	const drainTimeout = 10 * time.Second
	c := startCluster(t, localcluster.Options{}, func(configuration *config.Config) {
		configuration.DrainTimeout = drainTimeout
	})
	b, streamKey := c.startBalancer(), c.createChannel("finals")
	publisher := c.publishRTMP(b.rtmpURL, streamKey)
	segmentCount := len(c.waitForSegments(b.url, "finals", 1))
	drained := c.findServer("has the publisher", func(server *localcluster.Server) bool { return c.getServerStatus(server).PublisherCount == 1 })

	startTime := time.Now()
	drain := c.startProcess("drain", binaryPath, "server", "drain", drained.Name, "--client", c.ClientFile)
	c.waitUntil("/readyz fails", func() bool { return c.fetchURL(drained.URL+"/readyz").status == http.StatusServiceUnavailable })
	c.requireRefusal(c.publishRTMP(drained.RTMPURL, c.createChannel("late")), "draining")
	c.waitUntil("the publisher is disconnected", func() bool { return !publisher.IsRunning() })
	require.GreaterOrEqual(t, time.Since(startTime), drainTimeout)
	paths := c.waitForSegments(b.url, "finals", segmentCount+2)
	c.waitUntil("the drain command has ended", func() bool { return !drain.IsRunning() })
	require.True(t, drain.GetExitState().Success())

	// Every segment now has two copies on the other servers.
	require.NoError(t, drained.Wipe())
	for _, path := range paths {
		c.waitUntil(path+" is served", func() bool { return c.fetchURL(b.url+path).status == http.StatusOK })
	}
	c.publishRTMP(b.rtmpURL, streamKey)
	c.waitForSegments(b.url, "finals", len(paths)+2)
}
