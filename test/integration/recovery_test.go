package integration

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/tools/localcluster"
)

// The steps are those of "Permanent loss of the quorum" in docs/integration.md.
func TestRecoveryFromPermanentQuorumLoss(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Options{})
	servers, streamKey := c.GetServers(), c.createChannel("finals")
	survivor := servers[0]
	c.uploadSegment(survivor.URL, "finals", streamKey, 0)
	oldPaths := c.waitForSegments(survivor.URL, "finals", 1)

	for _, lost := range servers[1:] {
		require.NoError(t, lost.Wipe())
	}
	c.waitUntil("the survivor reports the loss", func() bool { return !c.getStatus().HasQuorum })
	require.Equal(t, http.StatusServiceUnavailable, c.fetchURL(survivor.URL+getPlaylistPath("finals", "source")).status)

	// Replacements with the same names and addresses recover the channels from the survivor's log.
	for _, replacement := range servers[1:] {
		require.NoError(t, replacement.Start())
	}
	c.waitUntilReady()
	c.uploadSegment(servers[1].URL, "finals", streamKey, 1)
	require.Equal(t, oldPaths[0], c.waitForSegments(servers[2].URL, "finals", 2)[0])

	// With every disk lost, the backup remains.
	oldPaths = c.waitForSegments(survivor.URL, "finals", 2)
	c.runCommand("backup", c.getPath("backup.json"))
	for _, lost := range servers {
		require.NoError(t, lost.Wipe())
	}
	for _, replacement := range servers {
		require.NoError(t, replacement.Start())
	}
	c.waitUntilReady()
	require.Equal(t, http.StatusNotFound, c.sendSegment(survivor.URL, "finals", streamKey, 0).status)
	c.runCommand("restore", c.getPath("backup.json"))
	c.uploadSegment(survivor.URL, "finals", streamKey, 0)
	require.NotContains(t, oldPaths, c.waitForSegments(survivor.URL, "finals", 1)[0])
}

func (c *testCluster) waitUntilReady() {
	c.t.Helper()
	for _, server := range c.GetServers() {
		c.waitUntil(server.Name+" is ready", func() bool { return server.IsReady(c.t.Context()) })
	}
}
