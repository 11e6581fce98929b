package edge

import (
	"fmt"
	"io"
	"net"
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

func TestEdgeRepeatsAReloadOfPartsWithShortLimitsFirst(t *testing.T) {
	t.Parallel()
	limits := make(chan string, 16)
	getText := startEdge(t, func(w http.ResponseWriter, r *http.Request) {
		limits <- r.Header.Get("Sparecast-Wait-Limit")
		switch {
		case len(limits) <= 3:
			w.WriteHeader(http.StatusTooEarly)
		case r.URL.RawQuery != "":
			assert.Equal(t, "_HLS_msn=3&_HLS_part=1", r.URL.RawQuery)
			w.WriteHeader(http.StatusNotModified)
		default:
			_, _ = io.WriteString(w, "playlist")
		}
	})
	require.Equal(t, "playlist", getText(playlistPath+"?_HLS_msn=3&_HLS_part=1"))
	require.Len(t, limits, 5)
	for _, expected := range []string{"800", "800", "1700", "1700", "800"} {
		require.Equal(t, expected, <-limits)
	}
}

// The server that gets the first request never answers it or any other, but passes its health checks.
func TestBalancerKeepsAViewerOfPartsAwayFromAServerThatTimedOut(t *testing.T) {
	t.Parallel()
	var pausedAddress atomic.Value
	var timeoutCount atomic.Int64
	addresses := startBalancer(t, func(w http.ResponseWriter, r *http.Request) {
		address := r.Context().Value(http.LocalAddrContextKey).(net.Addr).String()
		if pausedAddress.CompareAndSwap(nil, address); pausedAddress.Load() == address {
			timeoutCount.Add(1)
			<-r.Context().Done()
			return
		}
		_, _ = io.WriteString(w, "content")
	})
	for range 6 {
		require.Equal(t, "content", newTextGetter(addresses[1])(playlistPath+"?_HLS_msn=3&_HLS_part=1"))
		require.Equal(t, "content", newTextGetter(addresses[1])(partPath))
	}
	require.Contains(t, []int64{1, 2}, timeoutCount.Load(), "a busy machine can cause a second timeout, and balancing each request four")
}

// All viewers of a late part are retried together. With a connection per retry, the TLS handshakes made health checks fail.
func TestBalancerRetriesALatePartOnExistingConnections(t *testing.T) {
	t.Parallel()
	const viewerCount, attemptCount = 10, 7
	var mutex sync.Mutex
	attemptCounts, connections := map[string]int{}, map[string]bool{}
	addresses := startBalancer(t, func(w http.ResponseWriter, r *http.Request) {
		mutex.Lock()
		attemptCounts[r.RequestURI]++
		isLast := attemptCounts[r.RequestURI] == attemptCount
		connections[r.RemoteAddr] = true
		mutex.Unlock()
		switch {
		case isLast:
			_, _ = io.WriteString(w, "part")
		case r.Header.Get("Sparecast-Retry-Limit") == "900":
			w.WriteHeader(http.StatusServiceUnavailable)
		default:
			<-r.Context().Done()
		}
	})
	for index := range viewerCount {
		require.Equal(t, "part", newTextGetter(addresses[index%2])(fmt.Sprint(partPath, "?viewer=", index)))
	}
	mutex.Lock()
	defer mutex.Unlock()
	require.Less(t, len(connections), viewerCount*attemptCount/2)
}
