package ffmpeg

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/tools/knownbug"
)

func TestFlashesJustAboveTheQuantizerLimitAreShown(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "a frame of the flashes is lost", func(t *testing.T) {
		stream := runFFmpeg(t, nil, "-f lavfi -i "+flashes+" -t 4 -c:v libx264 -preset superfast -pix_fmt yuv420p -sc_threshold 0 -g 60 -f mpegts -")
		request := buildRequest(t, [][]byte{stream}, 0, media.Output{Width: 480, Height: 270, FrameDivisor: 1, Bitrate: 134_000})
		source, err := openSource(request.Describe(0), nil, request.Source)
		require.NoError(t, err)
		differences, err := newEncoder(t).measureOwnResult(t.Context(), request.Describe(0), source, 0, nil)
		require.NoError(t, err)
		require.Less(t, findLargestDifference(differences), 3.0*maxDifference, "a frame of the flashes is lost")
	})
}
