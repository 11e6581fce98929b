package edge

import (
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
	"github.com/pocket-arena/sparecast/internal/tools/knownbug"
)

// An origin may hold a segment's response for 4 s. See journal/bugs/nginx-paced-segment.md.
func TestEdgeWaitsForAPacedSegment(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "the edge answered 50[24]", func(t *testing.T) {
		const pacingDelay, segmentPath = 3900 * time.Millisecond, "/hls/arena/segments/paced.ts"
		address := startEdgeProcess(t, func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path != segmentPath || monotonic.Sleep(r.Context(), pacingDelay) {
				_, _ = io.WriteString(w, "segment")
			}
		})
		response, err := (&http.Client{Timeout: time.Minute}).Get("http://" + address + segmentPath)
		require.NoError(t, err)
		defer response.Body.Close()
		require.Equal(t, http.StatusOK, response.StatusCode, "the edge answered %d", response.StatusCode)
	})
}
