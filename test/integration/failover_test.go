package integration

import (
	"os/exec"
	"path"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/cluster"
	"github.com/pocket-arena/sparecast/internal/localcluster"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/mpegts/mpegtstest"
	"github.com/pocket-arena/sparecast/internal/object"
	"github.com/pocket-arena/sparecast/internal/testenv"
)

// A segment's copies are on the publisher's server and on the channel's owner, or on another server
// if those are the same. So the second holder is the owner unless the publisher connects to the owner.
func TestStreamLosesNoFrameWhenAnotherServerFails(t *testing.T) {
	t.Parallel()
	const frameCount = 30 * frameRate
	input := mpegtstest.RunFFmpeg(t, nil, "-t 30 -f lavfi -i testsrc2=size=160x90:rate=30 -t 30 -f lavfi -i sine -c:v libx264 -preset superfast -g 60 -c:a aac -f flv -")
	for name, fault := range map[string]struct{ isOnOwner, isPause bool }{
		"owner is killed": {}, "owner is paused": {isPause: true},
		"second holder is killed": {isOnOwner: true}, "second holder is paused": {isOnOwner: true, isPause: true},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, localcluster.Options{})
			streamKey := c.createChannel("finals")
			owner := c.findOwner("finals")
			receiver := c.findServer("can receive", func(server *localcluster.Server) bool { return (server == owner) == fault.isOnOwner })

			// The test paces the stream through a pipe, so that segments arrive right after the fault.
			publisher := exec.CommandContext(t.Context(), testenv.RequireProgram(t, "ffmpeg"),
				strings.Fields("-v error -f flv -i - -c copy -f flv "+receiver.RTMPURL+"/live/"+streamKey)...)
			pipe, err := publisher.StdinPipe()
			require.NoError(t, err)
			require.NoError(t, publisher.Start())
			_, err = pipe.Write(input[:len(input)/3])
			require.NoError(t, err)
			paths := c.waitForSegments(receiver.URL, "finals", 1)
			ref, err := object.ParseToken(strings.TrimSuffix(path.Base(paths[0]), ".ts"))
			require.NoError(t, err)
			secondHolder := c.findServer("has the second copy", func(server *localcluster.Server) bool {
				return server != receiver && slices.Contains(ref.Holders[:], cluster.ComputeServerID(server.Name))
			})
			require.Equal(t, !fault.isOnOwner, secondHolder == owner)
			if fault.isPause {
				require.NoError(t, secondHolder.Pause())
			} else {
				secondHolder.Kill()
			}
			_, err = pipe.Write(input[len(input)/3:])
			require.NoError(t, err)
			require.NoError(t, pipe.Close())
			require.NoError(t, publisher.Wait())

			var text string
			c.waitUntil("the playlist has ended", func() bool {
				text = c.fetchURL(receiver.URL + getPlaylistPath("finals", media.SourceName)).body
				return strings.Contains(text, "#EXT-X-ENDLIST")
			})
			require.NotContains(t, text, "#EXT-X-DISCONTINUITY\n")
			var played []byte
			for _, segmentPath := range c.waitForSegments(receiver.URL, "finals", 1) {
				played = append(played, c.fetchURL(receiver.URL+segmentPath).body...)
			}
			require.Equal(t, frameCount, mpegtstest.CountDecodedFrames(t, played))
		})
	}
}

// findOwner returns the owner of a channel once every server has its share of the shards.
func (c *testCluster) findOwner(name string) *localcluster.Server {
	detail, err := c.Admin.GetChannel(c.t.Context(), name)
	require.NoError(c.t, err)
	id, err := channel.ParseID(detail.ID)
	require.NoError(c.t, err)
	return c.findServer("owns the channel", func(server *localcluster.Server) bool {
		status, isOwner := c.getStatus(), false
		for _, other := range status.Servers {
			if other.ShardCount < status.ShardCount/len(c.GetServers()) {
				return false
			}
			isOwner = isOwner || (other.Name == server.Name && slices.Contains(other.Shards, id.GetShard(status.ShardCount)))
		}
		return isOwner
	})
}
