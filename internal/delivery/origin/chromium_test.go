package origin

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
)

// The test backend's playlists name their ladder index and their view.
func TestChromiumGetsTheStartViewAndThenTheAlignedView(t *testing.T) {
	_, get := startOrigin(t)
	for path, expected := range map[string]string{
		"master.m3u8": "#EXTINF -2 2", "source/filled.m3u8": "#EXTINF -1 3", "master-gaps.m3u8": "#EXTINF -2 0", "source/index.m3u8": "#EXTINF -1 0",
	} {
		response := get("live/"+path, "Accept-Encoding", chromiumAcceptEncoding)
		require.Equal(t, expected, response.Body.String(), path)
		require.Equal(t, "Accept-Encoding", response.Header().Get("Vary"), path)
	}

	first := get("live/source/filled.m3u8", "Accept-Encoding", chromiumAcceptEncoding)
	require.Equal(t, "private, no-cache", first.Header().Get("Cache-Control"))
	reload := get("live/source/filled.m3u8", "Accept-Encoding", chromiumAcceptEncoding, "If-None-Match", first.Header().Get("ETag"))
	require.Equal(t, http.StatusTemporaryRedirect, reload.Code)
	require.Equal(t, "aligned.m3u8", reload.Header().Get("Location"))
}
