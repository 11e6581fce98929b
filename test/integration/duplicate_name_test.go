package integration

import (
	"context"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/tools/localcluster"
)

// writeDuplicateConfig configures a server with the name of live, at another address and with an empty disk.
func writeDuplicateConfig(t *testing.T, live *localcluster.Server) string {
	t.Helper()
	configuration := live.Config
	configuration.DataDirectory = t.TempDir()
	data, err := configuration.Render()
	require.NoError(t, err)
	text, listen := string(data), configuration.Listen
	for _, address := range []string{listen.HTTP, listen.Viewer, listen.RTMP, listen.SRT, listen.Peer, listen.EtcdClient, listen.EtcdPeer} {
		text = strings.ReplaceAll(text, address, strings.Replace(address, "127.0.0.1", "127.0.0.2", 1))
	}
	path := filepath.Join(t.TempDir(), "sparecast.yaml")
	require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
	return path
}

// The second process stands for the old machine of a server that has moved.
func TestSecondMachineWithALiveServersNameDoesNotStart(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Options{ServerCount: 4})
	for _, live := range c.GetServers()[2:] { // A member and a client of etcd.
		path := writeDuplicateConfig(t, live)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		output, err := exec.CommandContext(ctx, binaryPath, "server", "--config", path).CombinedOutput()
		cancel()
		require.True(t, live.IsRunning(), "the second process has displaced %s", live.Name)
		require.Error(t, err)
		require.Contains(t, string(output), "is running at "+live.Config.Advertise.PeerURL)
	}
}

func TestMovedServerRestartsBesideItsOldMachine(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Options{ServerCount: 4})
	old := c.GetServers()[3]
	movedURL := strings.Replace(old.URL, "127.0.0.1", "127.0.0.2", 1)
	movedConfig := writeDuplicateConfig(t, old)
	runMoved := func() {
		moved := c.startProcess("moved", binaryPath, "server", "--config", movedConfig)
		c.waitUntil("the moved server is ready", func() bool {
			require.True(t, moved.IsRunning(), "the moved server has exited")
			return c.fetchURL(movedURL+"/readyz").status == http.StatusOK
		})
		require.NoError(t, moved.Stop(t.Context()))
	}
	require.NoError(t, old.Stop(t.Context()))
	runMoved()

	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	output, err := exec.CommandContext(ctx, binaryPath, "server", "--config", old.ConfigPath).CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(output), "has left "+old.Config.Advertise.PeerURL)
	require.NotContains(t, string(output), "waiting for the metadata store", "an etcd member would have displaced the moved one")
	runMoved()

	c.waitUntil("the server is removed", func() bool { return c.Admin.RemoveServer(t.Context(), old.Name) == nil })
	require.NoError(t, old.Start())
	require.NoError(t, old.WaitUntilReady(ctx))
}

// A witness has no heartbeat whose conflict would end its former process.
func TestPausedWitnessExitsAfterItsMove(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Options{})
	former := c.GetServers()[2]
	require.NoError(t, former.Stop(t.Context()))
	c.waitUntil("the server is removed", func() bool { return c.Admin.RemoveServer(t.Context(), former.Name) == nil })
	former.Config.MetadataOnly = true
	data, err := former.Config.Render()
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(former.ConfigPath, data, 0o600))
	const startMessage = "server started with only its etcd member"
	require.NoError(t, former.Start())
	c.waitUntil("the witness has started", func() bool { return strings.Contains(c.readFile(former.LogPath), startMessage) })
	require.NoError(t, former.Pause())

	moved := c.startProcess("moved", binaryPath, "server", "--config", writeDuplicateConfig(t, former))
	c.waitUntil("the moved witness is ready", func() bool {
		return strings.Contains(c.readFile(moved.LogPath), startMessage) && c.fetchURL(strings.Replace(former.URL, "127.0.0.1", "127.0.0.2", 1)+"/readyz").status == http.StatusOK
	})
	require.NoError(t, former.Resume())
	c.waitUntil("the former process exits", func() bool { return !former.IsRunning() })
	require.Contains(t, c.readFile(former.LogPath), "has left "+former.Config.Advertise.PeerURL)
	require.True(t, moved.IsRunning())
}
