package ffmpeg

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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
