package integration

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/operations/admin"
	"github.com/pocket-arena/sparecast/internal/operations/config"
	"github.com/pocket-arena/sparecast/internal/protocols/workerproto"
	"github.com/pocket-arena/sparecast/internal/tools/localcluster"
	"github.com/pocket-arena/sparecast/internal/tools/testenv"
)

type balancer struct {
	*localcluster.Process
	url, rtmpURL, viewerURL string
}

// startBalancer runs the shipped HAProxy configuration, and makes c.Admin and c.runCommand use it.
func (c *testCluster) startBalancer() balancer {
	httpAddress, rtmpAddress, viewerAddress := c.reserveAddress(), c.reserveAddress(), c.reserveAddress()
	configuration, certificatePath, rtmpScheme := c.GetServers()[0].Config, "", "rtmp"
	if files := configuration.TLS; files.IsEnabled() {
		rtmpScheme = "rtmps"
		certificatePath = c.writeFile("balancer.pem", c.readFile(files.Certificate)+c.readFile(files.Key))
	}
	command := []string{
		"env", "LB_USER=", "LB_CERTIFICATE=" + certificatePath, "LB_CLUSTER_CA=" + c.CAFile,
		"LB_HTTP_BIND=" + httpAddress, "LB_" + strings.ToUpper(rtmpScheme) + "_BIND=" + rtmpAddress, "LB_VIEWER_BIND=" + viewerAddress,
	}
	for index, server := range c.GetServers() {
		listen := server.Config.Listen
		for name, value := range map[string]string{"NAME": server.Name, "HTTP": listen.HTTP, "RTMP": listen.RTMP, "RTMPS": listen.RTMPS, "VIEWER": listen.Viewer} {
			command = append(command, fmt.Sprintf("LB_%s_%d=%s", name, index+1, value))
		}
	}
	command = append(command, testenv.RequireProgram(c.t, "haproxy"), "-dW", "-n", "1000", "-f", "../../deploy/haproxy/haproxy.cfg")
	b := balancer{c.startProcess("haproxy", command...), configuration.TLS.GetScheme() + "://" + httpAddress, rtmpScheme + "://" + rtmpAddress, configuration.TLS.GetScheme() + "://" + viewerAddress}
	c.waitUntil("HAProxy forwards requests", func() bool { return c.fetchURL(b.url+"/readyz").status == http.StatusOK })

	clientFile, err := config.Client{Servers: []string{b.url}, AdminTokenFile: configuration.Secrets.AdminTokenFile, CAFile: c.CAFile}.Render()
	require.NoError(c.t, err)
	c.ClientFile = c.writeFile("balancer-client.yaml", string(clientFile))
	c.Admin, err = admin.NewClient(admin.ClientOptions{Servers: []string{b.url}, Token: c.AdminToken, HTTPClient: c.HTTPClient})
	require.NoError(c.t, err)
	return b
}

// startWorkers starts workers that know only serverURL, and that work however busy the machine is.
func (c *testCluster) startWorkers(serverURL string, count, slots int) (workers []*localcluster.Process) {
	for range count {
		workers = append(workers, c.startProcess("worker", binaryPath, "worker", "--server", serverURL, "--join-token-file", c.JoinTokenFile,
			"--ca-file", c.CAFile, "--slots", strconv.Itoa(slots), "--ffmpeg-threads", "1", "--dedicated"))
	}
	c.waitUntil("all workers have joined", func() bool { return c.getStatus().CountWorkers() == count })
	return workers
}

// startChannels publishes synthetic sources through serverURL, and waits for count entries of the lowest rendition.
func (c *testCluster) startChannels(serverURL string, count int64) {
	for index := range count {
		name := fmt.Sprintf("channel-%d", index)
		c.startProcess("push", "env", "SPARECAST_STREAM_KEY="+c.createChannel(name), binaryPath, "push", name, "--server", serverURL)
	}
	c.waitUntil("renditions are published", func() bool { return c.getStatus().Renditions[0].Published >= count })
}

// forbidDirectAccess makes the servers advertise an address that fails the test if a worker dials it.
func forbidDirectAccess(t *testing.T) func(*config.Config) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	var connectionCount atomic.Int64
	go func() {
		for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
			connectionCount.Add(1)
			connection.Close()
		}
	}()
	t.Cleanup(func() {
		listener.Close()
		require.Zero(t, connectionCount.Load(), "connections that bypassed the load balancer")
	})
	return func(configuration *config.Config) {
		configuration.Advertise.PublicURL = configuration.TLS.GetScheme() + "://" + listener.Addr().String()
	}
}

func TestBalancerMovesWorkersAndHidesMetrics(t *testing.T) {
	t.Parallel()
	const workerCount, channelCount = 6, 12
	c := startCluster(t, localcluster.Options{}, forbidDirectAccess(t), configureOriginSecret(t))
	b := c.startBalancer()
	for _, path := range []string{"/metrics", "/metrics?name=up", "/%6detrics", "//metrics", "/v1/../metrics"} {
		require.Equal(t, http.StatusNotFound, c.fetchURL(b.url+path).status, path)
	}
	conn, err := net.Dial("tcp", strings.TrimPrefix(b.url, "http://"))
	require.NoError(t, err)
	defer conn.Close()
	_, err = io.WriteString(conn, "GET http:/metrics HTTP/1.0\r\n\r\n") // HAProxy finds no path in this target.
	require.NoError(t, err)
	response, err := io.ReadAll(conn)
	require.NoError(t, err)
	require.Regexp(t, `^HTTP/1.. 40[04] `, string(response[:min(len(response), 40)]))
	for _, path := range []string{"/hls/finals/master.m3u8", "/%68ls/finals/master.m3u8", "/watch/finals"} {
		require.Equal(t, http.StatusForbidden, c.fetchURL(b.url+path).status, path)
	}
	require.Equal(t, http.StatusForbidden, c.fetchURL(b.viewerURL+"/v1/status").status, "the viewer listener answers")
	for _, server := range c.GetServers() {
		status := c.fetchURL(b.url+"/v1/status", "Authorization", "Bearer "+c.AdminToken, workerproto.ServerHeader, server.Name)
		require.Contains(t, status.body, fmt.Sprintf(`"server":%q`, server.Name))
	}

	c.startWorkers(b.url, workerCount, 1)
	c.startChannels(b.url, channelCount)

	// The balancer spreads the workers. The controller gathers a small pool on one server, and so
	// moves workers to a server of its choice, before and after a drain.
	hasAllWorkers := func(server *localcluster.Server) bool { return c.getServerStatus(server).WorkerCount == workerCount }
	drained := c.findServer("has all workers", hasAllWorkers)
	c.runCommand("server", "drain", drained.Name)
	require.NotEqual(t, drained.Name, c.findServer("has all workers after the drain", hasAllWorkers).Name)
	c.runCommand("server", "resume", drained.Name)
	c.waitUntilReady()

	crashed := c.findServer("has all workers after the resumption", hasAllWorkers)
	crashed.Kill()
	c.waitUntil("the other servers have all workers", func() bool {
		status := c.getStatus()
		return status.CountWorkers() == workerCount && slices.ContainsFunc(status.Servers, func(s admin.ServerStatus) bool { return !s.Live })
	})
	publishedCount := c.getStatus().Renditions[0].Published
	c.waitUntil("renditions are published again", func() bool { return c.getStatus().Renditions[0].Published >= publishedCount+channelCount })
}

func TestBalancerRebalancesADividedPool(t *testing.T) {
	t.Parallel()
	// With 8 workers per server and over 800 slots the pool stays divided, whatever the order in which they join.
	const workerCount, channelCount = 24, 12
	c := startCluster(t, localcluster.Options{}, forbidDirectAccess(t))
	b := c.startBalancer()

	// The drained server starts without workers, so only rebalancing can give it one.
	drained := c.GetServers()[0]
	c.runCommand("server", "drain", drained.Name)
	c.startWorkers(b.url, workerCount, 40)
	c.startChannels(b.url, channelCount)
	require.Zero(t, c.getServerStatus(drained).WorkerCount)

	c.runCommand("server", "resume", drained.Name)
	c.waitUntil("every server has a share of the workers", func() bool {
		status := c.getStatus()
		return status.CountWorkers() == workerCount && !slices.ContainsFunc(status.Servers, func(s admin.ServerStatus) bool { return s.WorkerCount == 0 })
	})
	publishedCount := c.getStatus().Renditions[0].Published
	c.waitUntil("renditions are published again", func() bool { return c.getStatus().Renditions[0].Published >= publishedCount+channelCount })
}

func TestViewerListenerServesOnlyPlayback(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Options{}, configureOriginSecret(t))
	server, streamKey := c.GetServers()[0], c.createChannel("finals")
	c.uploadSegment(server.URL, "finals", streamKey, 0)
	segmentPath := c.waitForSegments(server.URL, "finals", 1)[0]

	for _, path := range []string{"/hls/finals/master.m3u8", getPlaylistPath("finals", "source"), segmentPath} {
		require.Equal(t, http.StatusOK, c.fetchURL(server.ViewerURL+path, originSecretHeader, originSecret).status, path)
		require.Equal(t, http.StatusForbidden, c.fetchURL(server.ViewerURL+path, originSecretHeader, "another-secret").status, path)
		require.Equal(t, http.StatusForbidden, c.fetchURL(server.ViewerURL+path).status, path)
	}
	for _, route := range []string{
		"GET /", "GET /metrics", "GET /hls/../metrics", "GET /v1/status", "GET /v1/channels", "GET /v1/backup", "GET /v1/tokens",
		"PUT /v1/channels/finals", "DELETE /v1/channels/finals", "POST /v1/servers/server-1/drain", "POST /v1/ingest/finals",
		"GET " + workerproto.SessionPath,
	} {
		method, path, _ := strings.Cut(route, " ")
		answer := c.sendRequest(method, server.ViewerURL+path, "", originSecretHeader, originSecret, "Authorization", "Bearer "+c.AdminToken)
		require.Equal(t, http.StatusNotFound, answer.status, route)
	}
}
