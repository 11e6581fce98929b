package media

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func describeSegment(frameCount, keyframeInterval int) *SegmentInfo {
	keyframes := SelectKeyframes(frameCount, func(index int) bool { return index%keyframeInterval == 0 })
	return &SegmentInfo{FrameCount: frameCount, Duration: time.Duration(frameCount) * time.Second / 60, Keyframes: keyframes}
}

func TestPartsCoverEveryOutputFrameOnce(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		info := describeSegment(rapid.IntRange(1, 1200).Draw(t, "frameCount"), rapid.IntRange(1, 300).Draw(t, "keyframeInterval"))
		output, end := Output{FrameDivisor: rapid.IntRange(1, 8).Draw(t, "divisor")}, 0
		for part := range SliceUnitCount {
			frames := output.SelectFrames(info.FindFrames(Slice{Start: part, End: part + 1}))
			require.Equal(t, end, frames.Start)
			require.GreaterOrEqual(t, frames.Count(), 0)
			end = frames.End
		}
		require.Equal(t, (info.FrameCount+output.FrameDivisor-1)/output.FrameDivisor, end)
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
			share := describeSegment(240, keyframeInterval).ComputeDecodeShare(Slice{Start: 2 * index, End: 2*index + 2})
			require.InDelta(t, expected/240, share, 1e-9, "keyframe interval %d, slice %d", keyframeInterval, index)
		}
	}
}

func TestShortSegmentsHaveFewerBoundaries(t *testing.T) {
	for frameCount, expected := range map[int][]int{240: {0, 1, 2, 3, 4, 5, 6, 7, 8}, 120: {0, 2, 4, 6, 8}, 60: {0, 4, 8}, 20: {0, 8}} {
		var boundaries []int
		for part := range SliceUnitCount + 1 {
			if describeSegment(frameCount, 120).IsBoundaryUsable(part) {
				boundaries = append(boundaries, part)
			}
		}
		require.Equal(t, expected, boundaries)
	}
}
