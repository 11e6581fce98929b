package integration

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/cluster/registry"
	"github.com/pocket-arena/sparecast/internal/tools/localcluster"
	"github.com/pocket-arena/sparecast/internal/tools/testenv"
)

func (c *testCluster) setDisabled(channel string, isDisabled bool) {
	_, err := c.Admin.PutChannel(c.t.Context(), channel, registry.ChannelUpdate{Disabled: &isDisabled})
	require.NoError(c.t, err)
}

// requireBan checks that, within banTimeout, the publisher has exited and every server answers 410 for paths.
func (c *testCluster) requireBan(publisher *localcluster.Process, paths ...string) {
	c.t.Helper()
	startTime := time.Now()
	for _, server := range c.GetServers() {
		for _, path := range paths {
			for _, address := range []string{server.URL + path, server.ViewerURL + path} {
				testenv.WaitUntil(c.t, banTimeout-time.Since(startTime), address+" is gone", func() bool {
					return c.fetchURL(address, originSecretHeader, originSecret).status == http.StatusGone
				})
			}
		}
	}
	testenv.WaitUntil(c.t, banTimeout-time.Since(startTime), "the publisher is disconnected", func() bool { return !publisher.IsRunning() })
	c.t.Logf("in effect after %v", time.Since(startTime).Round(time.Millisecond))
}

func (c *testCluster) requireRefusalEverywhere(channel, streamKey string, expectedStatus int, reason string) {
	c.t.Helper()
	for _, server := range c.GetServers() {
		c.requireRefusal(c.publishRTMP(server.RTMPURL, streamKey), reason)
		require.Equal(c.t, expectedStatus, c.sendSegment(server.URL, channel, streamKey, 0).status)
	}
}

func TestBanDeletionAndKeyRotation(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Options{})
	servers := c.GetServers()
	bannedKey, deletedKey, rotatedKey := c.createChannel("banned"), c.createChannel("deleted"), c.createChannel("rotated")
	banned := c.publishRTMP(servers[0].RTMPURL, bannedKey)
	deleted := c.publishHTTP(servers[1].URL, "deleted", deletedKey)
	rotated := c.publishRTMP(servers[2].RTMPURL, rotatedKey)
	listPaths := func(channel string) []string {
		return append(c.waitForSegments(servers[0].URL, channel, 1), "/hls/"+channel+"/master.m3u8", getPlaylistPath(channel, "source"), getPlaylistPath(channel, "90p30"))
	}
	bannedPaths, deletedPaths, rotatedPaths := listPaths("banned"), listPaths("deleted"), listPaths("rotated")
	require.True(t, banned.IsRunning() && deleted.IsRunning() && rotated.IsRunning())

	c.setDisabled("banned", true)
	c.requireBan(banned, bannedPaths...)
	c.requireRefusalEverywhere("banned", bannedKey, http.StatusGone, "disabled")

	require.NoError(t, c.Admin.DeleteChannel(t.Context(), "deleted"))
	c.requireBan(deleted, deletedPaths...)
	c.requireRefusalEverywhere("deleted", deletedKey, http.StatusGone, "Server error")

	updated, err := c.Admin.RotateStreamKey(t.Context(), "rotated")
	require.NoError(t, err)
	c.requireBan(rotated)
	c.requireRefusalEverywhere("rotated", rotatedKey, http.StatusUnauthorized, "stream key")
	require.Equal(t, http.StatusOK, c.fetchURL(servers[0].URL+rotatedPaths[0]).status, "a rotation does not affect viewers")
	c.uploadSegment(servers[2].URL, "rotated", updated.StreamKey, 0)

	c.setDisabled("banned", false)
	for _, server := range servers {
		c.uploadSegment(server.URL, "banned", bannedKey, 0)
	}
}

func TestRecreatedChannelReusesNoURI(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Options{})
	baseURL := c.GetURLs()[0]
	c.uploadSegment(baseURL, "finals", c.createChannel("finals"), 0)
	oldPath := c.waitForSegments(baseURL, "finals", 1)[0]
	require.NoError(t, c.Admin.DeleteChannel(t.Context(), "finals"))

	c.uploadSegment(baseURL, "finals", c.createChannel("finals"), 0)
	require.NotContains(t, c.waitForSegments(baseURL, "finals", 1), oldPath)
	require.Equal(t, http.StatusNotFound, c.fetchURL(baseURL+oldPath).status)
}
