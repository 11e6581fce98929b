package edge

import (
	"io"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const partPath = "/hls/arena/source/b7-3.2.ts"

func TestEdgeWaitsForAHintedPartAndFetchesItOnce(t *testing.T) {
	t.Parallel()
	const waitCount = 3
	var requestCount atomic.Int64
	getText := startEdge(t, func(w http.ResponseWriter, r *http.Request) {
		assert.NotEmpty(t, r.Header.Get("Sparecast-Wait-Limit"))
		if requestCount.Add(1) <= waitCount {
			w.Header().Set("Cache-Control", "no-store")
			w.WriteHeader(http.StatusTooEarly)
			return
		}
		w.Header().Set("Cache-Control", "public, max-age=300, immutable")
		_, _ = io.WriteString(w, "part")
	})
	require.Equal(t, "part", getText(partPath))
	savedCount := requestCount.Load()
	require.Equal(t, "part", getText(partPath))
	require.Equal(t, savedCount, requestCount.Load())
}

func TestEdgeForwardsThePartOfABlockingReload(t *testing.T) {
	t.Parallel()
	var queries sync.Map
	getText := startEdge(t, func(w http.ResponseWriter, r *http.Request) {
		queries.Store(r.URL.RawQuery, true)
		_, _ = io.WriteString(w, "playlist")
	})
	for query, expected := range map[string]string{
		"_HLS_msn=3&_HLS_part=1": "_HLS_msn=3&_HLS_part=1", "_HLS_part=2&_HLS_msn=3&other=1": "_HLS_msn=3&_HLS_part=2", "_HLS_msn=3&_HLS_part=x": "_HLS_msn=invalid",
	} {
		getText(playlistPath + "?" + query)
		_, isForwarded := queries.Load(expected)
		require.True(t, isForwarded, query)
	}
}
