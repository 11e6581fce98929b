package origin

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/cluster"
	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
	"github.com/pocket-arena/sparecast/internal/shard"
)

// slowPlaylists lists every entry after 3 s.
type slowPlaylists struct{ *backend }

func (slowPlaylists) WaitForPlaylist(ctx context.Context, _ shard.Query, _ int64) ([]byte, error) {
	monotonic.Sleep(ctx, 3*time.Second)
	return []byte("playlist"), ctx.Err()
}

func TestWaitEndsAtTheLimitOfTheRequest(t *testing.T) {
	for limit, expected := range map[string]struct {
		status   int
		duration time.Duration
	}{
		"1700": {http.StatusTooEarly, 1700 * time.Millisecond}, "4000": {http.StatusOK, 3 * time.Second},
		"": {http.StatusOK, 3 * time.Second}, "-1": {http.StatusOK, 3 * time.Second},
	} {
		synctest.Test(t, func(t *testing.T) {
			b := &backend{view: cluster.View{HasQuorum: true}}
			request, response := httptest.NewRequest(http.MethodGet, "/hls/live/source/index.m3u8?_HLS_msn=1", nil), httptest.NewRecorder()
			request.Header.Set(waitLimitHeader, limit)
			start := time.Now()
			newHandler(t, b, slowPlaylists{b}).ServeHTTP(response, request)
			require.Equal(t, expected.status, response.Code, limit)
			require.Equal(t, expected.duration, time.Since(start), limit)
		})
	}
}

func TestLowerLimitOfTwoProxiesSelectsTheStatus(t *testing.T) {
	for waitLimit, expected := range map[string]struct {
		status   int
		duration time.Duration
	}{
		"": {http.StatusServiceUnavailable, 900 * time.Millisecond}, "1700": {http.StatusServiceUnavailable, 900 * time.Millisecond},
		"800": {http.StatusTooEarly, 800 * time.Millisecond},
	} {
		synctest.Test(t, func(t *testing.T) {
			b := &backend{view: cluster.View{HasQuorum: true}}
			request, response := httptest.NewRequest(http.MethodGet, "/hls/live/source/index.m3u8?_HLS_msn=1", nil), httptest.NewRecorder()
			request.Header.Set(waitLimitHeader, waitLimit)
			request.Header.Set(retryLimitHeader, "900")
			start := time.Now()
			newHandler(t, b, slowPlaylists{b}).ServeHTTP(response, request)
			require.Equal(t, expected.status, response.Code, waitLimit)
			require.Equal(t, expected.duration, time.Since(start), waitLimit)
			require.Empty(t, response.Body.String())
		})
	}
}
