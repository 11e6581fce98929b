package segmenter_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/protocols/mpegts"
	"github.com/pocket-arena/sparecast/internal/protocols/mpegts/mpegtstest"
)

// See journal/bugs/concealed-keyframe-joins-gops.md.
func TestPartsNeedNoDependentSegmentAfterADamagedIDRPicture(t *testing.T) {
	const frameRate, frameCount = 10, 120
	for _, gopLength := range []int{1, 5, 10, 15, 20} {
		t.Run(fmt.Sprint("GOP of ", gopLength, " frames"), func(t *testing.T) {
			t.Parallel()
			input := mpegtstest.RunFFmpeg(t, nil, fmt.Sprint("-f lavfi -i testsrc2=s=160x96:r=", frameRate, " -frames:v ", frameCount,
				" -c:v libx264 -threads 1 -preset veryfast -crf 5 -sc_threshold 0 -g ", gopLength, " -f mpegts -"))
			packets := slices.Collect(slices.Chunk(input, mpegts.PacketSize))
			var keyframeIndexes []int
			for index, packet := range packets {
				if bytes.Contains(packet, []byte("\x00\x00\x01\x67")) {
					keyframeIndexes = append(keyframeIndexes, index)
				}
			}
			cutSegments := func(packets [][]byte) (frameCounts []int, data []byte) {
				checked := newCheckedSegmenter(t)
				demuxer := mpegts.NewLiveDemuxer(checked)
				_, err := demuxer.Write(slices.Concat(packets...))
				require.NoError(t, err)
				require.NoError(t, demuxer.Flush())
				require.NoError(t, checked.Flush())
				for _, segment := range checked.segments {
					require.False(t, segment.Info.Dependent)
					frameCounts, data = append(frameCounts, segment.Info.FrameCount), append(data, segment.Data...)
				}
				return frameCounts, data
			}
			expected, _ := cutSegments(packets)
			start := keyframeIndexes[(expected[0]+expected[1])/gopLength] + 4 // In the keyframe that starts the third segment.
			actual, data := cutSegments(slices.Delete(packets, start, start+7))
			if gopLength > 1 { // Successive IDR pictures must differ in idr_pic_id, so none is repeated.
				require.Equal(t, expected, actual)
			}
			require.Len(t, mpegtstest.DecodePictures(t, data, "-err_detect explode -i -"), frameCount)
		})
	}
}
