package hls

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/channel/timeline"
)

func TestFileNameHasOneSpelling(t *testing.T) {
	for _, expectedWindow := range []timeline.WindowID{0, 17, 1<<63 - 1} {
		for expectedView := range timeline.ViewCount {
			window, view, isValid := ParseFileName(FormatFileName(expectedWindow, expectedView))
			require.Equal(t, []any{expectedWindow, expectedView, true}, []any{window, view, isValid})
		}
	}
	for _, name := range []string{"", "b0-index.m3u8", "b017-index.m3u8", "17-index.m3u8", "b+1-index.m3u8", "b-1-index.m3u8", "b1-other.m3u8", "b9223372036854775808-index.m3u8"} {
		_, _, isValid := ParseFileName(name)
		require.False(t, isValid, name)
	}
}
