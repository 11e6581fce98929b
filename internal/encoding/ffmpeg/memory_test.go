package ffmpeg

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/tools/knownbug"
)

func TestLargeSourceFitsTheMemoryOfOneSlot(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "3840x2160 needs more than 256 MiB", func(t *testing.T) {
		e, _ := replaceProgram(t, Options{KeepsPriority: true}, `ulimit -d 262144; exec ffmpeg "$@"`)
		for _, size := range []string{"1920x1080", "3840x2160"} {
			stream := runFFmpeg(t, nil, "-f lavfi -i testsrc2=r=5:s="+size+" -frames:v 20 -c:v libx264 -preset ultrafast -refs 12 -pix_fmt yuv420p -f mpegts -")
			_, err := e.Encode(t.Context(), buildRequest(t, [][]byte{stream}, 0, media.Output{Width: 1280, Height: 720, FrameDivisor: 1, Bitrate: 3_000_000}))
			require.NoError(t, err, "%s needs more than 256 MiB", size)
		}
	})
}
