package integration

import (
	"fmt"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/encoding/encoder"
	"github.com/pocket-arena/sparecast/internal/operations/config"
	"github.com/pocket-arena/sparecast/internal/tools/localcluster"
	"github.com/pocket-arena/sparecast/internal/tools/testenv"
)

// startEdge runs the shipped nginx configuration, with only its addresses, paths and secret replaced,
// and with TLS to the origins if the cluster has it.
func (c *testCluster) startEdge() (url string) {
	address := c.reserveAddress()
	replacements := []string{
		"listen 8080", "listen " + address, "127.0.0.1:8079", c.reserveAddress(), "replace-with-the-origin-secret", originSecret,
		"/var/lib/nginx/", c.directory + "/", "/var/log/nginx/", c.directory + "/",
	}
	for index, server := range c.GetServers() {
		replacements = append(replacements, fmt.Sprintf("127.0.0.1:820%d", index+1), server.Config.Listen.Viewer)
	}
	if c.CAFile != "" {
		replacements = append(replacements, "http://sparecast_origins", "https://sparecast_origins",
			"# TLS: proxy_ssl", "proxy_ssl", "CA_FILE", c.CAFile, "NAME_IN_CERTIFICATES", "localhost")
	}
	site := c.readFile("../../deploy/nginx/sparecast.conf")
	for index := 0; index < len(replacements); index += 2 {
		require.Contains(c.t, site, replacements[index])
	}
	main := "daemon off; master_process off; pid nginx.pid; events {} http { access_log off;\n"
	for _, kind := range []string{"client_body", "proxy", "fastcgi", "uwsgi", "scgi"} {
		main += fmt.Sprintf("%s_temp_path %[1]s;\n", kind)
	}
	path := c.writeFile("nginx.conf", main+strings.NewReplacer(replacements...).Replace(site)+"}")
	c.startProcess("nginx", testenv.RequireProgram(c.t, "nginx"), "-e", "stderr", "-p", c.directory, "-c", path)
	c.waitUntil("nginx answers", func() bool { return c.fetchURL("http://"+address).status != 0 })
	return "http://" + address
}

// TestSiteLifecycle follows one channel through a TLS cluster behind HAProxy and nginx.
func TestSiteLifecycle(t *testing.T) {
	const workerCount = 3
	options := localcluster.Options{TLS: true, Encoder: encoder.KindFFmpeg}
	site := startReceiver(t)
	c := startCluster(t, options, site.configureServer, forbidDirectAccess(t), configureOriginSecret(t), func(configuration *config.Config) {
		configuration.DrainTimeout = time.Hour
	})
	b, edgeURL := c.startBalancer(), c.startEdge()
	workers := c.startWorkers(b.url, workerCount, 1)

	t.Log("create a channel, publish over RTMP and receive the webhook")
	streamKey := c.createChannel("finals")
	publisher := c.publishRTMP(b.rtmpURL, streamKey)
	c.waitForEvent(site, "finals", channel.EventStarted)
	require.Equal(t, http.StatusOK, c.fetchURL(b.url+"/hls/finals/master.m3u8", originSecretHeader, originSecret).status, "the event means playable")
	require.Equal(t, []string{"finals"}, c.listLiveChannels())
	owner := c.findServer("owns the channel", func(server *localcluster.Server) bool {
		return strings.Contains(c.fetchURL(server.URL+"/metrics", "Authorization", "Bearer "+originSecret).body, "\nsparecast_live_channels 1\n")
	})
	// This request outlasts every timeout of the load balancer.
	httpPublisher := c.publishHTTP(b.url, "lobby", c.createChannel("lobby"))

	t.Log("play every variant through the edge")
	c.waitForSegments(edgeURL, "finals", 4) // HLS players start three segments before the end.
	var players []func() playback
	for variantIndex := range len(smallLadder) + 1 {
		players = append(players, c.startPlayer(edgeURL+"/hls/finals/master.m3u8", variantIndex))
	}
	waitForPlayback := func(duration time.Duration) {
		target := players[0]().position + duration
		for _, getPlayback := range players {
			c.waitUntil(fmt.Sprint("the player reaches ", target), func() bool { return getPlayback().position >= target })
		}
	}
	waitForPlayback(12 * time.Second)

	t.Log("drain the owner,", owner.Name)
	require.NoError(t, c.Admin.DrainServer(t.Context(), owner.Name))
	c.waitUntil("the owner has handed over its shards and workers", func() bool {
		status := c.getServerStatus(owner)
		return status.Draining && status.ShardCount+status.WorkerCount == 0 && c.getStatus().CountWorkers() == workerCount
	})
	require.Equal(t, http.StatusServiceUnavailable, c.fetchURL(owner.URL+"/readyz").status)
	publishedCount := c.getStatus().Renditions[0].Published
	waitForPlayback(24 * time.Second)
	for _, getPlayback := range players {
		state := getPlayback()
		t.Logf("%+v", state)
		require.Zero(t, state.stall)
		require.Less(t, state.maxFrameInterval, 2*time.Second/frameRate)
	}
	t.Logf("%+v", c.getStatus().Renditions)
	require.Greater(t, c.getStatus().Renditions[0].Published, publishedCount, "workers encode after the drain")
	require.True(t, publisher.IsRunning())
	require.True(t, httpPublisher.IsRunning())
	require.Empty(t, site.listEvents("finals", channel.EventEnded))

	t.Log("back up, then ban the channel")
	backupPath := c.getPath("backup.json")
	c.runCommand("backup", backupPath)
	require.NotContains(t, c.readFile(backupPath), streamKey)
	oldPaths := c.waitForSegments(edgeURL, "finals", 1)
	c.setDisabled("finals", true)
	c.requireBan(publisher, "/hls/finals/master.m3u8", getPlaylistPath("finals", "source"), oldPaths[0])
	c.waitUntil("the edge answers 410", func() bool { return c.fetchURL(edgeURL+getPlaylistPath("finals", "source")).status == http.StatusGone })
	c.requireRefusal(c.publishRTMP(b.rtmpURL, streamKey), "disabled")
	c.waitForEvent(site, "finals", channel.EventEnded)
	httpPublisher.Kill()
	c.runCommand("server", "drain", owner.Name)
	require.NoError(t, owner.Stop(t.Context()))
	for _, worker := range workers {
		require.NoError(t, worker.Stop(t.Context()))
	}
	for _, server := range c.GetServers() {
		require.NotContains(t, c.readFile(server.LogPath), streamKey)
		server.Kill()
		require.NoError(t, os.RemoveAll(server.Config.DataDirectory))
	}

	t.Log("restore into a new cluster, where the old stream key works")
	restored := startCluster(t, options)
	b, edgeURL = restored.startBalancer(), restored.startEdge()
	restored.runCommand("restore", backupPath)
	restored.publishRTMP(b.rtmpURL, streamKey)
	newPath := restored.waitForSegments(edgeURL, "finals", 1)[0]
	require.Equal(t, http.StatusOK, restored.fetchURL(edgeURL+newPath).status)
	require.NotContains(t, oldPaths, newPath)
	require.Equal(t, http.StatusNotFound, restored.fetchURL(edgeURL+oldPaths[0]).status)
}
