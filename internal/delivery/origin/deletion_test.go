package origin

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/cluster"
	"github.com/pocket-arena/sparecast/internal/shard"
)

// deletingPlaylists deletes the channel during a blocking reload.
type deletingPlaylists struct{ *backend }

func (p deletingPlaylists) WaitForPlaylist(context.Context, shard.Query, int64) ([]byte, error) {
	p.isBanned = true
	return nil, shard.ErrOffline
}

func TestBlockingReloadOfADeletedChannelIsGone(t *testing.T) {
	b, response := &backend{view: cluster.View{HasQuorum: true}}, httptest.NewRecorder()
	newHandler(t, b, deletingPlaylists{b}).ServeHTTP(response, httptest.NewRequest(http.MethodGet, "/hls/live/source/index.m3u8?_HLS_msn=1", nil))
	require.Equal(t, http.StatusGone, response.Code)
}
