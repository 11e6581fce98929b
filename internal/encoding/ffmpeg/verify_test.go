package ffmpeg

import (
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/encoding/encoder"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/protocols/mpegts"
	"github.com/pocket-arena/sparecast/internal/tools/testenv"
)

// buildSample has e encode the request's slice, which ends the segment, and a right worker the rest.
func buildSample(t *testing.T, e *Encoder, request encoder.Request) encoder.Sample {
	t.Helper()
	results, err := e.transcode(t.Context(), request)
	require.NoError(t, err)
	sample := encoder.Sample{Description: request.Describe(0), Preroll: request.Preroll, Result: results[0]}
	sample.Source = SelectInput(request.Info, request.Source, request.Slice)
	if !request.Slice.IsWhole() {
		request.Slice = media.Slice{End: request.Slice.Start}
		first, err := newEncoder(t).encodeOutput(t.Context(), request)
		require.NoError(t, err)
		sample.Result, err = joinParts(t, request.Source, sample.Description, [][]byte{first, results[0]})
		require.NoError(t, err)
	}
	return sample
}

func buildMotionRequest(t *testing.T, arguments string) encoder.Request {
	t.Helper()
	stream := runFFmpeg(t, nil, "-f lavfi -i testsrc2=s=320x180:r=60,scroll=h=0.02,noise=alls=20:allf=t -frames:v 90 -c:v libx264 -preset veryfast "+arguments+" -f mpegts -")
	request := buildRequest(t, cutStream(t, stream, 45), 1, media.Output{Width: 160, Height: 90, FrameDivisor: 2, Bitrate: 400_000})
	request.Slice = media.Slice{Start: 3, End: 8}
	return request
}

func TestVerifyAcceptsRightResults(t *testing.T) {
	for name, arguments := range map[string]string{"preroll": "", "keyframes": "-g 15", "full range": "-pix_fmt yuvj420p", "interlaced": "-flags +ildct+ilme"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			request := buildMotionRequest(t, arguments)
			if request.Info.Interlaced {
				request.Outputs[0].FrameDivisor, request.Outputs[0].IsFieldRate = 1, true
			}
			sample := buildSample(t, newOtherEncoder(t), request)
			for _, sample.Seed = range []uint64{0, 7, uint64(findResultFrames(sample.Description).Count() - 1)} {
				require.NoError(t, newEncoder(t).Verify(t.Context(), sample), "seed %d", sample.Seed)
			}
		})
	}
}

func TestVerifyFindsWrongResults(t *testing.T) {
	for name, filter := range map[string]string{
		"black":       "drawbox=t=fill",
		"inverted":    "negate",
		"gray":        "hue=s=0",
		"upside down": "vflip",
		"frozen":      "tmix=frames=30",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			wrong, request := *newEncoder(t), buildMotionRequest(t, "")
			wrong.options.Filter = filter
			sample := buildSample(t, &wrong, request)
			sample.Seed = 9
			require.ErrorIs(t, newOtherEncoder(t).Verify(t.Context(), sample), encoder.ErrWrongPictures)

			sample.Slice, sample.Source = media.Slice{End: sample.Slice.Start}, request.Source
			require.NoError(t, wrong.Verify(t.Context(), sample), "the other slice's worker is not accused")
		})
	}
}

func TestOnlyAFaultyEncoderAdmitsThatItsOwnResultIsWrong(t *testing.T) {
	right, wrong, request := newEncoder(t), *newEncoder(t), buildMotionRequest(t, "")
	wrong.options.Filter = "negate"
	wrongSample, rightSample := buildSample(t, &wrong, request), buildSample(t, right, request)
	require.NotErrorIs(t, wrong.Verify(t.Context(), wrongSample), encoder.ErrWrongPictures, "it accuses no other worker")
	wrongSample.IsOwnResult, rightSample.IsOwnResult = true, true
	require.ErrorIs(t, wrong.Verify(t.Context(), wrongSample), encoder.ErrWrongPictures)
	require.NoError(t, right.Verify(t.Context(), rightSample))
}

func TestVerifyFindsAnUndecodableResult(t *testing.T) {
	t.Parallel()
	sample := buildSample(t, newEncoder(t), buildMotionRequest(t, ""))
	stream, err := mpegts.Demux(sample.Result)
	require.NoError(t, err)
	damageFrames(stream.Video[findResultFrames(sample.Description).Start+1:][:1])
	sample.Seed = 9
	sample.Result = mpegts.Mux(nil, stream)
	err = newOtherEncoder(t).Verify(t.Context(), sample)
	require.ErrorIs(t, err, encoder.ErrWrongPictures)
	require.ErrorIs(t, err, errUndecodable)
}

func TestVerifyDoesNotBlameAWorkerForItsInput(t *testing.T) {
	t.Parallel()
	noise := runFFmpeg(t, nil, "-f lavfi -i color=gray:s=64x36:r=30,noise=alls=100:allf=t,scale=320:180 -t 1 -c:v libx264 -preset ultrafast -f mpegts -")
	starved := buildRequest(t, [][]byte{noise}, 0, media.Output{Width: 284, Height: 160, FrameDivisor: 1, Bitrate: 10_000})
	damaged := buildMotionRequest(t, "-bsf:v noise=amount=300*not(key)")
	for message, request := range map[string]encoder.Request{"own result differs": starved, "source": damaged} {
		sample := buildSample(t, newOtherEncoder(t), request)
		sample.Seed = 9
		err := newEncoder(t).Verify(t.Context(), sample)
		require.ErrorContains(t, err, message)
		require.NotErrorIs(t, err, encoder.ErrWrongPictures)
	}
}

const flashes = "color=s=16x16:r=30,geq=lum='16+219*mod(N,2)':cb='40+170*mod(floor(N/2),2)':cr='40+170*mod(floor(N/3),2)',scale=480:270"

// The encoder's buffer is empty after a second of flashes, which the frames of a shorter encode do not show.
func TestVerifyAccusesNoWorkerOfWhatTheBitrateCannotCarry(t *testing.T) {
	t.Parallel()
	source := runFFmpeg(t, nil, "-f lavfi -i "+flashes+" -t 4 -c:v libx264 -preset superfast -pix_fmt yuv420p -sc_threshold 0 -g 60 -b:v 200k -maxrate 200k -bufsize 800k -x264-params nal-hrd=cbr -f mpegts -")
	request := buildRequest(t, [][]byte{source}, 0, media.Output{Width: 480, Height: 270, FrameDivisor: 1, Bitrate: 134_000})
	sample := buildSample(t, newOtherEncoder(t), request)
	for _, sample.Seed = range []uint64{12, 60} {
		require.NotErrorIs(t, newEncoder(t).Verify(t.Context(), sample), encoder.ErrWrongPictures, "seed %d", sample.Seed)
	}
}

func TestRenditionsOfALowBitrateSourceShowIt(t *testing.T) {
	t.Parallel()
	for _, pattern := range []string{"smptehdbars=s=480x270:r=30", flashes} {
		request := buildRequest(t, [][]byte{runFFmpeg(t, nil, "-f lavfi -i "+pattern+" -t 1 -c:v libx264 -preset veryfast -pix_fmt yuv420p -f mpegts -")}, 0)
		output := media.NewDefaultLadder().FitUpToSource(request.Info.Format)[0]
		request.Outputs = []media.Output{output.LimitBitrate(request.Info.Format, 8*request.Info.VideoSize/4)} // As with a keyframe every 4 s.
		source, err := openSource(request.Describe(0), nil, request.Source)
		require.NoError(t, err)
		differences, err := newEncoder(t).measureOwnResult(t.Context(), request.Describe(0), source, 0, nil)
		require.NoError(t, err)
		require.Less(t, findLargestDifference(differences), 3.0*maxDifference, pattern)
	}
}

func TestFailureThatAWorkersArgumentsCauseIsNoInputError(t *testing.T) {
	t.Parallel()
	misconfigured := *newEncoder(t)
	misconfigured.options.OutputArguments = []string{"-x264-params", "bframes=3:b-adapt=0"}
	_, err := misconfigured.Encode(t.Context(), buildMotionRequest(t, "-bf 0"))
	require.ErrorContains(t, err, "B-frames")
	require.NotErrorIs(t, err, encoder.ErrInput)
}

const binaryNoise = "color=gray:s=120x68:r=30,geq=lum='255*gt(random(1),0.5)':cb='255*random(2)':cr='255*random(3)',scale=480:270:flags=neighbor"

func TestVerifyFindsWrongResultsBetweenBurstsOfNoise(t *testing.T) {
	t.Parallel()
	source := runFFmpeg(t, nil, "-f lavfi -i testsrc2=s=480x270:r=30 -f lavfi -i "+binaryNoise+" -filter_complex overlay=enable='between(n,20,35)' -t 3 -c:v libx264 -preset superfast -pix_fmt yuv420p -f mpegts -")
	request := buildRequest(t, [][]byte{source}, 0, media.Output{Width: 284, Height: 160, FrameDivisor: 1, Bitrate: 230_000})
	for filter, seed := range map[string]uint64{"drawbox=t=fill": 4, "hue=s=0": 88} {
		wrong := *newEncoder(t)
		wrong.options.Filter = filter
		sample := buildSample(t, &wrong, request)
		sample.Seed = seed
		require.ErrorIs(t, newEncoder(t).Verify(t.Context(), sample), encoder.ErrWrongPictures, filter)
	}
	sample := buildSample(t, newOtherEncoder(t), request)
	sample.Seed = 30
	require.NotErrorIs(t, newEncoder(t).Verify(t.Context(), sample), encoder.ErrWrongPictures)
}

func TestLowBitrateOfALadderCapsANoisySource(t *testing.T) {
	t.Parallel()
	const seconds, bitrate = 2, 90_000
	source := runFFmpeg(t, nil, fmt.Sprintf("-f lavfi -i %s -t %d -c:v libx264 -preset superfast -pix_fmt yuv420p -b:v 4M -f mpegts -", binaryNoise, seconds))
	result, err := newEncoder(t).encodeOutput(t.Context(), buildRequest(t, [][]byte{source}, 0, media.Output{Width: 284, Height: 160, FrameDivisor: 1, Bitrate: bitrate}))
	require.NoError(t, err)
	info, err := mpegts.Probe(result)
	require.NoError(t, err)
	require.Less(t, 8*info.VideoSize/seconds, bitrate*5/4)
}

// The job's encode is the program's start 1, the sample's is start 2, and the later starts decode.
func TestOnlyARepeatableDecoderFailureMeansWrongPictures(t *testing.T) {
	for condition, isWrong := range map[string]bool{
		"count == 3":                  false,
		"count >= 3":                  false,
		"count % 2 == 1":              false,
		"count >= 3 && count != 6":    false,
		"count == 3 || count % 3 > 0": true, // Of the decodes, only those of the valid sample succeed.
	} {
		script := fmt.Sprintf(`echo >>"$0.starts"; count=$(wc -l <"$0.starts"); [ $((count == 1 || count > 2 && (%s))) = 1 ] && exit 1; exec %s "$@"`,
			condition, testenv.RequireProgram(t, "ffmpeg"))
		e, request := replaceProgram(t, Options{KeepsPriority: true}, script)
		_, err := e.Encode(t.Context(), request)
		require.Error(t, err)
		require.Equal(t, isWrong, errors.Is(err, encoder.ErrWrongPictures), "%s: %v", condition, err)
	}
}

// A decoder that starts at a recovery point logs errors about the reference pictures before it.
func TestVerifyJudgesResultsOfSourcesWithRecoveryPoints(t *testing.T) {
	for name, arguments := range map[string]string{
		"intra refresh":            "-intra-refresh 1",
		"16 reference frames":      "-preset veryslow -x264-params open-gop=1",
		"open GOP":                 "-preset medium -x264-params open-gop=1",
		"open GOP, interlaced":     "-preset medium -flags +ildct+ilme -x264-params open-gop=1",
		"refresh, no B-frames":     "-intra-refresh 1 -tune zerolatency",
		"open GOP, strict pyramid": "-preset slow -bf 5 -b_strategy 0 -x264-params open-gop=1:b-pyramid=strict:direct=temporal",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			segments := cutStream(t, runFFmpeg(t, nil, "-f lavfi -i testsrc2=s=160x96:r=30 -frames:v 160 -c:v libx264 -threads 1 -preset veryfast -g 31 "+arguments+" -f mpegts -"), 50)
			wrong := *newEncoder(t)
			wrong.options.Filter = "drawbox=t=fill"
			for index := 1; index < len(segments); index++ {
				request := buildRequest(t, segments, index, media.Output{Width: 160, Height: 96, FrameDivisor: 1, Bitrate: 400_000})
				assert.NoError(t, newEncoder(t).Verify(t.Context(), buildSample(t, newOtherEncoder(t), request)), "segment %d", index)
				assert.ErrorIs(t, newEncoder(t).Verify(t.Context(), buildSample(t, &wrong, request)), encoder.ErrWrongPictures, "segment %d", index)
			}
		})
	}
}

// After lost frames, a decoder's pictures depend on where its input ends, and it logs no error.
func TestVerifyAccusesNoWorkerAfterDroppedFramesInOpenGOPs(t *testing.T) {
	t.Parallel()
	segments := cutStream(t, runFFmpeg(t, nil, "-f lavfi -i testsrc2=s=288x162:r=30,scroll=h=0.01 -t 10 -c:v libx264 -threads 1 -preset superfast -sc_threshold 0 -g 60 "+
		`-x264-params open-gop=1:ref=3 -bsf:v noise=amount=0:drop=gt(mod(n\,60)\,40)*not(key) -f mpegts -`), 41)
	sample := buildSample(t, newEncoder(t), buildRequest(t, segments, 2, media.Output{Width: 160, Height: 90, FrameDivisor: 1, Bitrate: 400_000}))
	for _, sample.Seed = range []uint64{2, 20, 40} {
		assert.NotErrorIs(t, newEncoder(t).Verify(t.Context(), sample), encoder.ErrWrongPictures, "seed %d", sample.Seed)
	}
}
