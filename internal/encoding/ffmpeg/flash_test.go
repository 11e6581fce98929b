package ffmpeg

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/encoding/encoder"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/protocols/mpegts"
)

// buildFlashRequest takes a pattern that output options may follow. x264's pictures depend on its thread count, whose
// default follows the machine's cores.
func buildFlashRequest(t *testing.T, pattern string, bitrate int) encoder.Request {
	if !strings.Contains(pattern, " -threads ") {
		pattern += " -threads 8"
	}
	stream := runFFmpeg(t, nil, "-f lavfi -i "+pattern+" -frames:v 120 -c:v libx264 -preset superfast -pix_fmt yuv420p -sc_threshold 0 -g 60 -f mpegts -")
	return buildRequest(t, [][]byte{stream}, 0, media.Output{Width: 480, Height: 270, FrameDivisor: 1, Bitrate: bitrate})
}

func requireFlashes(t *testing.T, pattern string, bitrate int) {
	require.Less(t, measureFlashes(t, pattern, bitrate), 3.0*maxDifference, "a frame of the flashes is lost")
}

// measureFlashes returns the largest difference between a frame of the output and the source's.
func measureFlashes(t *testing.T, pattern string, bitrate int) float64 {
	request := buildFlashRequest(t, pattern, bitrate)
	source, err := openSource(request.Describe(0), nil, request.Source)
	require.NoError(t, err)
	differences, err := newEncoder(t).measureOwnResult(t.Context(), request.Describe(0), source, 0, nil)
	require.NoError(t, err)
	return findLargestDifference(differences)
}

func requireBitrate(t *testing.T, pattern string, bitrate int) {
	request := buildFlashRequest(t, pattern, bitrate)
	result, err := newEncoder(t).encodeOutput(t.Context(), request)
	require.NoError(t, err)
	info, err := mpegts.Probe(result)
	require.NoError(t, err)
	require.Less(t, 8*float64(info.VideoSize)/request.Info.Duration.Seconds(), 1.25*float64(bitrate))
}

func TestFlashesJustAboveTheQuantizerLimitAreShown(t *testing.T) {
	t.Parallel()
	requireFlashes(t, flashes, 134_000)
	requireFlashes(t, strings.Replace(flashes, "r=30", "r=60", 1), 268_000)
}

// Workers of version 0.3.0 lose these frames, so a verifier's own encode must lose them too.
func TestCheckOfLostFlashesIsInconclusive(t *testing.T) {
	t.Parallel()
	earlier := *newEncoder(t)
	earlier.pass = passReference
	sample := buildSample(t, &earlier, buildFlashRequest(t, flashes, 134_000))
	sample.Seed = 12
	require.ErrorContains(t, newEncoder(t).Verify(t.Context(), sample), "own result differs")
}

func TestFlashesOfADetailedPictureAreShown(t *testing.T) {
	for name, pattern := range map[string]string{
		"inverted":        "testsrc2=s=480x270:r=30,negate=enable='mod(n,2)'",
		"white":           "testsrc2=s=480x270:r=30,drawbox=c=white:t=fill:enable='mod(n,2)'",
		"inverted motion": "mandelbrot=s=480x270:r=30,negate=enable='mod(n,2)'",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for _, bitrate := range []int{100_000, 134_000} {
				requireFlashes(t, pattern, bitrate)
				requireBitrate(t, pattern, bitrate)
			}
		})
	}
}

func TestFlashesOfADetailedPictureAreShownAtAVeryLowBitrate(t *testing.T) {
	t.Parallel()
	const pattern = "mandelbrot=s=480x270:r=30,negate=enable='mod(n,2)'"
	requireFlashes(t, pattern, 50_000)
	requireBitrate(t, pattern, 50_000)
}

func TestFlashesOfASimilarSourceAreShownAtAVeryLowBitrate(t *testing.T) {
	for _, threadCount := range []string{"1", "3"} {
		t.Run(threadCount, func(t *testing.T) {
			t.Parallel()
			pattern := "mandelbrot=s=480x270:r=30,negate=enable='mod(n,2)' -threads " + threadCount
			requireFlashes(t, pattern, 50_000)
			requireBitrate(t, pattern, 50_000)
		})
	}
}

// No pass keeps this bitrate. The one without a quantizer limit is the largest, and 50 levels off.
func TestFlashesThatExceedTheBitrateInEveryPassAreShown(t *testing.T) {
	t.Parallel()
	require.Less(t, measureFlashes(t, "mandelbrot=s=480x270:r=30,negate=enable='mod(n,2)' -threads 1", 30_000), 5.0*maxDifference)
}

func TestNoiseKeepsTheBitrateOfAnOutputThatShowsFlashes(t *testing.T) {
	t.Parallel()
	for _, pattern := range []string{binaryNoise, "testsrc2=s=480x270:r=30[calm];" + binaryNoise + "[noise];[calm][noise]overlay=enable='between(n,30,45)'"} {
		requireBitrate(t, pattern, 134_000)
	}
}

func TestVerifyAccusesNoWorkerOfBlurredFrames(t *testing.T) {
	t.Parallel()
	source := runFFmpeg(t, nil, "-f lavfi -i testsrc2=s=480x270:r=30 -f lavfi -i mandelbrot=s=480x270:r=30,negate=enable='mod(n,2)' -filter_complex overlay=enable='gte(n,30)' -t 4 -c:v libx264 -preset superfast -pix_fmt yuv420p -f mpegts -")
	sample := buildSample(t, newEncoder(t), buildRequest(t, [][]byte{source}, 0, media.Output{Width: 480, Height: 270, FrameDivisor: 1, Bitrate: 100_000}))
	for _, sample.Seed = range []uint64{4, 28, 36, 48, 60, 88} {
		require.NotErrorIs(t, newEncoder(t).Verify(t.Context(), sample), encoder.ErrWrongPictures, "seed %d", sample.Seed)
	}
}
