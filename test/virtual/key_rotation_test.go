package virtual

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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
