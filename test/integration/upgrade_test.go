package integration

import (
	"flag"
	"fmt"
	"io"
	"io/fs"
	"net"
	"net/http"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/encoding/encoder"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/operations/admin"
	"github.com/pocket-arena/sparecast/internal/operations/config"
	"github.com/pocket-arena/sparecast/internal/protocols/mpegts/mpegtstest"
	"github.com/pocket-arena/sparecast/internal/protocols/wire"
	"github.com/pocket-arena/sparecast/internal/tools/localcluster"
	"github.com/pocket-arena/sparecast/internal/tools/testenv"
)

var (
	releaseBinary = flag.String("release-binary", "", "absolute path of a release's binary; TestWriteReleaseArchive archives its data as testdata/releases/<file name>.tar.gz")
	// oldFormatReleases are the file names of the binaries that cannot read wire.MinWrittenVersion.
	oldFormatReleases = []string{"90693ca", "abf0b7b"}
)

const oldServerError = "runs a release before 0.3.1"

func requireReleaseBinary(t *testing.T) (hasOldFormat bool) {
	if *releaseBinary == "" {
		t.Skip("pass -release-binary to run this test; see 'make test-upgrade'")
	}
	return slices.Contains(oldFormatReleases, filepath.Base(*releaseBinary))
}

func (c *testCluster) waitForLatestFormat() {
	c.waitUntil("the cluster writes the latest format", func() bool { return c.getStatus().FormatVersion == wire.LatestVersion })
}

// restartServers stops all of servers before it starts any with binary.
func (c *testCluster) restartServers(binary string, servers ...*localcluster.Server) {
	for _, server := range slices.Backward(servers) {
		require.NoError(c.t, server.Stop(c.t.Context()))
	}
	c.SetBinary(binary)
	for _, server := range servers {
		require.NoError(c.t, server.Start())
	}
}

func (c *testCluster) waitUntilAllAreReady() {
	for _, server := range c.GetServers() {
		c.waitUntil(server.Name+" is ready", func() bool { return server.IsReady(c.t.Context()) })
	}
}

// One RTMP broadcast spans the upgrade of two servers, and one of the release's push that of all. The next,
// on the last server, is transcoded by the new release alone. The release's commands run at each step.
func TestVideoPlaysAfterARollingUpgrade(t *testing.T) {
	if requireReleaseBinary(t) {
		t.Skip("this release cannot be upgraded one server at a time")
	}
	c := startCluster(t, localcluster.Options{Binary: *releaseBinary, OmitsDefaults: true, Encoder: encoder.KindFFmpeg})
	servers, streamKey := c.GetServers(), c.createChannel("finals")
	startWorker := func() *localcluster.Process {
		worker, err := c.AddWorker("--slots", "2")
		require.NoError(t, err)
		c.stopAtCleanup(worker)
		return worker
	}
	upgrade := func(server *localcluster.Server) {
		c.restartServers(binaryPath, server)
		c.waitUntilAllAreReady()
		c.runReleaseCommands(server.Name)
	}
	oldWorker := startWorker()
	c.publishRTMP(servers[2].RTMPURL, streamKey)
	clip := mpegtstest.RunFFmpeg(t, nil, "-f lavfi -i testsrc=s=320x180:r=15:d=240 -f lavfi -i sine=d=240:r=8000 -pix_fmt yuv420p -c:v libx264 -preset ultrafast -g 30 -c:a aac -f mpegts -")
	oldPush := c.startProcess("push", *releaseBinary, "push", "pushed", c.writeFile("clip.ts", string(clip)),
		"--stream-key-file", c.writeFile("stream.key", c.createChannel("pushed")), "--server", strings.Join(c.GetURLs(), ","))
	c.requireNewVideo(servers[0], "finals")
	c.SetBinary(binaryPath)
	newWorker := startWorker()
	for _, server := range servers[:2] {
		c.runProgram(*releaseBinary, "server", "drain", server.Name)
		upgrade(server)
		c.requireNewVideo(server, "finals")
		c.requireNewVideo(server, "pushed")
	}
	newWorker.Kill()
	upgrade(servers[2])
	c.waitForLatestFormat()
	c.runReleaseCommands("upgraded")
	c.runProgram(*releaseBinary, "server", "drain", servers[0].Name)
	c.runProgram(*releaseBinary, "server", "resume", servers[0].Name)
	for range 3 { // The first two may have been in progress.
		c.requireNewVideo(servers[2], "pushed")
	}
	require.True(t, oldPush.IsRunning(), oldPush.DescribeLog())
	require.NotContains(t, c.fetchURL(servers[0].URL+getPlaylistPath("pushed", media.SourceName)).body, "DISCONTINUITY\n")

	oldWorker.Kill()
	startWorker()
	c.publishRTMP(servers[2].RTMPURL, streamKey)
	c.requireNewVideo(servers[0], "finals")
	getPlayback := c.startPlayer(servers[1].URL+"/hls/finals/master.m3u8", 0)
	c.waitUntil("a player decodes 8 s", func() bool { return getPlayback().position > 8*time.Second })
}

// runReleaseCommands runs the release's commands that need no condition, on a new channel.
func (c *testCluster) runReleaseCommands(name string) {
	for _, command := range []string{
		"status", "channel create NAME", "channel update NAME --priority 2", "channel get NAME", "channel list", "channel disable NAME",
		"pool list", "token list", "backup " + c.getPath("NAME.json"), "restore " + c.getPath("NAME.json"), "channel delete NAME",
	} {
		c.runProgram(*releaseBinary, strings.Fields(strings.ReplaceAll(command, "NAME", name))...)
	}
}

// requireNewVideo waits for another segment of the lowest rendition, and decodes it.
func (c *testCluster) requireNewVideo(server *localcluster.Server, channel string) {
	playlistPath := getPlaylistPath(channel, smallLadder[0].Name)
	previous, uri := c.fetchURL(server.URL+playlistPath).body, ""
	c.waitUntil("a new rendition segment of "+channel+" is listed", func() bool {
		lines := strings.Fields(c.fetchURL(server.URL + playlistPath).body)
		uri = lines[len(lines)-1]
		isGap := slices.ContainsFunc(lines[max(0, len(lines)-4):], func(line string) bool { return strings.Contains(line, "GAP") })
		return strings.HasSuffix(uri, ".ts") && !strings.Contains(previous, uri) && !isGap
	})
	segment := c.fetchURL(server.URL + path.Join(path.Dir(playlistPath), uri))
	require.Positive(c.t, mpegtstest.CountDecodedFrames(c.t, []byte(segment.body)))
}

// startReleaseCluster returns a cluster of the release with a live broadcast, whose last server is no member.
// requireSameData compares the registry, the media playlists and their segments with those at the start.
func startReleaseCluster(t *testing.T) (c *testCluster, requireSameData func()) {
	c = startCluster(t, localcluster.Options{Binary: *releaseBinary, OmitsDefaults: true, ServerCount: 4, MemberCount: 3},
		func(configuration *config.Config) { configuration.ReconnectWindow = 10 * time.Minute })
	const segmentCount = 3
	baseURL, streamKey := c.GetURLs()[1], c.createChannel("finals")
	_, err := c.AddWorker("--slots", "4")
	require.NoError(t, err)
	c.waitUntil("the worker has joined", func() bool {
		return slices.ContainsFunc(c.GetServers(), func(server *localcluster.Server) bool { return c.getServerStatus(server).WorkerCount > 0 })
	})
	for index := range segmentCount {
		c.uploadSegment(c.GetURLs()[index], "finals", streamKey, index)
	}
	readData := func() map[string]any {
		backup := c.readBackup()
		data := map[string]any{"channels": backup["channels"], "pools": backup["pools"], "tokens": backup["tokens"]}
		for _, rendition := range []string{media.SourceName, smallLadder[0].Name, smallLadder[1].Name} {
			playlistPath, text := getPlaylistPath("finals", rendition), ""
			c.waitUntil(playlistPath+" is complete", func() bool {
				text = c.fetchURL(baseURL + playlistPath).body
				return strings.Count(text, "#EXTINF") == segmentCount
			})
			data[playlistPath] = text
			for line := range strings.FieldsSeq(text) {
				if strings.HasSuffix(line, ".ts") {
					data[line] = c.fetchChecksums(baseURL, []string{path.Join(path.Dir(playlistPath), line)})
				}
			}
		}
		return data
	}
	expected := readData()
	return c, func() {
		c.waitUntilAllAreReady()
		require.Equal(t, expected, readData())
	}
}

func TestUpgradeOfAStoppedClusterKeepsItsData(t *testing.T) {
	requireReleaseBinary(t)
	c, requireSameData := startReleaseCluster(t)
	c.restartServers(binaryPath, c.GetServers()...)
	requireSameData()
	c.waitForLatestFormat()
	c.restartServers(binaryPath, c.GetServers()...)
	requireSameData()
}

func TestUpgradeBesideAnOldServerIsRefused(t *testing.T) {
	if !requireReleaseBinary(t) {
		t.Skip("this release can be upgraded one server at a time")
	}
	c, requireSameData := startReleaseCluster(t)
	members, other := c.GetServers()[:3], c.GetServers()[3]
	for _, server := range []*localcluster.Server{members[0], other} {
		require.NoError(t, server.Stop(t.Context()))
		files := readMetadataFiles(t, server)
		c.restartServers(binaryPath, server)
		c.waitUntil("the new release exits", func() bool { return !server.IsRunning() })
		require.Contains(t, server.DescribeLog(), oldServerError)
		require.Equal(t, files, readMetadataFiles(t, server))
		c.restartServers(*releaseBinary, server)
		requireSameData()
	}

	// Only the metadata names a server that is no member.
	c.restartServers(binaryPath, members...)
	for _, member := range members {
		c.waitUntil(member.Name+" names the old server", func() bool {
			return strings.Contains(c.readFile(member.LogPath), other.Config.Advertise.PeerURL+" "+oldServerError)
		})
		require.False(t, member.IsReady(t.Context()))
	}
	c.restartServers(binaryPath, other)
	requireSameData()
	c.waitForLatestFormat()
}

func TestRemovedMemberDoesNotBlockTheUpgrade(t *testing.T) {
	if requireReleaseBinary(t) {
		t.Skip("this release cannot be upgraded one server at a time")
	}
	c := startCluster(t, localcluster.Options{Binary: *releaseBinary, OmitsDefaults: true, ServerCount: 5, MemberCount: 5})
	dead := c.GetServers()[4]
	dead.Kill()
	c.waitUntil("the dead member has no vote", func() bool {
		return slices.ContainsFunc(c.getStatus().Metadata.Members, func(member admin.MemberStatus) bool {
			return member.Name == dead.Name && member.Role == admin.EtcdLearner
		})
	})
	for _, server := range c.GetServers()[:4] {
		c.restartServers(binaryPath, server)
		c.waitUntil(server.Name+" is ready", func() bool { return server.IsReady(t.Context()) })
	}
	require.Less(t, c.getStatus().FormatVersion, wire.LatestVersion)
	c.runCommand("server", "remove", dead.Name)
	c.waitForLatestFormat()
}

// readMetadataFiles returns the size and modification time of each file outside the object store, whose format is that
// of every release. Opening the store releases its preallocated space.
func readMetadataFiles(t *testing.T, server *localcluster.Server) map[string]string {
	files := map[string]string{}
	require.NoError(t, filepath.Walk(server.Config.DataDirectory, func(path string, info fs.FileInfo, err error) error {
		if path == filepath.Join(server.Config.DataDirectory, "objects") {
			return filepath.SkipDir
		}
		if err == nil && !info.IsDir() && info.Size() > 0 {
			files[path] = fmt.Sprint(info.Size(), info.ModTime())
		}
		return err
	}))
	return files
}

// A mock takes one member's address, so this test needs no binary of a release.
func TestServerExitsOnlyIfAMemberRunsAnOldRelease(t *testing.T) {
	t.Parallel()
	const versionPath, clockPath = "/peer/v1/server/latest-format-version", "/peer/v1/server/clock-samples"
	c := startCluster(t, localcluster.Options{})
	server, replaced := c.GetServers()[0], c.GetServers()[2]
	replaced.Kill()
	for name, test := range map[string]struct {
		responses   map[string]string // By path.
		expectsExit bool
	}{
		"release 0.2":     {responses: map[string]string{clockPath: "[]"}, expectsExit: true},
		"release 0.3.0":   {responses: map[string]string{clockPath: "[]", versionPath: "2"}, expectsExit: true},
		"release 0.3.1":   {responses: map[string]string{clockPath: "[]", versionPath: "3"}},
		"another program": {},
	} {
		listener, err := net.Listen("tcp", replaced.Config.Listen.Peer)
		require.NoError(t, err)
		mock := &http.Server{ReadHeaderTimeout: conditionTimeout, Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if test.responses[r.URL.Path] == "" {
				w.WriteHeader(http.StatusNotFound)
			}
			_, _ = io.WriteString(w, test.responses[r.URL.Path])
		})}
		mock.Protocols = new(http.Protocols)
		mock.Protocols.SetUnencryptedHTTP2(true)
		go func() { _ = mock.Serve(listener) }()
		server.Kill()
		previousLog := c.readFile(server.LogPath)
		require.NoError(t, server.Start())
		const startMessage = "waiting for the metadata store"
		getLog := func() string { return strings.TrimPrefix(c.readFile(server.LogPath), previousLog) }
		c.waitUntil("the server exits or starts its member", func() bool { return !server.IsRunning() || strings.Contains(getLog(), startMessage) })
		require.Equal(t, test.expectsExit, strings.Contains(getLog(), oldServerError), "%s: %s", name, getLog())
		require.NotEqual(t, test.expectsExit, strings.Contains(getLog(), startMessage), "%s: %s", name, getLog())
		require.NoError(t, mock.Close())
		_ = listener.Close() // Serve may not have taken it yet.
	}
}

// The other tests generate their configurations. This one starts a server from the files of the release's init.
func TestUpgradeReadsTheFilesOfInit(t *testing.T) {
	requireReleaseBinary(t)
	c := startCluster(t, localcluster.Options{}) // It only reserves ports.
	directory, address := c.getPath("init"), c.reserveAddress()
	testenv.RunProgram(t, *releaseBinary, "init", "--encoder", "synthetic", "--server", "a="+address, "--output-dir", directory, "--data-dir", c.getPath("init-data"))
	for _, binary := range []string{*releaseBinary, binaryPath} {
		server := c.startProcess("a", binary, "server", "--config", filepath.Join(directory, "a/sparecast.yaml"))
		c.waitUntil("the server has started", func() bool { return strings.Contains(c.readFile(server.LogPath), `msg="server started"`) })
		client := "--client=" + filepath.Join(directory, "client.yaml")
		if binary == *releaseBinary {
			testenv.RunProgram(t, binary, "channel", "create", "finals", client)
		}
		testenv.RunProgram(t, binary, "channel", "get", "finals", client)
		require.NoError(t, server.Stop(t.Context()))
	}
	testenv.RunProgram(t, binaryPath, "init", "--add", "--server", "b=127.0.0.1:9100", "--output-dir", directory)
	_, err := config.ReadFile(filepath.Join(directory, "b/sparecast.yaml"))
	require.NoError(t, err)
}
