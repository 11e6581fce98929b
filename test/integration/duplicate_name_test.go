package integration

import (
	"bufio"
	"context"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/tools/knownbug"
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
	knownbug.ExpectFailure(t, `is running at https?://127\.0\.0\.2:`, func(t *testing.T) {
		moved := startCluster(t, localcluster.Options{ServerCount: 4}).GetServers()[3]
		require.NoError(t, moved.Stop(t.Context()))
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
		defer cancel()
		old := exec.CommandContext(ctx, binaryPath, "server", "--config", writeDuplicateConfig(t, moved))
		output, err := old.StderrPipe()
		require.NoError(t, err)
		require.NoError(t, old.Start())
		t.Cleanup(func() { _ = old.Wait() })
		for lines := bufio.NewScanner(output); !strings.Contains(lines.Text(), "server started"); {
			require.True(t, lines.Scan(), "the old machine has not started")
		}
		go func() { _, _ = io.Copy(io.Discard, output) }()
		require.NoError(t, moved.Start())
		require.NoError(t, moved.WaitUntilReady(ctx))
	})
}
