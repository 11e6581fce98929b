package virtual

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/cluster/registry"
	"github.com/pocket-arena/sparecast/internal/platform/nettest"
)

func TestForwardedSegmentIsNotSavedAfterAKeyRotation(t *testing.T) {
	t.Parallel()
	Test(t, Options{}, func(t *testing.T, c *Cluster) {
		keys, playlists := map[string]string{}, map[string]string{}
		var names []string
		for index := range 48 {
			name := fmt.Sprint("channel", index)
			names, keys[name] = append(names, name), createChannel(c, name)
		}
		ingest := c.Servers[0]
		if ingest == c.FindLeader() {
			ingest = c.Servers[1]
		}
		defer c.Network.AddRules(nettest.Rule{To: ingest.Host, Delay: 30 * time.Millisecond})()
		for _, name := range names { // The partition finds an upload in each phase.
			go func() { sendBurst(c, ingest, name, keys[name], 1).writer.Close() }()
			time.Sleep(8 * time.Millisecond)
		}
		endFault := OneWayToPeers.Inject(c, ingest)
		time.Sleep(100 * time.Millisecond)
		for _, name := range names {
			_, err := c.Admin.RotateStreamKey(t.Context(), name)
			require.NoError(t, err)
		}
		time.Sleep(2100 * time.Millisecond)
		for _, name := range names {
			playlists[name] = fetchSourcePlaylist(c, name)
		}
		endFault()
		time.Sleep(6 * time.Second)
		for _, name := range names {
			if strings.Contains(playlists[name], "offline") {
				require.NotContains(t, fetchSourcePlaylist(c, name), "#EXTINF", "%s: saved over 2 s after the rotation", name)
			}
		}
	})
}

func TestRotationBanAndDeletionDisconnectAStreamWithinHalfASecond(t *testing.T) {
	t.Parallel()
	Test(t, Options{}, func(t *testing.T, c *Cluster) {
		changes := []func(name string) error{
			func(name string) error { _, err := c.Admin.RotateStreamKey(t.Context(), name); return err },
			func(name string) error {
				_, err := c.Admin.PutChannel(t.Context(), name, registry.ChannelUpdate{Disabled: new(true)})
				return err
			},
			func(name string) error { return c.Admin.DeleteChannel(t.Context(), name) },
		}
		for index := range len(changes) * len(c.Servers) {
			name := fmt.Sprint("channel", index)
			upload := startStream(c, c.Servers[index%len(c.Servers)], name, createChannel(c, name), 2)
			time.Sleep(5*time.Second + time.Duration(index)*60*time.Millisecond) // Each change has another phase.
			require.NoError(t, changes[index/len(c.Servers)](name))
			changedAt := time.Now()
			require.Regexp(t, "^(401|410) ", <-upload.answer)
			const maxTransferTime = 20 * time.Millisecond
			require.Less(t, time.Since(changedAt), 500*time.Millisecond+maxTransferTime, name)
		}
	})
}
