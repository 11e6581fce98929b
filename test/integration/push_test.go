package integration

import (
	"bytes"
	"context"
	"errors"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/operations/config"
	"github.com/pocket-arena/sparecast/internal/protocols/mpegts"
	"github.com/pocket-arena/sparecast/internal/protocols/mpegts/mpegtstest"
	"github.com/pocket-arena/sparecast/internal/tools/localcluster"
)

// The input is shorter than a segment and its pipe stays open, so only the signal can complete the segment.
func TestInterruptedPushSavesItsLastSegment(t *testing.T) {
	t.Parallel()
	const channel, frameCount = "interrupted", 45
	input := mpegtstest.RunFFmpeg(t, nil, "-f lavfi -i testsrc2=s=160x90:r=30:d=1.5 -c:v libx264 -preset ultrafast -omit_video_pes_length 0 -f mpegts -")
	c := startCluster(t, localcluster.Options{}, func(configuration *config.Config) {
		configuration.ReconnectWindow = time.Hour // Only push can end the broadcast.
	})
	ctx, cancel := context.WithTimeout(t.Context(), conditionTimeout)
	defer cancel()
	var log bytes.Buffer
	serverURL := c.GetURLs()[0]
	push := exec.CommandContext(ctx, binaryPath, "push", channel, "-", "--server", serverURL)
	push.Env, push.Stdout, push.Stderr = append(os.Environ(), "SPARECAST_STREAM_KEY="+c.createChannel(channel)), &log, &log
	pipe, err := push.StdinPipe()
	require.NoError(t, err)
	require.NoError(t, push.Start())

	// The null packets exceed a pipe's capacity, so Write returns only after push has read all frames.
	// The input ends inside a packet, as most reads of a pipe do.
	nullPacket := append([]byte{0x47, 0x1f, 0xff, 0x10}, make([]byte, mpegts.PacketSize-4)...)
	_, writeErr := pipe.Write(slices.Concat(input, bytes.Repeat(nullPacket, 2<<20/mpegts.PacketSize), nullPacket[:mpegts.PacketSize/2]))
	signalErr := push.Process.Signal(os.Interrupt)
	require.NoError(t, errors.Join(writeErr, signalErr, push.Wait()), "%s", &log)

	c.waitUntil("the broadcast has ended", func() bool {
		return strings.Contains(c.fetchURL(serverURL+getPlaylistPath(channel, media.SourceName)).body, "#EXT-X-ENDLIST")
	})
	paths := c.waitForSegments(serverURL, channel, 1)
	require.Len(t, paths, 1)
	require.Equal(t, frameCount, mpegtstest.CountDecodedFrames(t, []byte(c.fetchURL(serverURL+paths[0]).body)))
}
