package virtual

import (
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/cluster/registry"
	"github.com/pocket-arena/sparecast/internal/tools/knownbug"
)

// Both encoders start together, so a frame index names the same picture in both. See journal/bugs/standby-repeats-media.md.
func TestStandbyRepeatsNoListedFrame(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, `the standby repeats \d+ frames`, func(t *testing.T) {
		Test(t, Options{}, func(t *testing.T, c *Cluster) {
			streamKey := createChannel(c, "news")
			primaryEncoder.startEncoder(c, c.Servers[0], "news", streamKey, 15*time.Second)
			time.Sleep(100 * time.Millisecond)
			backupEncoder.startEncoder(c, c.Servers[1], "news", streamKey, time.Hour)
			time.Sleep(20 * time.Second)
			first := requireHandover(c, c.Servers[2])
			segments := fetchListedSegments(c, c.Servers[2])
			previous := segments[slices.IndexFunc(segments, func(s listedSegment) bool { return s.encoder == first.encoder })-1]
			repeatedCount := previous.frameIndex + previous.frameCount - first.frameIndex
			require.LessOrEqual(t, repeatedCount, 0, "the standby repeats %d frames", repeatedCount)
		})
	})
}

// See journal/bugs/recent-standby-ends-playlists.md.
func TestStandbyThatHasJustConnectedContinuesPlaylistsWithParts(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "the playlist has ended beside a standby", func(t *testing.T) {
		Test(t, Options{}, func(t *testing.T, c *Cluster) {
			a := &archiveCluster{Cluster: c, streamKey: createChannel(c, "news")}
			a.updateChannel(registry.ChannelUpdate{LatencyMode: new(channel.LatencyLow)})
			primaryEncoder.startEncoder(c, c.Servers[0], "news", a.streamKey, 8*time.Second)
			time.Sleep(7500 * time.Millisecond)
			backupEncoder.startEncoder(c, c.Servers[1], "news", a.streamKey, time.Hour)
			for range 50 {
				time.Sleep(100 * time.Millisecond)
				status, text := c.FetchURL(c.Servers[2].URL+"/hls/news/source/index.m3u8", time.Second)
				require.Equal(t, http.StatusOK, status, text)
				require.NotContains(t, text, "#EXT-X-ENDLIST", "the playlist has ended beside a standby")
			}
		})
	})
}
