package ffmpeg

import (
	"bytes"
	"cmp"
	"context"
	"math"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/pocket-arena/sparecast/internal/codec/h264"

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

// getEncoder keeps the priority, because other tests may leave no idle cycles.
var getEncoder = sync.OnceValues(func() (*Encoder, error) {
	return New(Options{KeepsPriority: true, ResidentProgram: testenv.GetResidentEncoder()})
})

func newEncoder(t testing.TB) *Encoder {
	t.Helper()
	testenv.RequireProgram(t, "ffmpeg")
	e, err := getEncoder()
	require.NoError(t, err)
	require.Equal(t, cmp.Or(testenv.GetResidentEncoder(), DefaultProgram), e.GetProgram(), e.GetFallbackReason())
	return e
}

// newOtherEncoder stands for another worker's installation: one without zscale, and the program
// that OTHER_FFMPEG names if that is set.
func newOtherEncoder(t testing.TB) *Encoder {
	t.Helper()
	e := &Encoder{options: newEncoder(t).options, scaler: standardScaler}
	e.options.Program = cmp.Or(os.Getenv("OTHER_FFMPEG"), e.options.Program)
	return e
}

func (e *Encoder) encodeOutput(ctx context.Context, request encoder.Request) ([]byte, error) {
	results, err := e.Encode(ctx, request)
	if err != nil {
		return nil, err
	}
	return results[0], nil
}

func joinParts(t testing.TB, source []byte, description encoder.Description, parts [][]byte) ([]byte, error) {
	t.Helper()
	join, err := OpenSource(description.Info, source)
	require.NoError(t, err)
	return join(nil, description, parts)
}

// encodeInSlices encodes between the boundaries on alternating installations, and joins each output's parts.
func encodeInSlices(t *testing.T, request encoder.Request, boundaries ...int) (results [][]byte) {
	t.Helper()
	parts, source := make([][][]byte, len(request.Outputs)), request.Source
	for index, end := range append(boundaries, media.SliceUnitCount) {
		request.Slice, request.Threads = media.Slice{Start: request.Slice.End, End: end}, 1+index%2
		request.Source = SelectInput(request.Info, source, request.Slice)
		outputs, err := []*Encoder{newEncoder(t), newOtherEncoder(t)}[index%2].Encode(t.Context(), request)
		require.NoError(t, err)
		for output, part := range outputs {
			parts[output] = append(parts[output], part)
		}
	}
	for output := range parts {
		result, err := joinParts(t, source, request.Describe(output), parts[output])
		require.NoError(t, err)
		results = append(results, result)
	}
	return results
}

// cutStream cuts a stream after at least frameCount frames, where decode and presentation order agree.
func cutStream(t testing.TB, data []byte, frameCount int) (segments [][]byte) {
	t.Helper()
	stream, err := mpegts.Demux(data)
	require.NoError(t, err)
	var parameterSets []byte
	for unitType, unit := range h264.IterateHeaders(stream.Video[0].Data) {
		if unitType == 7 || unitType == 8 {
			parameterSets = slices.Concat(parameterSets, []byte{0, 0, 0, 1}, unit)
		}
	}
	for video, audio := stream.Video, stream.Audio; len(video) > 0; {
		ranks, count := h264.RankByPTS(video), min(frameCount, len(video))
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

func buildRequest(t testing.TB, segments [][]byte, index int, outputs ...media.Output) encoder.Request {
	t.Helper()
	info, err := mpegts.Probe(segments[index])
	require.NoError(t, err)
	return encoder.Request{
		SourceChecksum: object.ComputeChecksum(segments[index]), SourceSize: len(segments[index]), Info: info, Outputs: outputs,
		Preroll: segments[:index], Source: segments[index], ReportProgress: func(float64) {},
	}
}

// decodeFrameNumbers returns the number, modulo 25, that numberedFrames gave each frame.
func decodeFrameNumbers(t *testing.T, segment []byte) (numbers []int) {
	t.Helper()
	for pixels := range slices.Chunk(runFFmpeg(t, segment, "-f mpegts -i - -an -fps_mode passthrough -enc_time_base 1:90000 -vf scale=2:2 -f rawvideo -"), 6) {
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
				request := buildRequest(t, segments, index)
				for _, ratio := range []int{4, 2} {
					request.Outputs = append(request.Outputs, media.Output{
						Width: request.Info.Width / ratio, Height: request.Info.Height / ratio, FrameDivisor: test.divisor * ratio / 2, Bitrate: 200_000,
					})
				}
				var progress float64
				request.ReportProgress = func(fraction float64) { progress = fraction }
				results, err := e.Encode(t.Context(), request)
				require.NoError(t, err)
				require.InDelta(t, 1, progress, 1e-9)
				if index == 1 {
					results = append(results, encodeInSlices(t, request, 3, 7)...)
				}
				for resultIndex, result := range results {
					description := request.Describe(resultIndex % 2)
					requireSameTransport(t, description, request.Source, result)
					var expected []int
					for number := 0; number < request.Info.FrameCount; number += description.Output.FrameDivisor {
						expected = append(expected, (firstNumber+number)%25)
					}
					require.Equal(t, expected, decodeFrameNumbers(t, result), "segment %d, result %d", index, resultIndex)
				}
				firstNumber += request.Info.FrameCount
			}
		})
	}
}

func requireSameTransport(t *testing.T, description encoder.Description, sourceData, result []byte) {
	t.Helper()
	source, err := mpegts.Demux(sourceData)
	require.NoError(t, err)
	rendition, err := mpegts.Demux(result)
	require.NoError(t, err)
	require.Equal(t, source.Layout, rendition.Layout)
	requireSameAudio(t, sourceData, result)
	var timestamps []int64
	for _, frame := range source.Video {
		timestamps = append(timestamps, frame.PTS)
	}
	slices.Sort(timestamps)
	ranks, divisor := h264.RankByPTS(rendition.Video), description.Output.FrameDivisor
	for index, rank := range ranks {
		frame, sourceDTS := rendition.Video[index], source.Video[index*divisor].DTS
		require.LessOrEqual(t, frame.DTS, frame.PTS)
		require.Equal(t, timestamps[rank*divisor], frame.PTS)
		// The source's DTS stays, unless its step nears twice the previous frame's duration, at which browsers stall.
		if index > 0 && index < len(ranks)-1 && ranks[index-1] < len(ranks)-1 {
			previous := rendition.Video[index-1]
			if duration := timestamps[(ranks[index-1]+1)*divisor] - previous.PTS; sourceDTS-previous.DTS > duration*15/8 {
				require.Equal(t, duration*15/8, frame.DTS-previous.DTS)
				continue
			}
		}
		require.Equal(t, sourceDTS, frame.DTS)
	}
	info, err := mpegts.Probe(result)
	require.NoError(t, err)
	require.Equal(t, description.Output.FormatVideoCodec(description.Info.FrameRate), info.VideoCodec)
}

func TestBFramesFollowTheLeadOfTheSourceDTS(t *testing.T) {
	t.Parallel()
	for expectedDepth, arguments := range []string{"-bf 0", "-bf 1", "-bf 3"} {
		source := runFFmpeg(t, nil, "-f lavfi -i color=gray:s=128x72:r=30,noise=alls=50 -t 1 -c:v libx264 -b_strategy 0 "+arguments+" -f mpegts -")
		request := buildRequest(t, [][]byte{source}, 0, media.Output{Width: 64, Height: 36, FrameDivisor: 1, Bitrate: 200_000})
		result, err := newEncoder(t).encodeOutput(t.Context(), request)
		require.NoError(t, err)
		requireSameTransport(t, request.Describe(0), source, result)
		rendition, err := mpegts.Demux(result)
		require.NoError(t, err)
		depth := 0
		for index, rank := range h264.RankByPTS(rendition.Video) {
			depth = max(depth, index-rank)
		}
		require.Equal(t, expectedDepth, depth)
	}
}

func TestSlicesWithoutFramesJoin(t *testing.T) {
	t.Parallel()
	source := runFFmpeg(t, nil, "-f lavfi -i color=s=128x72:r=30 -f lavfi -i sine -c:a aac -t 0.1 -vf "+numberedFrames+" -c:v libx264 -f mpegts -")
	request := buildRequest(t, [][]byte{source}, 0,
		media.Output{Width: 32, Height: 18, FrameDivisor: 2, Bitrate: 200_000, Effort: media.EffortEconomy}, media.Output{Width: 64, Height: 36, FrameDivisor: 1, Bitrate: 200_000})
	for index, result := range encodeInSlices(t, request, 1, 2, 3, 4, 5, 6, 7) {
		requireSameTransport(t, request.Describe(index), source, result)
		require.Equal(t, [][]int{{0, 2}, {0, 1, 2}}[index], decodeFrameNumbers(t, result))
	}
}

func TestJoinRefusesOtherParts(t *testing.T) {
	t.Parallel()
	request := buildRequest(t, [][]byte{sample}, 0, media.Output{Width: 64, Height: 36, FrameDivisor: 1, Bitrate: 200_000})
	whole := request.Describe(0)
	var parts [][]byte
	for _, request.Slice = range []media.Slice{{End: 4}, {Start: 4, End: 8}, {Start: 2, End: 8}} {
		part, err := newEncoder(t).encodeOutput(t.Context(), request)
		require.NoError(t, err)
		require.Error(t, Validate(whole, part))
		parts = append(parts, part)
	}
	for _, wrongParts := range [][][]byte{nil, parts[:1], {parts[1], parts[0]}, {parts[0], parts[2]}, {parts[0], parts[1][mpegts.PacketSize:]}, {parts[0], nil}} {
		_, err := joinParts(t, sample, whole, wrongParts)
		require.Error(t, err)
	}
	whole.SourceChecksum++
	_, err := joinParts(t, sample, whole, parts[:2])
	require.ErrorContains(t, err, "another job")
}

func buildNoiseRequest(t *testing.T) encoder.Request {
	t.Helper()
	source := runFFmpeg(t, nil, "-f lavfi -i testsrc2=s=320x180:r=30,noise=alls=60:allf=t -t 4 -c:v libx264 -preset ultrafast -f mpegts -")
	return buildRequest(t, [][]byte{source}, 0, media.Output{Width: 284, Height: 160, FrameDivisor: 1, Bitrate: 230_000})
}

func TestNoiseStaysBelowAdvertisedBandwidth(t *testing.T) {
	t.Parallel()
	request := buildNoiseRequest(t)
	results, err := newEncoder(t).Encode(t.Context(), request)
	require.NoError(t, err)
	for _, result := range slices.Concat(results, encodeInSlices(t, request, 4), encodeInSlices(t, request, 1, 2, 3, 4, 5, 6, 7)) {
		bitrate := float64(8*len(result)) / request.Info.Duration.Seconds()
		require.Greater(t, bitrate, 200_000.0)
		require.Less(t, bitrate, 230_000*1.25+50_000)
	}
}

func TestLargeKeyframeStaysBelowAdvertisedBandwidth(t *testing.T) {
	t.Parallel()
	source := runFFmpeg(t, nil, "-f lavfi -i color=gray:s=640x360:r=30,noise=alls=90 -f lavfi -i color=gray:s=64x48:r=30,noise=alls=90:allf=t"+
		" -filter_complex overlay -t 2 -c:v libx264 -preset superfast -qp 22 -f mpegts -")
	request := buildRequest(t, [][]byte{source}, 0, media.Output{Width: 640, Height: 360, FrameDivisor: 1, Bitrate: 630_000})
	result, err := newEncoder(t).encodeOutput(t.Context(), request)
	require.NoError(t, err)
	require.InDelta(t, 630_000, float64(8*len(result))/request.Info.Duration.Seconds(), 630_000*0.25+50_000)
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

func damageFrames(frames []media.Sample) {
	for _, frame := range frames {
		for unitType, unit := range h264.IterateHeaders(frame.Data) {
			if h264.IsSlice(unitType) {
				copy(unit[1:], bytes.Repeat([]byte{0x01}, len(unit)))
			}
		}
	}
}

func TestDamagedSource(t *testing.T) {
	t.Parallel()
	e, request := newEncoder(t), buildNoiseRequest(t)
	buildDamagedRequest := func(start, end int) encoder.Request {
		stream, err := mpegts.Demux(request.Source)
		require.NoError(t, err)
		damageFrames(stream.Video[start:end])
		return buildRequest(t, [][]byte{mpegts.Mux(nil, stream)}, 0, request.Outputs[0])
	}
	for _, start := range []int{50, 117} {
		_, err := e.encodeOutput(t.Context(), buildDamagedRequest(start, start+3))
		require.NoError(t, err, "a few damaged frames are concealed")
	}
	_, err := e.encodeOutput(t.Context(), buildDamagedRequest(0, 120))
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
		"not found":          {Program: "no-such-ffmpeg"},
		"Unknown encoder":    {Codec: "no_such_codec"},
		"pictures are wrong": {Filter: "drawbox=t=fill"},
		"wrong by":           {Filter: "negate"},
		"valid sample":       {OutputArguments: []string{"-bsf:v", "noise=amount=200*not(key)"}},
		"video codec":        {OutputArguments: []string{"-level:v", "5.1"}},
		"preset":             {ClusterOptions: ClusterOptions{Preset: "-i"}},
		"threads":            {Threads: -1},
	} {
		options.KeepsPriority = true
		_, err := New(options)
		require.ErrorContains(t, err, message)
	}
}

func TestBFramesBeyondTheLeadAreRefused(t *testing.T) {
	t.Parallel()
	e := *newEncoder(t)
	e.options.OutputArguments = []string{"-x264-params", "bframes=2:b-adapt=0"}
	_, err := e.Encode(t.Context(), buildNoiseRequest(t))
	require.ErrorContains(t, err, "B-frames")
}

func TestServerCannotSetMachineOptions(t *testing.T) {
	t.Parallel()
	testenv.RequireProgram(t, "ffmpeg")
	settings := encoder.Settings{Kind: encoder.KindFFmpeg, Options: `{"preset": "fast", "Program": "false", "OutputArguments": ["-y"]}`}
	created, err := NewFromSettings(t.Context(), settings, Options{KeepsPriority: true})
	require.NoError(t, err)
	options := created.options
	require.Equal(t, []string{"fast", DefaultProgram}, []string{options.Preset, options.Program})
	require.Empty(t, options.OutputArguments)
}

func TestJoinedPrerollMakesSourceSelfContained(t *testing.T) {
	t.Parallel()
	for _, bFrameCount := range []string{"0", "3"} {
		segments := cutStream(t, runFFmpeg(t, nil, "-f lavfi -i color=s=128x72:r=30 -vf "+numberedFrames+
			" -c:v libx264 -bf "+bFrameCount+" -b_strategy 0 -g 250 -sc_threshold 0 -frames:v 135 -f mpegts -"), 45)
		joined, err := mpegts.JoinPreroll(segments[:2], segments[2], true)
		require.NoError(t, err)
		source, err := mpegts.Probe(segments[2])
		require.NoError(t, err)
		inspection, err := mpegts.Inspect(joined, source.Duration)
		require.NoError(t, err)
		require.False(t, inspection.Info.Dependent)
		require.Equal(t, source.StartTicks, inspection.Info.StartTicks)
		expected, actual := decodeFrameNumbers(t, slices.Concat(segments...)), decodeFrameNumbers(t, joined)
		require.Equal(t, expected[len(expected)-source.FrameCount:], actual[len(actual)-source.FrameCount:])

		_, err = mpegts.JoinPreroll([][]byte{segments[0], segments[2]}, segments[1], true)
		require.ErrorContains(t, err, "does not belong")
	}
}
