package ffmpeg

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/encoding/encoder"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/tools/knownbug"
)

func buildFlashRequest(t *testing.T, pattern string, bitrate int) encoder.Request {
	stream := runFFmpeg(t, nil, "-f lavfi -i "+pattern+" -frames:v 120 -c:v libx264 -preset superfast -pix_fmt yuv420p -sc_threshold 0 -g 60 -f mpegts -")
	return buildRequest(t, [][]byte{stream}, 0, media.Output{Width: 480, Height: 270, FrameDivisor: 1, Bitrate: bitrate})
}

func requireFlashes(t *testing.T, pattern string, bitrate int) {
	request := buildFlashRequest(t, pattern, bitrate)
	source, err := openSource(request.Describe(0), nil, request.Source)
	require.NoError(t, err)
	differences, err := newEncoder(t).measureOwnResult(t.Context(), request.Describe(0), source, 0, nil)
	require.NoError(t, err)
	require.Less(t, findLargestDifference(differences), 3.0*maxDifference, "a frame of the flashes is lost")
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
	earlier.isReference = true
	sample := buildSample(t, &earlier, buildFlashRequest(t, flashes, 134_000))
	sample.Seed = 12
	require.ErrorContains(t, newEncoder(t).Verify(t.Context(), sample), "own result differs")
}

func TestFlashesOfADetailedPictureAreShown(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "a frame of the flashes is lost", func(t *testing.T) {
		requireFlashes(t, "testsrc2=s=480x270:r=30,negate=enable='mod(n,2)'", 134_000)
	})
}
