package integration

import (
	"fmt"
	"io"
	"os/exec"
	"path"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/cluster"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/protocols/mpegts/mpegtstest"
	"github.com/pocket-arena/sparecast/internal/storage/object"
	"github.com/pocket-arena/sparecast/internal/tools/localcluster"
	"github.com/pocket-arena/sparecast/internal/tools/testenv"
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
			// A put that takes over 100 ms is hedged, which can leave the owner without a copy.
			var stream pipedStream
			channelCount := 0
			c.waitUntil("a channel has its copies on the expected servers", func() bool {
				channelCount++
				stream = c.startPipedStream(fmt.Sprint("finals-", channelCount), fault.isOnOwner, input[:len(input)/3])
				isExpected := (stream.secondHolder == stream.owner) == !fault.isOnOwner
				if !isExpected {
					stream.endInput(t, nil)
				}
				return isExpected
			})
			if fault.isPause {
				require.NoError(t, stream.secondHolder.Pause())
			} else {
				stream.secondHolder.Kill()
			}
			stream.endInput(t, input[len(input)/3:])

			var text string
			c.waitUntil("the playlist has ended", func() bool {
				text = c.fetchURL(stream.receiver.URL + getPlaylistPath(stream.channelName, media.SourceName)).body
				return strings.Contains(text, "#EXT-X-ENDLIST")
			})
			require.NotContains(t, text, "#EXT-X-DISCONTINUITY\n")
			var played []byte
			for _, segmentPath := range c.waitForSegments(stream.receiver.URL, stream.channelName, 1) {
				played = append(played, c.fetchURL(stream.receiver.URL+segmentPath).body...)
			}
			require.Equal(t, frameCount, mpegtstest.CountDecodedFrames(t, played))
		})
	}
}

// pipedStream is an RTMP broadcast that the test paces, so that segments arrive right after a fault.
type pipedStream struct {
	channelName                   string
	owner, receiver, secondHolder *localcluster.Server // secondHolder refers to the first segment.
	publisher                     *exec.Cmd
	pipe                          io.WriteCloser
}

// startPipedStream creates a channel, publishes the beginning of an FLV file, and waits for the first segment.
func (c *testCluster) startPipedStream(channelName string, isOnOwner bool, beginning []byte) pipedStream {
	streamKey := c.createChannel(channelName)
	s := pipedStream{channelName: channelName, owner: c.findOwner(channelName)}
	s.receiver = c.findServer("can receive", func(server *localcluster.Server) bool { return (server == s.owner) == isOnOwner })
	c.connectPipedStream(&s, streamKey, beginning)
	paths := c.waitForSegments(s.receiver.URL, channelName, 1)
	ref, err := object.ParseToken(strings.TrimSuffix(path.Base(paths[0]), ".ts"))
	require.NoError(c.t, err)
	s.secondHolder = c.findServer("has the second copy", func(server *localcluster.Server) bool {
		return server != s.receiver && slices.Contains(ref.Holders[:], cluster.ComputeServerID(server.Name))
	})
	return s
}

// connectPipedStream starts the publisher of s.
func (c *testCluster) connectPipedStream(s *pipedStream, streamKey string, beginning []byte) {
	s.publisher = exec.CommandContext(c.t.Context(), testenv.RequireProgram(c.t, "ffmpeg"),
		strings.Fields("-v error -f flv -i - -c copy -f flv "+s.receiver.RTMPURL+"/live/"+streamKey)...)
	var err error
	s.pipe, err = s.publisher.StdinPipe()
	require.NoError(c.t, err)
	require.NoError(c.t, s.publisher.Start())
	_, err = s.pipe.Write(beginning)
	require.NoError(c.t, err)
}

// endInput publishes remainder and waits until the publisher has exited.
func (s pipedStream) endInput(t *testing.T, remainder []byte) {
	_, err := s.pipe.Write(remainder)
	require.NoError(t, err)
	require.NoError(t, s.pipe.Close())
	require.NoError(t, s.publisher.Wait())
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
