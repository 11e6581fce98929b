package ingest_test

import (
	"context"
	"io"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/ingest"
	"github.com/pocket-arena/sparecast/internal/protocols/mpegts/mpegtstest"
	"github.com/pocket-arena/sparecast/internal/tools/testenv"
)

// runFFmpegPublisher sends one second of video to output, in which RTMP, SRT and KEY stand for the server's
// addresses and the stream key. It returns FFmpeg's diagnostics.
func runFFmpegPublisher(t *testing.T, server *testServer, output string) (string, error) {
	output = strings.NewReplacer("RTMP", "-f flv rtmp://"+server.rtmpAddress, "SRT", "-f mpegts srt://"+server.srtAddress+"?"+formatSRTOptions(), "KEY", streamKey).Replace(output)
	arguments := strings.Fields("-v error -t 1 -f lavfi -i testsrc2=size=64x64 -c:v libx264 " + output)
	diagnostics, err := exec.CommandContext(t.Context(), testenv.RequireProgram(t, "ffmpeg"), arguments...).CombinedOutput()
	return string(diagnostics), err
}

func TestKeyIsAcceptedInEveryURLForm(t *testing.T) {
	t.Parallel()
	for _, output := range []string{
		"RTMP/live/KEY/", "RTMP/KEY", "RTMP/live/KEY/stream", "RTMP/live/KEY%20", "RTMP/live/stream?key=KEY", "-rtmp_app live/KEY RTMP",
		"-srt_streamid #!::u=KEY,bmd_name=Mixer SRT", "SRT&streamid=%23!::r=live/KEY,m=publish", "SRT&streamid=publish:KEY?takeover=true",
	} {
		t.Run(output, func(t *testing.T) {
			t.Parallel()
			server := startServer(t)
			diagnostics, err := runFFmpegPublisher(t, server, output)
			require.NoError(t, err, diagnostics)
			require.Len(t, server.waitForDisconnect(t, cleanEnd).saved, 1)
		})
	}
}

func TestInvalidOptionIsRefusedWithItsName(t *testing.T) {
	t.Parallel()
	server := startServer(t)
	diagnostics, _ := runFFmpegPublisher(t, server, "RTMP/live/KEY?bandwidthtest=ture")
	require.Contains(t, diagnostics, "bandwidthtest has an invalid value")
	require.Zero(t, server.waitForDisconnect(t, "bandwidthtest has an invalid value").writeCount)
}

func TestBandwidthTestIsAuthenticatedAndChangesNothing(t *testing.T) {
	t.Parallel()
	for _, output := range []string{"RTMP/live/KEY?bandwidthtest=true", "SRT&streamid=KEY?bandwidthtest=true"} {
		t.Run(output, func(t *testing.T) {
			t.Parallel()
			server := startServer(t, func(options *ingest.Options) {
				options.AdmitBroadcast = func(context.Context, channel.Channel, bool, int) error {
					t.Error("the bandwidth test asked for admission as a broadcast")
					return nil
				}
			})
			_, err := runFFmpegPublisher(t, server, strings.Replace(output, "KEY", "KEY0", 1))
			require.Error(t, err)
			diagnostics, err := runFFmpegPublisher(t, server, output)
			require.NoError(t, err, diagnostics)
			require.Zero(t, server.getState())
		})
	}
}

func TestBandwidthTestLeavesLivePublisherConnected(t *testing.T) {
	t.Parallel()
	server, expected := startServer(t), inputCases["keyframes every 2 s"]
	input, client := encodeClips(t, expected.clips...), dialRTMP(t, server)
	client.send(input[:len(input)*3/4])
	server.waitForFirstSegment(t)
	diagnostics, err := runFFmpegPublisher(t, server, "RTMP/live/KEY?bandwidthtest=true&takeover=true")
	require.NoError(t, err, diagnostics)
	client.send(input[len(input)*3/4:])
	client.end()
	expected.checkOutput(t, server, "rtmp", input)
}

func TestBandwidthTestEndsWhenIdleOrUnauthorized(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct {
		idleTimeout         time.Duration
		authenticationError error
	}{
		"idle":         {idleTimeout: 100 * time.Millisecond},
		"unauthorized": {idleTimeout: time.Hour, authenticationError: channel.ErrGone},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			server := startServer(t, func(options *ingest.Options) { options.IdleTimeout = testCase.idleTimeout })
			client, err := connectRTMP(t, server.rtmpAddress, streamKey+"?bandwidthtest=true")
			require.NoError(t, err)
			server.update(func(state *backendState) { state.authenticationError = testCase.authenticationError })
			require.NoError(t, client.NetConn().SetReadDeadline(time.Now().Add(waitTimeout)))
			_, err = io.Copy(io.Discard, client.NetConn())
			require.NoError(t, err, "the server closes the connection")
		})
	}
}

func TestBandwidthTestOverHTTPIsNeverPublished(t *testing.T) {
	t.Parallel()
	server, segment := startServer(t), mpegtstest.NewSegment(t, 0, 100)
	require.Equal(t, "204", server.request(t, "POST", "arena?bandwidthtest=true", streamKey, "", segment))
	require.Zero(t, server.getState())
	require.Regexp(t, "^401 ", server.request(t, "POST", "arena?bandwidthtest=true", streamKey+"0", "", segment))
	require.Regexp(t, "^400 .*only to continuous streams", server.request(t, "PUT", "arena/a/0?bandwidthtest=true", streamKey, "", segment))
	require.Zero(t, server.getState().writeCount)
}
