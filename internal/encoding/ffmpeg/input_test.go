package ffmpeg

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/protocols/mpegts/mpegtstest"
)

func TestSlicesNeedOnlyTheirGOPs(t *testing.T) {
	t.Parallel()
	stream := runFFmpeg(t, nil, "-f lavfi -i color=s=128x72:r=30 -f lavfi -i sine -c:a aac -t 4 -vf "+numberedFrames+
		" -c:v libx264 -g 15 -sc_threshold 0 -output_ts_offset 95439 -f mpegts -") // The timestamps wrap.
	segments := cutStream(t, stream, 60)
	source, pairFrames := insertCaptions(t, segments[1], func(int) []int { return []int{1} })
	request := buildRequest(t, [][]byte{source}, 0,
		media.Output{Width: 32, Height: 18, FrameDivisor: 40, Bitrate: 200_000}, media.Output{Width: 64, Height: 36, FrameDivisor: 2, Bitrate: 200_000})

	var inputs [][]byte
	for part := 0; part < media.SliceUnitCount; part += 2 {
		inputs = append(inputs, SelectInput(request.Info, source, media.Slice{Start: part, End: part + 2}))
		require.Equal(t, inputs[part/2], SelectInput(request.Info, source, media.Slice{Start: part + 1, End: part + 2}))
	}
	require.Equal(t, source, slices.Concat(inputs...))

	for _, boundaries := range [][]int{{2, 4, 6}, {1, 3, 7}} {
		results := encodeInSlices(t, request, boundaries...)
		for index, result := range results {
			requireSameTransport(t, request.Describe(index), source, result)
			mpegtstest.RequireContinuousCounters(t, segments[0], result)
			var expected []int
			for number := 0; number < 60; number += request.Outputs[index].FrameDivisor {
				expected = append(expected, (60+number)%25)
			}
			require.Equal(t, expected, decodeFrameNumbers(t, result))
		}
		require.Len(t, decodeCaptions(t, results[1], "-f data"), 3*len(pairFrames))
	}
}

func TestSlicesOfAnotherMuxersSegmentGetAllOfIt(t *testing.T) {
	t.Parallel()
	source := runFFmpeg(t, nil, "-f lavfi -i color=s=128x72:r=30 -f lavfi -i sine -c:a aac -t 2 -c:v libx264 -g 30 -f mpegts -")
	request := buildRequest(t, [][]byte{source}, 0, media.Output{Width: 64, Height: 36, FrameDivisor: 1, Bitrate: 200_000})
	require.Equal(t, source, SelectInput(request.Info, source, media.Slice{Start: 4, End: 8}))
	requireSameTransport(t, request.Describe(0), source, encodeInSlices(t, request, 4)[0])
}
