package mp4

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/codec/h264"
	"github.com/pocket-arena/sparecast/internal/protocols/mpegts"
	"github.com/pocket-arena/sparecast/internal/protocols/mpegts/mpegtstest"
)

func TestWriteGivesTheFileOfJoin(t *testing.T) {
	var sources [][]byte
	for _, settings := range []string{"keyint=15:open-gop=1:slices=2", "keyint=10:intra-refresh=1:bframes=0:repeat-headers=1"} {
		sources = append(sources, mpegtstest.RunFFmpeg(t, nil,
			"-f lavfi -i testsrc2=r=30:s=320x180:d=1 -f lavfi -i sine=d=1 -c:v libx264 -preset veryfast -x264-params "+settings+" -c:a aac -f mpegts -"))
	}
	for _, skippedCount := range []int{0, 10} { // The second file starts at a recovery point.
		readSegment := func(index int) (Segment, error) {
			stream, err := mpegts.Demux(sources[1-index])
			if index == 0 {
				stream.Video = stream.Video[skippedCount:]
				require.True(t, h264.HasParameterSet(stream.Video[0]))
			}
			return Segment{stream, true}, err
		}
		segments := make([]Segment, len(sources))
		for index := range segments {
			var err error
			segments[index], err = readSegment(index)
			require.NoError(t, err)
		}
		expected, err := Join(segments)
		require.NoError(t, err)
		var file bytes.Buffer
		require.NoError(t, Write(&file, len(sources), readSegment))
		require.True(t, bytes.Equal(expected, file.Bytes()), "the files differ if %d frames are skipped", skippedCount)
	}
}
