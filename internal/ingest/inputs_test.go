package ingest_test

import (
	"bytes"
	"cmp"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/pocket-arena/sparecast/internal/codec/aac"
	"github.com/pocket-arena/sparecast/internal/delivery/hls"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/channel/timeline"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/protocols/mpegts"
	"github.com/pocket-arena/sparecast/internal/protocols/mpegts/mpegtstest"
	"github.com/pocket-arena/sparecast/internal/tools/knownbug"
	"github.com/pocket-arena/sparecast/internal/tools/testenv"
)

const cleanEnd = "publisher ended the broadcast"

// clip is one FFmpeg run. The defaults are 160x90 at 30 fps with B-frames, a keyframe every 2 s and
// 48 kHz mono audio.
type clip struct {
	seconds    float64
	size, rate string
	options    string
}

func encodeClips(t testing.TB, clips ...clip) (data []byte) {
	for _, c := range clips {
		data = append(data, mpegtstest.RunFFmpeg(t, nil, fmt.Sprintf(
			"-t %[1]v -f lavfi -i testsrc2=size=%[2]s:rate=%[3]s -t %[1]v -f lavfi -i sine=sample_rate=48000 -threads 1 -c:v libx264 -preset superfast -crf 40 "+
				"-g 60 -sc_threshold 0 -c:a aac -aac_coder fast -b:a 24k %[4]s -f mpegts -",
			c.seconds, cmp.Or(c.size, "160x90"), cmp.Or(c.rate, "30"), c.options))...)
	}
	return data
}

// inputCase is a kind of input and the segments that every protocol must make of it.
type inputCase struct {
	clips []clip
	// segments lists each duration in seconds, after "|" for a discontinuity or "+" if it is dependent.
	segments string
	format   string // Of the last segment, if not the default.
	warning  string
	// isSpliced allows the loss of the audio that overlaps at a timestamp jump.
	isSpliced bool
}

var inputCases = map[string]inputCase{
	"keyframes every 1 s":    {clips: []clip{{seconds: 9, options: "-g 30"}}, segments: "4.0 4.0 1.0"},
	"keyframes every 2 s":    {clips: []clip{{seconds: 9}}, segments: "4.0 4.0 1.0"},
	"keyframes every 3 s":    {clips: []clip{{seconds: 11, options: "-g 90"}}, segments: "3.0 3.0 3.0 2.0"},
	"keyframes every 4.17 s": {clips: []clip{{seconds: 9, rate: "60", options: "-g 250"}}, segments: "4.2 4.2 0.7", format: "160x90@60 mp4a.40.2"},
	"irregular keyframes":    {clips: []clip{{seconds: 13, options: "-g 999 -force_key_frames 0,0.2,4.6,5,7.5,9.4"}}, segments: "0.2 4.4 2.9 1.9 3.6"},
	"250 frames at 30 fps":   {clips: []clip{{seconds: 18, options: "-g 250 -b_strategy 0"}}, segments: "4.0 +4.3 4.0 +4.3 1.3", warning: "keyframe interval"},
	"250 frames at 25 fps":   {clips: []clip{{seconds: 16, rate: "25", options: "-g 250 -bf 0"}}, segments: "4.0 +4.0 +2.0 4.0 +2.0", format: "160x90@25 mp4a.40.2", warning: "keyframe interval"},
	"24 fps":                 {clips: []clip{{seconds: 8, rate: "24", options: "-g 48"}}, segments: "4.0 4.0", format: "160x90@24 mp4a.40.2"},
	"29.97 fps":              {clips: []clip{{seconds: 8, rate: "30000/1001"}}, segments: "4.0 4.0", format: "160x90@29.97 mp4a.40.2"},
	"50 fps":                 {clips: []clip{{seconds: 8, rate: "50", options: "-g 100"}}, segments: "4.0 4.0", format: "160x90@50 mp4a.40.2"},
	"59.94 fps":              {clips: []clip{{seconds: 8, rate: "60000/1001", options: "-g 120"}}, segments: "4.0 4.0", format: "160x90@59.94 mp4a.40.2"},
	"variable frame rate": {
		clips:    []clip{{seconds: 8, options: "-vf select='mod(n,7)-3' -fps_mode vfr -bf 0 -g 999 -force_key_frames 0,4"}},
		segments: "4.0 4.0",
	},
	"2 s of dropped frames": {
		clips:    []clip{{seconds: 8, options: "-vf select='not(between(t,1,3))' -fps_mode vfr -g 999 -force_key_frames 0,4"}},
		segments: "4.0 4.0", warning: "frames were lost",
	},
	"passing 2^24 ms":      {clips: []clip{{seconds: 9, options: "-output_ts_offset 16771"}}, segments: "4.0 4.0 1.0"},
	"passing 2^33 ticks":   {clips: []clip{{seconds: 9, options: "-output_ts_offset 95437"}}, segments: "4.0 4.0 1.0"},
	"jump forward":         {clips: []clip{{seconds: 5}, {seconds: 5, options: "-output_ts_offset 3600"}}, segments: "4.0 1.0 |4.0 1.0", isSpliced: true},
	"jump forward by 2 s":  {clips: []clip{{seconds: 5}, {seconds: 5, options: "-output_ts_offset 7"}}, segments: "4.0 1.0 |4.0 1.0", isSpliced: true},
	"jump backward":        {clips: []clip{{seconds: 5, options: "-output_ts_offset 3600"}, {seconds: 5}}, segments: "4.0 1.0 |4.0 1.0", isSpliced: true},
	"jump backward by 2 s": {clips: []clip{{seconds: 5}, {seconds: 5, options: "-output_ts_offset 3"}}, segments: "4.0 1.0 |4.0 1.0", isSpliced: true},
	"jump before the encoder": {
		clips:    []clip{{seconds: 11, options: "-an -vf setpts='PTS+100/TB*gte(T,6)' -fps_mode passthrough"}},
		segments: "4.0 2.0 |4.0 1.0", format: "160x90@30 ",
	},
	"no audio":        {clips: []clip{{seconds: 5, options: "-an"}}, segments: "4.0 1.0", format: "160x90@30 "},
	"44.1 kHz stereo": {clips: []clip{{seconds: 9, options: "-ar 44100 -ac 2"}}, segments: "4.0 4.0 1.0"},
	"44.1 kHz mono":   {clips: []clip{{seconds: 1, options: "-ar 44100"}}, segments: "1.0"},
	"48 kHz stereo":   {clips: []clip{{seconds: 1, options: "-ac 2"}}, segments: "1.0"},
	"resolution change": {
		clips:    []clip{{seconds: 5}, {seconds: 5, size: "320x180", options: "-output_ts_offset 5.0667"}},
		segments: "4.0 1.0 |4.0 1.0", format: "320x180@30 mp4a.40.2", isSpliced: true,
	},
	"portrait":   {clips: []clip{{seconds: 1, size: "90x160"}}, segments: "1.0", format: "90x160@30 mp4a.40.2"},
	"square":     {clips: []clip{{seconds: 1, size: "100x100"}}, segments: "1.0", format: "100x100@30 mp4a.40.2"},
	"ultrawide":  {clips: []clip{{seconds: 0.1, size: "3440x1440"}}, segments: "0.1", format: "3440x1440@30 mp4a.40.2", isSpliced: true},
	"720p":       {clips: []clip{{seconds: 0.1, size: "1280x720"}}, segments: "0.1", format: "1280x720@30 mp4a.40.2", isSpliced: true},
	"1440p":      {clips: []clip{{seconds: 0.1, size: "2560x1440"}}, segments: "0.1", format: "2560x1440@30 mp4a.40.2", isSpliced: true},
	"2160p":      {clips: []clip{{seconds: 0.1, size: "3840x2160"}}, segments: "0.1", format: "3840x2160@30 mp4a.40.2", isSpliced: true},
	"interlaced": {clips: []clip{{seconds: 1, size: "160x96", options: "-flags +ildct+ilme"}}, segments: "1.0", format: "160x96@30 mp4a.40.2"},
	"4:4:4":      {clips: []clip{{seconds: 1, options: "-pix_fmt yuv444p"}}, segments: "1.0", warning: "yuv420p"},
}

func TestInputsThroughEveryProtocol(t *testing.T) {
	t.Parallel()
	for name, expected := range inputCases {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			input := encodeClips(t, expected.clips...)
			// All protocols start before any is checked, so that their waits overlap.
			servers := map[string]*testServer{"http": startServer(t)}
			for protocol, dial := range streamProtocols {
				servers[protocol] = startServer(t)
				client := dial(t, servers[protocol])
				client.send(input)
				client.end()
			}
			require.NoError(t, pushSegments(t, servers["http"], input))
			require.Equal(t, len(mpegtstest.ReadFrames(t, input).Video), mpegtstest.CountDecodedFrames(t, slices.Concat(servers["http"].getSegments()...)))
			for protocol, server := range servers {
				t.Run(protocol, func(t *testing.T) { expected.checkOutput(t, server, protocol, input) })
			}
			t.Run("renditions", func(t *testing.T) { checkRenditions(t, servers["rtmp"]) })
		})
	}
}

func (c inputCase) checkOutput(t *testing.T, server *testServer, protocol string, input []byte) {
	if protocol != "http" {
		server.waitForDisconnect(t, cleanEnd)
	}
	state, segments := server.getState(), server.getSegments()
	require.Equal(t, []string{state.saved[0].Broadcast}, state.ended)
	mpegtstest.RequireContinuousCounters(t, segments...)
	var summary []string
	for index, source := range state.saved {
		prefix := ""
		if source.Discontinuity {
			prefix = "|"
		} else if source.Info.Dependent {
			prefix = "+"
		}
		summary = append(summary, fmt.Sprintf("%s%.1f", prefix, source.Info.Duration.Seconds()))
		inspection, err := mpegts.Inspect(segments[index], source.Info.Duration)
		require.NoError(t, err)
		inspection.Info.FrameRate, inspection.Info.EndsInGOP = source.Info.FrameRate, source.Info.EndsInGOP
		require.Equal(t, index+1 < len(segments) && state.saved[index+1].Info.Dependent, source.Info.EndsInGOP)
		require.Equal(t, source.Info, inspection.Info)
		require.LessOrEqual(t, source.Info.Duration, media.MaxSegmentDuration)
		if index > 0 {
			previous := state.saved[index-1].Info
			require.Equal(t, previous.StartTicks+media.ConvertToTicks(previous.Duration), source.Info.StartTicks)
		}
	}
	require.Equal(t, c.segments, strings.Join(summary, " "))

	status := state.status
	require.Equal(t, protocol, status.Protocol)
	if protocol == "http" && strings.HasSuffix(c.format, " ") {
		c.format += aac.DefaultAudioCodec // push has added the silent track.
	}
	require.Equal(t, cmp.Or(c.format, "160x90@30 mp4a.40.2"), fmt.Sprintf("%dx%d@%v %s", status.Width, status.Height, status.FrameRate, status.AudioCodec))
	require.Positive(t, status.Bitrate)
	if c.warning == "" {
		require.Empty(t, status.Warnings)
	} else {
		require.Len(t, status.Warnings, 1)
		require.Contains(t, status.Warnings[0], c.warning)
	}
	c.compareFrames(t, mpegtstest.ReadFrames(t, input), mpegtstest.ReadFrames(t, slices.Concat(segments...)))
}

func (c inputCase) compareFrames(t *testing.T, input, output *mpegtstest.Recorder) {
	const roundingTicks = 300 // RTMP has milliseconds, and grouped audio frames may move by 2 ms.
	require.Len(t, output.Video, len(input.Video))
	if len(input.Audio) == 0 {
		require.InDelta(t, len(input.Video)*48000/30/1024, len(output.Audio), 6, "frames of silence")
		output.Audio = nil
	}
	if c.isSpliced || strings.Contains(c.segments, "|") {
		require.InDelta(t, len(input.Audio), len(output.Audio), 6)
		return
	}
	require.InDelta(t, len(input.Audio), len(output.Audio), 2, "only audio after the last video frame may be missing")
	const dtsLead = 80 * media.TicksPerSecond / 1000
	offset := output.Video[0].DTS - input.Video[0].DTS + dtsLead
	for index, frame := range output.Video {
		require.InDelta(t, 0, media.UnwrapTimestamp(input.Video[index].PTS+offset-frame.PTS, 0), roundingTicks)
		require.InDelta(t, 0, media.UnwrapTimestamp(input.Video[index].DTS+offset-dtsLead-frame.DTS, 0), roundingTicks)
	}
	for index, frame := range output.Audio {
		require.Equal(t, input.Audio[index].Data, frame.Data)
		require.InDelta(t, 0, media.UnwrapTimestamp(input.Audio[index].PTS+offset-frame.PTS, 0), roundingTicks)
	}
}

// SRT and relayed UDP deliver streams with missing transport packets.
func TestLostPacketsDoNotEndAStream(t *testing.T) {
	t.Parallel()
	input := encodeClips(t, clip{seconds: 20, options: "-g 30 -crf 20"})
	for seed := range uint64(30) {
		random, server := rand.New(rand.NewPCG(seed, 0)), startServer(t)
		client := dialPOST(t, server)
		for payload := range slices.Chunk(input, 7*mpegts.PacketSize) {
			if random.IntN(20) > 0 {
				client.send(payload)
			}
		}
		client.end()
		require.GreaterOrEqual(t, len(server.waitForDisconnect(t, cleanEnd).saved), 4)
	}
}

// Chromium treats an error of its decoder as fatal. See journal/bugs/lost-packets-stop-browsers.md.
func TestSourceDecodesStrictlyAfterLostPackets(t *testing.T) {
	for _, options := range []string{"-bf 3", "-bf 0", "-x264-params open-gop=1"} {
		t.Run(options, func(t *testing.T) {
			t.Parallel()
			input := mpegtstest.RunFFmpeg(t, nil, "-f lavfi -i testsrc2=r=30:s=160x96:d=14 -f lavfi -i sine=d=14 -c:v libx264 -preset veryfast -threads 1 -crf 12 -g 60 -sc_threshold 0 "+options+" -c:a aac -aac_coder fast -f mpegts -")
			var lossy []byte
			keyframeCount, lostCount := 0, 0
			for index, packet := range slices.Collect(slices.Chunk(input, mpegts.PacketSize)) {
				// The third keyframe is damaged, and several other frames.
				if lostCount == 0 && keyframeCount > 0 && index%401 == 0 && index < len(input)/mpegts.PacketSize*2/3 {
					lostCount = 7
				}
				if lostCount > 0 {
					lostCount--
					continue
				}
				if lossy = append(lossy, packet...); bytes.Contains(packet, []byte("\x00\x00\x01\x67")) {
					if keyframeCount++; keyframeCount == 3 {
						lostCount = 7
					}
				}
			}
			expected, frameCount := mpegtstest.DecodePictures(t, input, "-i -"), len(mpegtstest.ReadFrames(t, lossy).Video)
			for protocol, server := range publishOver(t, "mpegts http", lossy) {
				actual := mpegtstest.DecodePictures(t, slices.Concat(server.getSegments()...), "-err_detect explode -i -")
				require.GreaterOrEqual(t, len(actual), frameCount, protocol)
				for distance := 1; distance <= 60; distance++ {
					require.Equal(t, expected[len(expected)-distance].Hash, actual[len(actual)-distance].Hash, protocol)
				}
				if protocol == "mpegts" {
					requireOrderedRenditions(t, server)
				}
			}
		})
	}
}

// No earlier picture can replace it.
func TestSourceDecodesStrictlyAfterALossInItsFirstKeyframe(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "(?i)error while decoding", func(t *testing.T) {
		input := mpegtstest.RunFFmpeg(t, nil, "-f lavfi -i testsrc2=r=30:s=320x180:d=1 -c:v libx264 -threads 1 -crf 10 -f mpegts -")
		server := publishOver(t, "mpegts", slices.Delete(input, 20*mpegts.PacketSize, 27*mpegts.PacketSize))["mpegts"]
		require.NotEmpty(t, mpegtstest.DecodePictures(t, slices.Concat(server.getSegments()...), "-err_detect explode -i -"))
	})
}

// See journal/bugs/lost-packets-stop-browsers.md.
func TestNumberedSegmentDecodesStrictlyAfterLostPackets(t *testing.T) {
	t.Parallel()
	input := mpegtstest.RunFFmpeg(t, nil, "-f lavfi -i testsrc2=r=30:s=320x180:d=4 -c:v libx264 -threads 1 -crf 10 -g 60 -sc_threshold 0 -f mpegts -")
	// The loss is in the second keyframe, which a stream replaces by an earlier picture.
	start := (bytes.LastIndex(input, []byte("\x00\x00\x01\x67"))/mpegts.PacketSize + 10) * mpegts.PacketSize
	lossy := slices.Delete(input, start, start+7*mpegts.PacketSize)
	requireStrictDecoding := func(t *testing.T, server *testServer) {
		require.NotEmpty(t, mpegtstest.DecodePictures(t, slices.Concat(server.getSegments()...), "-err_detect explode -i -"))
	}
	requireStrictDecoding(t, publishOver(t, "mpegts", lossy)["mpegts"])
	knownbug.ExpectFailure(t, "(?i)error while decoding", func(t *testing.T) {
		server := startServer(t)
		uploadSegments(t, server, lossy)
		requireStrictDecoding(t, server)
	})
}

func TestRTMPTimestampsWrap(t *testing.T) {
	t.Parallel()
	expected := inputCases["keyframes every 2 s"]
	input := encodeClips(t, expected.clips...)
	for _, bitCount := range []int{31, 32} {
		server := startServer(t)
		client := dialRTMPWithOffset(t, server, time.Millisecond<<bitCount-6*time.Second)
		client.send(input)
		client.end()
		expected.checkOutput(t, server, "rtmp", input)
	}
}

// formatSRTOptions is newSRTConfig for libsrt.
func formatSRTOptions() string {
	if *usesDefaultSRTCallers {
		return "linger=2"
	}
	return "linger=2&snddropdelay=-1&connect_timeout=30000"
}

// getFFmpegOutput returns the arguments with which FFmpeg publishes to the server.
func (s *testServer) getFFmpegOutput(protocol, key string) []string {
	return map[string][]string{
		"mpegts": {"-f", "mpegts", "-headers", "Authorization: Bearer " + key + "\r\n", s.httpURL + "/v1/ingest/" + channelName},
		"rtmp":   {"-f", "flv", "rtmp://" + s.rtmpAddress + "/live/" + key},
		"rtmps":  {"-f", "flv", "-tls_verify", "0", "rtmps://" + s.rtmpsAddress + "/live/" + key},
		// Without linger, libsrt discards the packets that it has not sent when FFmpeg exits.
		"srt": {"-f", "mpegts", "srt://" + s.srtAddress + "?" + formatSRTOptions() + "&streamid=" + key},
	}[protocol]
}

// publishWithFFmpeg returns FFmpeg's diagnostics. Its exit status is not checked, because a refused
// FFmpeg may finish writing before it notices.
func publishWithFFmpeg(t *testing.T, server *testServer, protocol, arguments string) string {
	output := server.getFFmpegOutput(protocol, streamKey)
	diagnostics, _ := exec.CommandContext(t.Context(), testenv.RequireProgram(t, "ffmpeg"), append(strings.Fields("-v error "+arguments), output...)...).CombinedOutput()
	return string(diagnostics)
}

func TestFFmpegPublishes(t *testing.T) {
	t.Parallel()
	const source = "-t 11 -f lavfi -i testsrc2=size=64x64 -t 11 -f lavfi -i sine "
	for _, protocol := range []string{"mpegts", "rtmp", "rtmps", "srt"} {
		t.Run(protocol, func(t *testing.T) {
			t.Parallel()
			server := startServer(t)
			// The offset makes FFmpeg switch to extended RTMP timestamps in mid-stream.
			require.Empty(t, publishWithFFmpeg(t, server, protocol, source+"-c:v libx264 -c:a aac -output_ts_offset 16772"))
			state := server.waitForDisconnect(t, cleanEnd)
			require.Equal(t, protocol, state.status.Protocol)
			require.Len(t, state.saved, 4)
			require.Len(t, state.ended, 1)
			require.Equal(t, 275, mpegtstest.CountDecodedFrames(t, slices.Concat(server.getSegments()...)))
		})
	}
}

// These segments are cut and muxed by FFmpeg and stored unchanged, so they keep their own timestamps.
func TestFFmpegSegmentsPass33Bits(t *testing.T) {
	t.Parallel()
	server, directory := startServer(t), t.TempDir()
	mpegtstest.RunFFmpeg(t, encodeClips(t, clip{seconds: 10}), "-i - -c copy -output_ts_offset 95437 -f hls -hls_time 4 "+directory+"/index.m3u8")
	for index := range 3 {
		segment, err := os.ReadFile(fmt.Sprintf("%s/index%d.ts", directory, index))
		require.NoError(t, err)
		require.Regexp(t, "^201 ", server.request(t, "PUT", fmt.Sprint("arena/a/", index), streamKey, "", segment))
	}
	saved := server.getState().saved
	require.Less(t, saved[2].Info.StartTicks, saved[0].Info.StartTicks)
	require.NotContains(t, string(hls.RenderMedia(checkRenditions(t, server), timeline.SourceIndex, timeline.ViewGaps)), "#EXT-X-DISCONTINUITY\n")
}

func TestUnsupportedInputIsRefusedWithItsName(t *testing.T) {
	t.Parallel()
	const source = "-f lavfi -i testsrc2=size=64x64:rate=10:duration=17 -f lavfi -i sine=duration=17 -preset ultrafast "
	for _, refusal := range []struct{ protocols, options, expected string }{
		{"rtmp", "", "video codec Sorenson H.263 (flv1) is not supported; send H.264 (FFmpeg: -c:v libx264"},
		{"rtmp", "-c:v libx264", "audio codec MP3 is not supported; send AAC (FFmpeg: -c:a aac)"},
		{"mpegts srt", "", "video codec MPEG-2 video is not supported; send H.264 (FFmpeg: -c:v libx264 -pix_fmt yuv420p); audio codec MP2"},
		{"mpegts srt", "-t 1 -c:v libx265 -c:a aac", "video codec HEVC"},
		{"mpegts", "-t 1 -c:v libx264 -c:a libopus", "audio codec Opus"},
		{"mpegts rtmp srt", "-t 1 -vn -c:a aac", "audio only (AAC)"},
		{"mpegts rtmp srt", "-an -c:v libx264 -g 160", "keyframe interval is at least 15.10 s; the limit is 15 s"},
		{"rtmp", "-an -c:v libx264 -vf scale=1024:64 -g 60 -intra-refresh 1", "intra refresh takes"},
		{"mpegts", "-an -c:v libx264 -vf scale=1024:64 -g 25 -bf 3 -b_strategy 0 -intra-refresh 1", "use no B-frames"},
		{"mpegts rtmp srt", "-t 1 -c:v libx264 -c:a aac -af aformat=channel_layouts=5.1(side)", "send stereo (FFmpeg: -ac 2)"},
		{"mpegts rtmp", "-t 1 -c:v libx264 -c:a aac -af aformat=channel_layouts=2.1", "channel configuration 0"},
	} {
		for protocol := range strings.FieldsSeq(refusal.protocols) {
			t.Run(protocol+" "+refusal.options, func(t *testing.T) {
				t.Parallel()
				server := startServer(t)
				publishWithFFmpeg(t, server, protocol, source+refusal.options)
				require.Empty(t, server.waitForDisconnect(t, refusal.expected).ended)
			})
		}
	}
}

func TestFFmpegPrintsRTMPRefusal(t *testing.T) {
	t.Parallel()
	server := startServer(t)
	server.update(func(state *backendState) { state.authenticationError = channel.ErrGone })
	require.Contains(t, publishWithFFmpeg(t, server, "rtmp", "-t 1 -f lavfi -i testsrc2 -c:v libx264"), "channel is disabled or deleted")
}
