package origin

import (
	"net/http"
	"regexp"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/tools/knownbug"
)

// A CDN asks no origin for a hit. See journal/private-playback.md.
func TestSharedCacheRevalidatesASegmentWithin5Seconds(t *testing.T) {
	knownbug.ExpectFailure(t, "a CDN serves the segment for 300 s after a ban", func(t *testing.T) {
		_, get := startOrigin(t)
		response := get(formatSegmentPath("live", 1))
		require.Equal(t, http.StatusOK, response.Code)
		match := regexp.MustCompile(`^public, .*max-?age=(\d+)`).FindStringSubmatch(response.Header().Get("Cache-Control"))
		require.NotNil(t, match)
		maxAge, err := strconv.Atoi(match[1])
		require.NoError(t, err)
		require.LessOrEqual(t, maxAge, 5, "a CDN serves the segment for %d s after a ban", maxAge)
	})
}
