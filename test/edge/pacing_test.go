package edge

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
)

// An origin may hold a segment's response for 4 s.
func TestEdgeWaitsForAPacedSegment(t *testing.T) {
	t.Parallel()
	const pacingDelay, segmentPath = 3900 * time.Millisecond, "/hls/arena/segments/paced.ts"
	address := startEdgeProcess(t, func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != segmentPath || monotonic.Sleep(r.Context(), pacingDelay) {
			_, _ = io.WriteString(w, "segment")
		}
	})
	response, err := (&http.Client{Timeout: time.Minute}).Get("http://" + address + segmentPath)
	require.NoError(t, err)
	defer response.Body.Close()
	require.Equal(t, http.StatusOK, response.StatusCode)
}

// Each kind of request gets 425 as often as it can in the longest wait of its kind.
func TestEdgeRepeatsAPlaylistRequestThatReachesItsWaitLimit(t *testing.T) {
	t.Parallel()
	var requestCounts sync.Map
	address := startEdgeProcess(t, func(w http.ResponseWriter, r *http.Request) {
		count, _ := requestCounts.LoadOrStore(r.RequestURI, new(atomic.Int64))
		isBlocking, attempt := r.URL.RawQuery != "", count.(*atomic.Int64).Add(1)
		switch {
		case r.Header.Get("Sparecast-Wait-Limit") != "" && (strings.Contains(r.URL.Path, "never") || isBlocking && attempt < 7):
			w.WriteHeader(http.StatusTooEarly)
		case isBlocking:
			w.WriteHeader(http.StatusNotModified)
		}
	})
	require.Equal(t, http.StatusOK, getStatus(t, address, "/hls/late/source/index.m3u8?_HLS_msn=1", "gzip"))
	require.Equal(t, http.StatusServiceUnavailable, getStatus(t, address, "/hls/never/source/index.m3u8?_HLS_msn=1", "gzip"))
	for index, acceptEncoding := range []string{"gzip", chromiumAcceptEncoding} {
		path := fmt.Sprintf("/hls/never-%d/master.m3u8", index)
		require.Equal(t, http.StatusOK, getStatus(t, address, path, acceptEncoding))
		count, _ := requestCounts.Load(path)
		require.GreaterOrEqual(t, count.(*atomic.Int64).Load(), int64(10))
	}
}
