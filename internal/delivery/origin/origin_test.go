package origin

import (
	"context"
	"crypto/ecdsa"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/channel/timeline"
	"github.com/pocket-arena/sparecast/internal/cluster"
	"github.com/pocket-arena/sparecast/internal/ingest/admission"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/platform/buffer"
	"github.com/pocket-arena/sparecast/internal/shard"
	"github.com/pocket-arena/sparecast/internal/storage/object"
	"github.com/pocket-arena/sparecast/internal/storage/replica"
)

// backend answers each playlist request with a description of what was asked.
type backend struct {
	view           cluster.View
	isBanned       bool
	banEndRevision int64
}

func (b *backend) GetView() (*cluster.View, <-chan struct{}) { return &b.view, nil }

func (b *backend) FindChannel(_ context.Context, name string) (channel.Channel, error) {
	id := map[string]channel.ID{"live": 1, "offline": 2}[name]
	switch {
	case b.isBanned:
		return channel.Channel{}, channel.ErrGone
	case id == 0:
		return channel.Channel{}, channel.ErrNotFound
	}
	return channel.Channel{ID: id, Name: name, BanEndRevision: b.banEndRevision}, nil
}

func (b *backend) GetTime() time.Time { return time.Now() }

func (b *backend) FindSigningKey(context.Context, string) (*ecdsa.PublicKey, error) { return nil, nil }

func (b *backend) IsLive(id channel.ID) bool { return id != 2 }

func (b *backend) ReadPlaylist(_ context.Context, query shard.Query) ([]byte, error) {
	switch {
	case query.Channel == 2:
		return nil, shard.ErrOffline
	case query.Window == 16:
		return nil, shard.ErrWindowExpired
	case query.Name != "":
		return nil, shard.ErrUnknownRendition
	case query.Rendition == 3:
		return nil, nil
	}
	return fmt.Appendf(nil, "#EXTINF %d %d", query.Rendition, query.View), nil
}

func (b *backend) FindPart(context.Context, shard.PartQuery) (timeline.Piece, error) {
	return timeline.Piece{}, timeline.ErrPartNotFound
}

func (b *backend) WaitForPlaylist(_ context.Context, _ shard.Query, minSequence int64) ([]byte, error) {
	b.isBanned = minSequence == 99
	return fmt.Append(nil, "waited for ", minSequence), nil
}

func (b *backend) Read(_ context.Context, ref object.Ref) (*buffer.Buffer, error) {
	if ref.Nonce != 1 {
		return nil, replica.ErrNotFound
	}
	return buffer.Wrap([]byte("0123456789")), nil
}

func newHandler(t *testing.T, b *backend, playlists Playlists) http.Handler {
	o, err := New(Options{
		Ladder: media.NewDefaultLadder(), MaxConnections: 1, MaxRequests: 1, MaxSegmentBytes: 1, MaxHeapBytes: 1 << 30,
		Registry: b, Playlists: playlists, Objects: b, Pacer: admission.NewPacer(1), Membership: b,
	})
	require.NoError(t, err)
	mux := http.NewServeMux()
	o.RegisterRoutes(mux)
	return mux
}

func startOrigin(t *testing.T) (*backend, func(path string, header ...string) *httptest.ResponseRecorder) {
	b := &backend{view: cluster.View{HasQuorum: true}}
	mux := newHandler(t, b, b)
	return b, func(path string, header ...string) *httptest.ResponseRecorder {
		request, response := httptest.NewRequest(http.MethodGet, "/hls/"+path, nil), httptest.NewRecorder()
		for pair := range slices.Chunk(header, 2) {
			request.Header.Set(pair[0], pair[1])
		}
		mux.ServeHTTP(response, request)
		require.Equal(t, "*", response.Header().Get("Access-Control-Allow-Origin"))
		return response
	}
}

func formatSegmentPath(name string, nonce uint64) string {
	ref := object.Ref{Key: object.Key{Channel: 1, Nonce: nonce}, Size: 10, Checksum: 0xabc}
	return name + "/segments/" + string(ref.AppendToken(nil)) + ".ts"
}

func TestResponses(t *testing.T) {
	for _, test := range []struct{ path, status, cacheControl, body string }{
		{"live/master.m3u8", "200", "max-age=1", "#EXTINF -2 1"},
		{"live/master-gaps.m3u8", "200", "max-age=1", "#EXTINF -2 0"},
		{"live/source/index.m3u8", "200", "max-age=1", "#EXTINF -1 0"},
		{"live/360p30/filled.m3u8?token=x", "200", "max-age=1", "#EXTINF 1 1"},
		{"live/360p30/index.m3u8?_HLS_msn=7", "200", "max-age=1", "waited for 7"},
		{"live/360p30/b17-filled.m3u8", "200", "max-age=1", "#EXTINF 1 1"},
		{"live/360p30/b16-filled.m3u8", "404", "no-store", "load master.m3u8"},
		{"live/source/aligned.m3u8", "200", "private, max-age=1", "#EXTINF -1 2"},
		{"live/source/start.m3u8", "200", "private, max-age=1", "#EXTINF -1 3"},
		{"live/720p60/filled.m3u8", "200", "max-age=1", "waited for 0"},
		{"live/360p30/index.m3u8?_HLS_msn=99", "410", "no-store", "disabled"},
		{"live/360p30/index.m3u8?_HLS_msn=-1", "400", "no-store", "_HLS_msn"},
		{"live/360p30/index.m3u8?_HLS_part=0", "400", "no-store", "requires _HLS_msn"},
		{"live/4k/index.m3u8", "404", "no-store", "not in the ladder"},
		{"live/source/other.m3u8", "404", "no-store", "expected index.m3u8"},
		{"offline/master.m3u8", "404", "max-age=1", "offline"},
		{"unknown/master.m3u8", "404", "no-store", "does not exist"},
		{formatSegmentPath("live", 1), "200", "public, max-age=300, immutable", "0123456789"},
		{formatSegmentPath("live", 2), "404", "no-store", "expired"},
		{formatSegmentPath("offline", 1), "404", "no-store", "has no segment"},
		{strings.Replace(formatSegmentPath("live", 1), "segments/", "segments/idr.", 1), "404", "no-store", "not found"},
		{"live/segments/AAAA.ts", "404", "no-store", "has no segment"},
		{strings.TrimSuffix(formatSegmentPath("live", 1), ".ts") + "~AAAA.ts", "404", "no-store", "has no segment"},
	} {
		_, get := startOrigin(t)
		response := get(test.path)
		require.Equal(t, test.status, strconv.Itoa(response.Code), test.path)
		require.Equal(t, test.cacheControl, response.Header().Get("Cache-Control"), test.path)
		require.Contains(t, response.Body.String(), test.body, test.path)
	}
}

// deploy/nginx/sparecast.conf relies on this: after a 200 it would not update the playlist's entry.
func TestBlockingReloadWithWildcardValidatorOnlyWaits(t *testing.T) {
	_, get := startOrigin(t)
	require.Equal(t, http.StatusNotModified, get("live/360p30/index.m3u8?_HLS_msn=7", "If-None-Match", "*").Code)
	getTag := func(query string) string {
		return get("live/360p30/index.m3u8"+query, "If-None-Match", "*").Header().Get("ETag")
	}
	require.NotEqual(t, getTag("?_HLS_msn=7"), getTag("?_HLS_msn=8"))
	require.Equal(t, http.StatusGone, get("live/360p30/index.m3u8?_HLS_msn=99", "If-None-Match", "*").Code)
}

func TestSegmentRangesAndValidators(t *testing.T) {
	b, get := startOrigin(t)
	path := formatSegmentPath("live", 1)
	require.Equal(t, "234", get(path, "Range", "bytes=2-4").Body.String())
	require.Equal(t, http.StatusNotModified, get(path, "If-None-Match", get(path).Header().Get("ETag")).Code)
	b.isBanned = true
	require.Equal(t, http.StatusGone, get(path).Code)
	b.isBanned, b.banEndRevision = false, 1
	require.Equal(t, http.StatusGone, get(path).Code, "the ban has ended")
	b.view.HasQuorum = false
	require.Equal(t, http.StatusServiceUnavailable, get(path).Code)
}
