package ffmpeg

import (
	"bytes"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/encoding/encoder"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/tools/knownbug"
)

// checkLimitedEncode compares the results with those without a limit, because FFmpeg skips a frame that it cannot allocate.
func checkLimitedEncode(t *testing.T, limited *Encoder, request encoder.Request) error {
	results, err := limited.Encode(t.Context(), request)
	if err != nil {
		return err
	}
	unlimited := *limited
	unlimited.options.Program = DefaultProgram
	expected, err := unlimited.Encode(t.Context(), request)
	require.NoError(t, err)
	if !slices.EqualFunc(expected, results, bytes.Equal) {
		return errors.New("results differ from those without a memory limit")
	}
	return nil
}

func TestLookaheadLeavesMemoryToTheDecoder(t *testing.T) {
	t.Parallel()
	for name, sourceArguments := range map[string]string{
		"1080p":                    "testsrc2=r=60:s=1920x1080 -refs 3 -bf 1",
		"1080p with B-frame runs":  "testsrc2=r=60:s=1920x1080 -refs 3 -bf 7",
		"1080p with 16 references": "testsrc2=r=60:s=1920x1080 -refs 16 -bf 1",
		"4K":                       "testsrc2=r=60:s=3840x2160 -refs 3 -bf 1",
	} {
		t.Run(name, func(t *testing.T) {
			stream := runFFmpeg(t, nil, "-f lavfi -i "+sourceArguments+" -frames:v 44 -c:v libx264 -preset ultrafast -pix_fmt yuv420p -f mpegts -")
			request := buildRequest(t, [][]byte{stream}, 0)
			request.Outputs = media.NewDefaultLadder().Fit(request.Info.Format)
			// The limit is 256 MiB, and 24 MiB of address space that FFmpeg never touches.
			e, _ := replaceProgram(t, Options{KeepsPriority: true, Timeout: 5 * time.Minute}, `ulimit -d 286720; exec ffmpeg "$@"`)
			require.NoError(t, checkLimitedEncode(t, e, request))
		})
	}
}

func TestLargeSourceFitsTheMemoryOfOneSlot(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "3840x2160 needs more than 256 MiB", func(t *testing.T) {
		e, _ := replaceProgram(t, Options{KeepsPriority: true}, `ulimit -d 262144; exec ffmpeg "$@"`)
		for _, size := range []string{"1920x1080", "3840x2160"} {
			stream := runFFmpeg(t, nil, "-f lavfi -i testsrc2=r=5:s="+size+" -frames:v 20 -c:v libx264 -preset ultrafast -refs 12 -pix_fmt yuv420p -f mpegts -")
			request := buildRequest(t, [][]byte{stream}, 0, media.Output{Width: 1280, Height: 720, FrameDivisor: 1, Bitrate: 3_000_000})
			require.NoError(t, checkLimitedEncode(t, e, request), "%s needs more than 256 MiB", size)
		}
	})
}
