package ffmpeg

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/encoding/encoder"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/protocols/mpegts"
	"github.com/pocket-arena/sparecast/internal/tools/knownbug"
)

// The job cannot borrow the memory of idle slots. See journal/bugs/large-source-exceeds-slot-memory.md.
func TestLargeSourceIsEncodedWithoutSpareMemory(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "MiB beyond a slot", func(t *testing.T) {
		stream := runFFmpeg(t, nil, "-f lavfi -i color=r=5:s=3840x2160 -frames:v 2 -c:v libx264 -preset ultrafast -refs 12 -pix_fmt yuv420p -f mpegts -")
		request := buildRequest(t, [][]byte{stream}, 0, media.Output{Width: 284, Height: 160, FrameDivisor: 1, Bitrate: 230_000})
		e, _ := replaceProgram(t, Options{KeepsPriority: true, SpareMemory: 1, Timeout: 5 * time.Minute}, `exec ffmpeg "$@"`)
		_, err := assembleEncoder(e.options, e.scaler).Encode(t.Context(), request)
		require.NoError(t, err)
	})
}

// See journal/bugs/rendition-repeats-a-pts.md.
func TestStreamThatEndsInsideARunOfBFramesRepeatsNoPTS(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "both streams have PTS", func(t *testing.T) {
		p := newTestParts(t, 31)
		resumed := p.encode(t, 1)
		p.parts = p.parts[:1]
		first, err := mpegts.Demux(p.encode(t, 0)[0][1])
		require.NoError(t, err)
		second, err := mpegts.Demux(resumed[0][1])
		require.NoError(t, err)
		lastPTS := slices.MaxFunc(first.Video, comparePTS).PTS
		require.False(t, slices.ContainsFunc(second.Video, func(frame media.Sample) bool { return frame.PTS == lastPTS }), "both streams have PTS %d", lastPTS)
	})
}

// See journal/bugs/sampling-misses-wrong-pictures.md.
func TestVerifyFindsASmallOverlay(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "the overlay passes the check", func(t *testing.T) {
		wrong := *newEncoder(t)
		wrong.options.Filter = "drawbox=x=12:y=12:w=4:h=4:color=white:t=fill"
		sample := buildSample(t, &wrong, buildMotionRequest(t, ""))
		err := newEncoder(t).Verify(t.Context(), sample)
		require.Error(t, err, "the overlay passes the check")
		require.ErrorIs(t, err, encoder.ErrWrongPictures)
	})
}

// The source's parts are in decode order, and a stream resumes by presentation order. See journal/bugs/hlsjs-stops-before-a-short-part.md.
func TestRenditionThatResumesInsideARunOfBFramesLeavesNoHole(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, `no part has PTS \d+`, func(t *testing.T) {
		const fullRateIndex = 1
		p := newTestParts(t, 31)
		resumed, err := p.muxers[1](nil, p.describe(1, 1, fullRateIndex), p.encode(t, 1)[0][fullRateIndex])
		require.NoError(t, err)
		listed, err := mpegts.Demux(slices.Concat(p.parts[0].Data, resumed))
		require.NoError(t, err)
		source, err := mpegts.Demux(p.data)
		require.NoError(t, err)
		require.Len(t, listed.Video, len(source.Video))
		for _, expected := range source.Video {
			require.True(t, slices.ContainsFunc(listed.Video, func(frame media.Sample) bool { return frame.PTS == expected.PTS }), "no part has PTS %d", expected.PTS)
		}
	})
}

// Its cap would leave no picture. See journal/weakened-promises.md.
func TestRenditionOfAVeryLowBitrateSourceIsNoLargerThanIt(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "the rendition is larger than its source", func(t *testing.T) {
		source := runFFmpeg(t, nil, "-f lavfi -i testsrc2=s=284x160:r=30 -t 4 -c:v libx264 -threads 1 -preset veryfast -g 120 -qp 51 -pix_fmt yuv420p -f mpegts -")
		request := buildRequest(t, [][]byte{source}, 0)
		output := media.NewDefaultLadder().FitUpToSource(request.Info.Format)[0]
		request.Outputs = []media.Output{output.LimitBitrate(request.Info.Format, 8*request.Info.VideoSize/4)}
		info, err := mpegts.Probe(encodeInSlices(t, request, 2, 4, 6)[0])
		require.NoError(t, err)
		require.LessOrEqual(t, info.VideoSize, request.Info.VideoSize, "the rendition is larger than its source")
	})
}

// Each slice starts with an IDR picture and a new rate control. See journal/weakened-promises.md.
func TestQualityChangesByUnderHalfADecibelAtASliceBoundary(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, `the PSNR changes by [\d.]+ dB`, func(t *testing.T) {
		const width, height, frameCount, comparedCount = 480, 270, 120, 10
		const rawArguments = "-f mpegts -i - -vf extractplanes=y -f rawvideo -"
		source := runFFmpeg(t, nil, "-f lavfi -i smptehdbars=s=480x540:r=30,scroll=vertical=0.004,crop=480:270 -t 4 -c:v libx264 -threads 1 -preset veryfast -g 60 -sc_threshold 0 -crf 12 -pix_fmt yuv420p -f mpegts -")
		request := buildRequest(t, [][]byte{source}, 0, media.Output{Width: width, Height: height, FrameDivisor: 1, Bitrate: 230_000})
		expected, actual := runFFmpeg(t, source, rawArguments), runFFmpeg(t, encodeInSlices(t, request, media.SliceUnitCount/2)[0], rawArguments)
		sumSquaredErrors := func(firstFrame int) (sum float64) {
			for index := firstFrame * width * height; index < (firstFrame+comparedCount)*width*height; index++ {
				sum += math.Pow(float64(actual[index])-float64(expected[index]), 2)
			}
			return sum
		}
		change := math.Abs(10 * math.Log10(sumSquaredErrors(frameCount/2)/sumSquaredErrors(frameCount/2-comparedCount)))
		require.Less(t, change, 0.5, "the PSNR changes by %.2f dB", change)
	})
}
