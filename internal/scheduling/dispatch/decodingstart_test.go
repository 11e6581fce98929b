package dispatch

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/media"
)

func TestKeyframeAfterTheSavedPartsStartsDecodingAtTheNextPart(t *testing.T) {
	parts := make([]sourcePart, 2)
	parts[0].Frames.End, parts[1].Frames.End = 15, 30
	info := &media.SegmentInfo{Keyframes: media.Keyframes{0, 30}}
	for firstIndex, expected := range []int{0, 0, 2} {
		require.Equal(t, expected, findDecodingStart(info, parts, firstIndex))
	}
}
