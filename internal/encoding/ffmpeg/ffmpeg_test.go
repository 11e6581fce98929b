package ffmpeg

import (
	"bytes"
	"context"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/encoding/encoder"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/protocols/mpegts"
	"github.com/pocket-arena/sparecast/internal/storage/object"
	"github.com/pocket-arena/sparecast/internal/tools/testenv"
)

// numberedFrames is a filter that gives frame N a brightness that identifies it among 25 neighbors.
const numberedFrames = "geq=lum='24+mod(N,25)*8':cb=128:cr=128"

func runFFmpeg(t testing.TB, input []byte, arguments string) []byte {
	t.Helper()
	command := exec.Command(testenv.RequireProgram(t, "ffmpeg"), strings.Fields("-v error -threads 1 "+arguments)...)
	var log bytes.Buffer
	command.Stdin, command.Stderr = bytes.NewReader(input), &log
	output, err := command.Output()
	require.NoError(t, err, log.String())
	require.Empty(t, log.String())
	return output
}

func newEncoder(t testing.TB) *Encoder {
	t.Helper()
	testenv.RequireProgram(t, "ffmpeg")
	e, err := New(Options{KeepsPriority: true}) // Other tests may leave no idle cycles.
	require.NoError(t, err)
	return e
}

// cutStream cuts a stream after at least frameCount frames, where decode and presentation order agree.
func cutStream(t testing.TB, data []byte, frameCount int) (segments [][]byte) {
	t.Helper()
	stream, err := mpegts.Demux(data)
	require.NoError(t, err)
	var parameterSets []byte
	for unitType, unit := range mpegts.IterateHeaders(stream.Video[0].Data) {
		if unitType == 7 || unitType == 8 {
			parameterSets = slices.Concat(parameterSets, []byte{0, 0, 0, 1}, unit)
		}
	}
	for video, audio := stream.Video, stream.Audio; len(video) > 0; {
		ranks, count := mpegts.RankByPTS(video), min(frameCount, len(video))
		for slices.Max(ranks[:count]) >= count {
			count++
		}
		audioCount := len(audio)
		for count < len(video) && audioCount > 0 && audio[audioCount-1].DTS >= video[count].DTS {
			audioCount--
		}
		const delimiterSize = 6
		video[0].Data = slices.Concat(video[0].Data[:delimiterSize], parameterSets, video[0].Data[delimiterSize:])
		layout := mpegts.NewLayout(int64(len(segments)), len(stream.Audio) > 0)
		segments = append(segments, mpegts.Mux(nil, mpegts.Stream{Layout: layout, Video: video[:count], Audio: audio[:audioCount]}))
		video, audio = video[count:], audio[audioCount:]
	}
	return segments
}

func buildRequest(t testing.TB, segments [][]byte, index int, output media.Output) encoder.Request {
	t.Helper()
	info, err := mpegts.Probe(segments[index])
	require.NoError(t, err)
	return encoder.Request{
		SourceChecksum: object.ComputeChecksum(segments[index]), Info: info, Outputs: []media.Output{output},
		Preroll: segments[:index], Source: segments[index], ReportProgress: func(float64) {},
	}
}

// decodeFrameNumbers returns the number, modulo 25, that numberedFrames gave each frame.
func decodeFrameNumbers(t *testing.T, segment []byte) (numbers []int) {
	t.Helper()
	for pixels := range slices.Chunk(runFFmpeg(t, segment, "-i - -an -fps_mode passthrough -enc_time_base 1:90000 -vf scale=2:2 -f rawvideo -"), 6) {
		numbers = append(numbers, int(math.Round((float64(pixels[0])-24)/8)))
	}
	return numbers
}

func TestRenditionsAreInterchangeableWithSource(t *testing.T) {
	const audio, fixedGOP = "-f lavfi -i sine=r=44100 -c:a aac", "-g 45 -sc_threshold 0"
	for name, test := range map[string]struct {
		size, rate, filter, arguments string
		divisor                       int
	}{
		"full rate":          {"128x72", "30", "", audio + " -bf 0 " + fixedGOP, 1},
		"odd frame count":    {"128x72", "60000/1001", "", audio + " -bf 0 " + fixedGOP, 2},
		"B-frames":           {"128x72", "60", "", audio + " -bf 3 -b_strategy 0 " + fixedGOP, 2},
		"preroll":            {"128x72", "30", "", audio + " -bf 3 -b_strategy 0 -g 250 -sc_threshold 0", 1},
		"keyframe inside":    {"128x72", "120", "", "-bf 2 -b_strategy 0 -g 70 -sc_threshold 0", 4},
		"variable rate":      {"128x72", "60", "select='gt(mod(n*n,7),1)',", audio + " -fps_mode passthrough " + fixedGOP, 2},
		"wrap in source":     {"128x72", "30", "", audio + " -output_ts_offset 95440 " + fixedGOP, 1},
		"wrap in preroll":    {"128x72", "30", "", audio + " -output_ts_offset 95441.5 -g 250 -sc_threshold 0", 2},
		"portrait, no audio": {"72x128", "25", "", fixedGOP, 1},
		"4:4:4 source":       {"128x72", "30", "", "-pix_fmt yuv444p " + fixedGOP, 1},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			e := newEncoder(t)
			filter := test.filter + numberedFrames
			segments := cutStream(t, runFFmpeg(t, nil, "-f lavfi -i color=s="+test.size+":r="+test.rate+" "+test.arguments+
				" -vf "+filter+" -c:v libx264 -threads 1 -frames:v 135 -shortest -f mpegts -"), 45)
			require.Len(t, segments, 3)
			firstNumber := 0
			for index := range segments {
				request := buildRequest(t, segments, index, media.Output{FrameDivisor: test.divisor, Bitrate: 200_000})
				request.Outputs[0].Width, request.Outputs[0].Height = request.Info.Width/2, request.Info.Height/2
				var progress float64
				request.ReportProgress = func(fraction float64) { progress = fraction }
				result, err := e.encodeOutput(t.Context(), request)
				require.NoError(t, err)
				require.InDelta(t, 1, progress, 1e-9)
				requireSameTransport(t, request, result)

				var expected []int
				for number := 0; number < request.Info.FrameCount; number += test.divisor {
					expected = append(expected, (firstNumber+number)%25)
				}
				require.Equal(t, expected, decodeFrameNumbers(t, result), "segment %d", index)
				firstNumber += request.Info.FrameCount
			}
		})
	}
}

func requireSameTransport(t *testing.T, request encoder.Request, result []byte) {
	t.Helper()
	source, err := mpegts.Demux(request.Source)
	require.NoError(t, err)
	rendition, err := mpegts.Demux(result)
	require.NoError(t, err)
	require.Equal(t, source.Layout, rendition.Layout)
	require.Len(t, rendition.Audio, len(source.Audio))
	for index, frame := range rendition.Audio {
		require.Equal(t, source.Audio[index].Data, frame.Data)
		require.InDelta(t, source.Audio[index].PTS, frame.PTS, 2)
	}
	var timestamps []int64
	for _, frame := range source.Video {
		timestamps = append(timestamps, frame.PTS)
	}
	slices.Sort(timestamps)
	for index, frame := range rendition.Video {
		require.Equal(t, timestamps[index*request.Outputs[0].FrameDivisor], frame.PTS)
		require.Equal(t, source.Video[index*request.Outputs[0].FrameDivisor].DTS, frame.DTS)
	}
	info, err := mpegts.Probe(result)
	require.NoError(t, err)
	require.Equal(t, request.Outputs[0].FormatVideoCodec(request.Info.FrameRate), info.VideoCodec)
}

func buildNoiseRequest(t *testing.T) encoder.Request {
	t.Helper()
	source := runFFmpeg(t, nil, "-f lavfi -i testsrc2=s=320x180:r=30,noise=alls=60:allf=t -t 4 -c:v libx264 -preset ultrafast -f mpegts -")
	return buildRequest(t, [][]byte{source}, 0, media.Output{Width: 284, Height: 160, FrameDivisor: 1, Bitrate: 230_000})
}

func TestNoiseStaysBelowAdvertisedBandwidth(t *testing.T) {
	t.Parallel()
	request := buildNoiseRequest(t)
	result, err := newEncoder(t).encodeOutput(t.Context(), request)
	require.NoError(t, err)
	bitrate := float64(8*len(result)) / request.Info.Duration.Seconds()
	require.Greater(t, bitrate, 200_000.0)
	require.Less(t, bitrate, 230_000*1.25+50_000)
}

func TestValidateRefusesOtherResults(t *testing.T) {
	t.Parallel()
	request := buildNoiseRequest(t)
	result, err := newEncoder(t).encodeOutput(t.Context(), request)
	require.NoError(t, err)
	require.NoError(t, Validate(request.Describe(0), result))
	for _, damaged := range [][]byte{nil, result[:100], result[:len(result)-mpegts.PacketSize], result[mpegts.PacketSize:], request.Source} {
		require.ErrorContains(t, Validate(request.Describe(0), damaged), "truncated")
	}
	for message, change := range map[string]func(*encoder.Description){
		"another job": func(d *encoder.Description) { d.SourceChecksum++ },
		"has size":    func(d *encoder.Description) { d.Output.Width += 2 },
		"starts at":   func(d *encoder.Description) { d.Info.StartTicks++ },
		"frames":      func(d *encoder.Description) { d.Output.FrameDivisor = 2 },
		"audio codec": func(d *encoder.Description) { d.Info.AudioCodec = "mp4a.40.2" },
	} {
		description := request.Describe(0)
		change(&description)
		require.ErrorContains(t, Validate(description, result), message)
	}
}

func TestDamagedSource(t *testing.T) {
	t.Parallel()
	e, request := newEncoder(t), buildNoiseRequest(t)
	damageFrames := func(start, end int) encoder.Request {
		stream, err := mpegts.Demux(request.Source)
		require.NoError(t, err)
		for _, frame := range stream.Video[start:end] {
			for unitType, unit := range mpegts.IterateHeaders(frame.Data) {
				if mpegts.IsSlice(unitType) {
					copy(unit[1:], bytes.Repeat([]byte{0x01}, len(unit)))
				}
			}
		}
		return buildRequest(t, [][]byte{mpegts.Mux(nil, stream)}, 0, request.Outputs[0])
	}
	for _, start := range []int{50, 117} {
		_, err := e.encodeOutput(t.Context(), damageFrames(start, start+3))
		require.NoError(t, err, "a few damaged frames are concealed")
	}
	_, err := e.encodeOutput(t.Context(), damageFrames(0, 120))
	require.ErrorIs(t, err, encoder.ErrInput)

	withoutPreroll := buildRequest(t, cutStream(t, request.Source, 60)[1:], 0, request.Outputs[0])
	_, err = e.encodeOutput(t.Context(), withoutPreroll)
	require.ErrorIs(t, err, encoder.ErrInput)

	request.Source = []byte("not a transport stream")
	_, err = e.encodeOutput(t.Context(), request)
	require.ErrorIs(t, err, encoder.ErrInput)
}

func TestNewRefusesUnusableOptions(t *testing.T) {
	t.Parallel()
	testenv.RequireProgram(t, "ffmpeg")
	for message, options := range map[string]Options{
		"not found":       {Program: "no-such-ffmpeg"},
		"Unknown encoder": {Codec: "no_such_codec"},
		"B-frames":        {OutputArguments: []string{"-bf", "2", "-b_strategy", "0"}},
		"video codec":     {OutputArguments: []string{"-level:v", "5.1"}},
		"preset":          {ClusterOptions: ClusterOptions{Preset: "-i"}},
		"threads":         {Threads: -1},
	} {
		options.KeepsPriority = true
		_, err := New(options)
		require.ErrorContains(t, err, message)
	}
}

func TestServerCannotSetMachineOptions(t *testing.T) {
	t.Parallel()
	testenv.RequireProgram(t, "ffmpeg")
	settings := encoder.Settings{Kind: encoder.KindFFmpeg, Options: `{"preset": "fast", "Program": "false", "OutputArguments": ["-y"]}`}
	created, err := NewFromSettings(settings, Options{KeepsPriority: true})
	require.NoError(t, err)
	options := created.(*Encoder).options
	require.Equal(t, []string{"fast", DefaultProgram}, []string{options.Preset, options.Program})
	require.Empty(t, options.OutputArguments)
}

// replaceProgram returns an encoder whose installation has turned into a shell script, and a request.
func replaceProgram(t *testing.T, options Options, script string) (*Encoder, encoder.Request) {
	t.Helper()
	options.Program = filepath.Join(t.TempDir(), "ffmpeg")
	require.NoError(t, os.WriteFile(options.Program, []byte("#!/bin/sh\n"+script), 0o700))
	require.NoError(t, options.applyDefaults())
	return &Encoder{options: options}, buildRequest(t, [][]byte{sample}, 0, media.Output{Width: 284, Height: 160, FrameDivisor: 1, Bitrate: 230_000})
}

func TestMachineFaultsAreNotInputErrors(t *testing.T) {
	t.Setenv("SPARECAST_JOIN_TOKEN", "secret")
	for message, script := range map[string]string{
		"missing library": "echo missing library >&2; exit 127",
		"killed":          "kill -9 $$",
		"no PAT":          "exit 0",
		"exceeds":         "exec cat " + writeOversizedStream(t),
		"token=;":         `echo "token=$SPARECAST_JOIN_TOKEN;" >&2; exit 1`,
	} {
		e, request := replaceProgram(t, Options{KeepsPriority: true}, script)
		_, err := e.encodeOutput(t.Context(), request)
		require.ErrorContains(t, err, message)
		require.NotErrorIs(t, err, encoder.ErrInput)
	}
	e, request := replaceProgram(t, Options{Timeout: 50 * time.Millisecond}, "exec sleep 60")
	_, err := e.encodeOutput(t.Context(), request)
	require.ErrorContains(t, err, "timeout")
	require.NotErrorIs(t, err, encoder.ErrInput)
}

// writeOversizedStream returns the path of a valid stream that is larger than any segment.
func writeOversizedStream(t *testing.T) string {
	t.Helper()
	path, padding := filepath.Join(t.TempDir(), "large.ts"), buildTrailer(0, encoder.Description{})
	require.NoError(t, os.WriteFile(path, slices.Concat(sample, bytes.Repeat(padding, media.MaxSegmentSize/len(padding)+1)), 0o600))
	return path
}

func TestCancellationKillsProcess(t *testing.T) {
	pidPath := filepath.Join(t.TempDir(), "pid")
	e, request := replaceProgram(t, Options{}, "echo $$ >"+pidPath+"; exec sleep 60")
	ctx, cancel := context.WithCancel(t.Context())
	var isCancelled atomic.Bool
	go func() {
		_, err := e.encodeOutput(ctx, request)
		isCancelled.Store(err != nil && strings.Contains(err.Error(), context.Canceled.Error()))
	}()
	var pid int
	testenv.WaitUntil(t, 30*time.Second, "the process runs at the lowest priority", func() bool {
		text, _ := os.ReadFile(pidPath)
		pid, _ = strconv.Atoi(strings.TrimSpace(string(text)))
		return pid != 0 && hasLowestPriority(pid)
	})
	cancel()
	testenv.WaitUntil(t, 30*time.Second, "Encode has returned and the process is gone", func() bool {
		return isCancelled.Load() && syscall.Kill(pid, 0) != nil
	})
}

func TestJoinedPrerollMakesSourceSelfContained(t *testing.T) {
	t.Parallel()
	for _, bFrameCount := range []string{"0", "3"} {
		segments := cutStream(t, runFFmpeg(t, nil, "-f lavfi -i color=s=128x72:r=30 -vf "+numberedFrames+
			" -c:v libx264 -bf "+bFrameCount+" -b_strategy 0 -g 250 -sc_threshold 0 -frames:v 135 -f mpegts -"), 45)
		joined, err := mpegts.JoinPreroll(segments[:2], segments[2])
		require.NoError(t, err)
		source, err := mpegts.Probe(segments[2])
		require.NoError(t, err)
		inspection, err := mpegts.Inspect(joined, source.Duration)
		require.NoError(t, err)
		require.False(t, inspection.Info.Dependent)
		require.Equal(t, source.StartTicks, inspection.Info.StartTicks)
		expected, actual := decodeFrameNumbers(t, slices.Concat(segments...)), decodeFrameNumbers(t, joined)
		require.Equal(t, expected[len(expected)-source.FrameCount:], actual[len(actual)-source.FrameCount:])

		_, err = mpegts.JoinPreroll([][]byte{segments[0], segments[2]}, segments[1])
		require.ErrorContains(t, err, "does not belong")
	}
}
