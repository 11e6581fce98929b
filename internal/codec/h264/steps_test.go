package h264

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/media"
)

// buildReorderedFrames returns the timestamps that x264 gives I P B B P B B ..., where droppedCount frames are missing before gapRank.
func buildReorderedFrames(gapRank, droppedCount int) (frames []media.Sample) {
	getPTS := func(rank int) int64 {
		if rank >= gapRank {
			rank += droppedCount
		}
		return int64(rank) * 3000
	}
	for index := range 61 {
		rank := max(0, index-1)
		if index%3 == 1 {
			rank = index + 2
		}
		frames = append(frames, media.Sample{PTS: getPTS(rank), DTS: getPTS(index - 1)})
	}
	return frames
}

func TestLimitDTSSteps(t *testing.T) {
	for gapRank := 1; gapRank < 60; gapRank++ {
		for _, droppedCount := range []int{0, 1, 3, 30} {
			original := buildReorderedFrames(gapRank, droppedCount)
			frames := slices.Clone(original)
			LimitDTSSteps(frames)
			if droppedCount == 0 {
				require.Equal(t, original, frames)
			}
			require.Equal(t, original[0], frames[0])
			require.Equal(t, original[60], frames[60])
			for index, rank := range RankByPTS(frames)[:58] { // Frame 58 is presented last, for an unknown time.
				durationTicks, next := int64(3000), frames[index+1]
				if rank == gapRank-1 {
					durationTicks *= int64(1 + droppedCount)
				}
				require.Equal(t, original[index+1].PTS, next.PTS)
				require.LessOrEqual(t, next.DTS, original[index+1].DTS)
				require.Greater(t, next.DTS, frames[index].DTS)
				require.Less(t, next.DTS-frames[index].DTS, 2*durationTicks, "gapRank %d, droppedCount %d, index %d", gapRank, droppedCount, index)
			}
		}
	}
}
