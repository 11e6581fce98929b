package encoder

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/pocket-arena/sparecast/internal/media"
)

func describeSegment(frameCount, keyframeInterval int) media.SegmentInfo {
	keyframes := media.SelectKeyframes(frameCount, func(index int) bool { return index%keyframeInterval == 0 })
	return media.SegmentInfo{FrameCount: frameCount, Keyframes: keyframes}
}

func TestSlicesCoverEveryOutputFrameOnce(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		info := describeSegment(rapid.IntRange(1, 1200).Draw(t, "frameCount"), rapid.IntRange(1, 300).Draw(t, "keyframeInterval"))
		count, divisor := rapid.IntRange(1, media.MaxSliceCount).Draw(t, "count"), rapid.IntRange(1, 8).Draw(t, "divisor")
		end := 0
		for index := range count {
			frames := FindSliceFrames(info, media.Slice{Index: index, Count: count}).Divide(divisor)
			require.Equal(t, end, frames.Start)
			require.GreaterOrEqual(t, frames.Count(), 0)
			end = frames.End
		}
		require.Equal(t, (info.FrameCount+divisor-1)/divisor, end)
	})
}

func TestSliceDecodesFromPreviousKeyframe(t *testing.T) {
	for keyframeInterval, expectedCounts := range map[int][]float64{
		60:  {60, 60, 60, 60},
		120: {60, 120, 60, 120},
		240: {60, 120, 180, 240},
		130: {60, 130, 50, 110}, // The third slice moves to the keyframe.
	} {
		for index, expected := range expectedCounts {
			share := ComputeDecodeShare(describeSegment(240, keyframeInterval), media.Slice{Index: index, Count: 4})
			require.InDelta(t, expected/240, share, 1e-9, "keyframe interval %d, slice %d", keyframeInterval, index)
		}
	}
}
