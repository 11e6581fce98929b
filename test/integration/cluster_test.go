package integration

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"net/http"
	"net/netip"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/cluster/registry"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/operations/admin"
	"github.com/pocket-arena/sparecast/internal/operations/config"
	"github.com/pocket-arena/sparecast/internal/tools/localcluster"
	"github.com/pocket-arena/sparecast/internal/tools/testenv"
)

const (
	originSecretHeader = "Sparecast-Origin-Secret"
	originSecret       = "origin-secret-of-the-tests"
	// firstSparePort is the offset, in a cluster's block of ports, of those that no server uses.
	firstSparePort = 80
)

var smallLadder = media.Ladder{
	{Name: "90p30", Width: 160, Height: 90, FrameRate: 30, Bitrate: 80_000},
	{Name: "144p30", Width: 256, Height: 144, FrameRate: 30, Bitrate: 160_000},
}

// testCluster is three server processes, and the other programs that a test starts beside them.
type testCluster struct {
	*localcluster.Cluster
	t                           *testing.T
	directory                   string
	usedPortCount, processCount int
}

// startCluster applies each function in configure to every server's configuration.
func startCluster(t *testing.T, options localcluster.Options, configure ...func(*config.Config)) *testCluster {
	t.Helper()
	c := &testCluster{t: t, directory: cmp.Or(options.Directory, t.TempDir())}
	options.Binary, options.Directory = cmp.Or(options.Binary, binaryPath), c.directory
	options.ConfigureServer = func(_ int, configuration *config.Config) {
		configuration.Ladder = smallLadder
		for _, apply := range configure {
			apply(configuration)
		}
	}
	ctx, cancel := context.WithTimeout(t.Context(), conditionTimeout)
	defer cancel()
	var err error
	c.Cluster, err = localcluster.Start(ctx, options)
	require.NoError(t, err)
	t.Cleanup(c.Close)
	for _, server := range c.GetServers() {
		c.stopAtCleanup(server.Process)
	}
	return c
}

// configureOriginSecret returns an argument for startCluster.
func configureOriginSecret(t *testing.T) func(*config.Config) {
	path := (&testCluster{t: t, directory: t.TempDir()}).writeFile("origin.secret", originSecret)
	return func(configuration *config.Config) { configuration.Secrets.OriginSecretFile = path }
}

func (c *testCluster) stopAtCleanup(process *localcluster.Process) {
	c.t.Cleanup(func() {
		if c.t.Failed() {
			c.t.Log(process.DescribeLog())
		}
		process.Kill()
	})
}

func (c *testCluster) startProcess(name string, command ...string) *localcluster.Process {
	c.processCount++
	process := &localcluster.Process{Name: name, Command: command, LogPath: c.getPath(fmt.Sprintf("%s.%d.log", name, c.processCount))}
	require.NoError(c.t, process.Start())
	c.stopAtCleanup(process)
	return process
}

func (c *testCluster) getPath(name string) string { return filepath.Join(c.directory, name) }

func (c *testCluster) writeFile(name, content string) (path string) {
	require.NoError(c.t, os.WriteFile(c.getPath(name), []byte(content), 0o600))
	return c.getPath(name)
}

func (c *testCluster) readFile(path string) string {
	content, err := os.ReadFile(path)
	require.NoError(c.t, err)
	return string(content)
}

// reserveAddress returns an address for a program that cannot report the port that it has chosen.
func (c *testCluster) reserveAddress() string {
	first := netip.MustParseAddrPort(c.GetServers()[0].Config.Listen.HTTP)
	c.usedPortCount++
	return netip.AddrPortFrom(first.Addr(), first.Port()+uint16(firstSparePort+c.usedPortCount)).String()
}

func (c *testCluster) waitUntil(description string, condition func() bool) {
	c.t.Helper()
	testenv.WaitUntil(c.t, conditionTimeout, description, condition)
}

// runCommand runs an operator command to its end.
func (c *testCluster) runCommand(arguments ...string) {
	c.t.Helper()
	c.runProgram(binaryPath, arguments...)
}

func (c *testCluster) runProgram(binary string, arguments ...string) {
	c.t.Helper()
	ctx, cancel := context.WithTimeout(c.t.Context(), conditionTimeout)
	defer cancel()
	output, err := exec.CommandContext(ctx, binary, append(arguments, "--client", c.ClientFile)...).CombinedOutput()
	require.NoError(c.t, err, "%s", output)
}

func (c *testCluster) createChannel(name string) (streamKey string) {
	streamKey = registry.NewStreamKey()
	_, err := c.Admin.PutChannel(c.t.Context(), name, registry.ChannelUpdate{StreamKey: &streamKey})
	require.NoError(c.t, err)
	return streamKey
}

func (c *testCluster) getStatus() admin.Status {
	status, err := c.Admin.GetStatus(c.t.Context())
	require.NoError(c.t, err)
	return status
}

func (c *testCluster) getServerStatus(server *localcluster.Server) admin.ServerStatus {
	for _, status := range c.getStatus().Servers {
		if status.Name == server.Name {
			return status
		}
	}
	return admin.ServerStatus{}
}

// findServer waits until a server matches.
func (c *testCluster) findServer(description string, matches func(*localcluster.Server) bool) (found *localcluster.Server) {
	c.t.Helper()
	c.waitUntil("a server "+description, func() bool {
		for _, found = range c.GetServers() {
			if matches(found) {
				return true
			}
		}
		return false
	})
	return found
}

type response struct {
	status int // 0 without a response; body then holds the error.
	header http.Header
	body   string
}

// sendRequest takes header as pairs of a name and a value.
func (c *testCluster) sendRequest(method, address, body string, header ...string) response {
	ctx, cancel := context.WithTimeout(c.t.Context(), conditionTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, method, address, strings.NewReader(body))
	require.NoError(c.t, err)
	for index := 0; index < len(header); index += 2 {
		request.Header.Set(header[index], header[index+1])
	}
	received, err := c.HTTPClient.Do(request)
	if err != nil {
		return response{body: err.Error()}
	}
	defer received.Body.Close()
	content, err := io.ReadAll(received.Body)
	if err != nil {
		return response{body: err.Error()}
	}
	return response{received.StatusCode, received.Header, string(content)}
}

func (c *testCluster) fetchURL(address string, header ...string) response {
	return c.sendRequest(http.MethodGet, address, "", header...)
}

func getPlaylistPath(channel, rendition string) string {
	return "/hls/" + channel + "/" + rendition + "/index.m3u8"
}

// waitForSegments returns the paths in a channel's source playlist once it has minCount entries.
func (c *testCluster) waitForSegments(baseURL, channel string, minCount int) (paths []string) {
	c.t.Helper()
	playlistURL := &url.URL{Path: getPlaylistPath(channel, media.SourceName)}
	c.waitUntil(fmt.Sprintf("channel %s lists %d segments", channel, minCount), func() bool {
		paths = nil
		for line := range strings.FieldsSeq(c.fetchURL(baseURL+playlistURL.Path, originSecretHeader, originSecret).body) {
			if strings.HasSuffix(line, ".ts") {
				paths = append(paths, playlistURL.ResolveReference(&url.URL{Path: line}).Path)
			}
		}
		return len(paths) >= minCount
	})
	return paths
}
