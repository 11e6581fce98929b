package integration

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/tools/localcluster"
)

// The second process stands for the old machine of a server that has moved.
func TestSecondMachineWithALiveServersNameDoesNotStart(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Options{ServerCount: 4})
	for _, live := range c.GetServers()[2:] { // A member and a client of etcd.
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

		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		output, err := exec.CommandContext(ctx, binaryPath, "server", "--config", path).CombinedOutput()
		cancel()
		require.True(t, live.IsRunning(), "the second process has displaced %s", live.Name)
		require.Error(t, err)
		require.Contains(t, string(output), "is running at "+live.Config.Advertise.PeerURL)
	}
}
