package segmenter_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/codec/h264"
	"github.com/pocket-arena/sparecast/internal/media"
)

// requirePlayableSteps checks the DTS steps that hls.js and Media Source Extensions depend on, also in a rendition of half the rate.
func requirePlayableSteps(t *testing.T, checked *checkedSegmenter) {
	for index, stream := range checked.streams[:len(checked.streams)-1] {
		next := checked.streams[index+1].Video
		for _, divisor := range []int{1, 2} {
			lastIndex := (len(stream.Video) - 1) / divisor * divisor
			require.Positive(t, lastIndex, "segment %d has no step", index)
			lastDTS := stream.Video[lastIndex].DTS
			require.InDelta(t, lastDTS-stream.Video[lastIndex-divisor].DTS, next[0].DTS-lastDTS, float64(divisor*second/4), "step after segment %d, divisor %d", index, divisor)
		}
		frames := append(slices.Clone(stream.Video), media.Sample{DTS: next[0].DTS, PTS: slices.MinFunc(next, media.ComparePTS).PTS})
		limited := slices.Clone(frames)
		require.True(t, h264.LimitDTSSteps(limited), "segment %d has a step of over twice its frame's duration", index)
	}
}

// See journal/bugs/short-stills-in-b-frames.md.
func TestOneShortStillScreenLeavesPlayableSteps(t *testing.T) {
	t.Parallel()
	for _, stillTicks := range []int64{second / 2, second, 12 * second / 10, 2 * second, 24 * second / 10, 3 * second, 38 * second / 10} {
		for stillIndex := int64(3*61 - 8); stillIndex < 4*61; stillIndex++ {
			for _, hasBFrames := range []bool{true, false} {
				t.Run(fmt.Sprint(stillTicks, stillIndex, hasBFrames), func(t *testing.T) {
					frames := slices.DeleteFunc(newReorderedModel(stillIndex, stillTicks), func(frame modelFrame) bool { return frame.captureTime >= 6*61*frameTicks+stillTicks-frameTicks })
					for index, frame := range frames {
						if !hasBFrames {
							frames[index].decodeLead, frames[index].sendTime = 0, frame.captureTime
						}
					}
					checked, _ := sendInRealTime(t, frames)
					requireIntactFrames(t, checked, frames)
					requirePlayableSteps(t, checked)
					requirePicturesNearTheirSegment(t, checked)
				})
			}
		}
	}
}
