package server

import (
	"log/slog"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/cluster/kv/kvtest"
	"github.com/pocket-arena/sparecast/internal/cluster/registry"
	"github.com/pocket-arena/sparecast/internal/ingest/admission"
	"github.com/pocket-arena/sparecast/internal/operations/config"
	"github.com/pocket-arena/sparecast/internal/protocols/wire"
)

func TestPlaybackCookieExpiresAndBelongsToOneCluster(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		issuer := &server{secrets: config.Secrets{ClusterSecret: "first", OriginSecret: "origin"}}
		request, response := httptest.NewRequest(http.MethodGet, "https://server/", nil), httptest.NewRecorder()
		issuer.setPlaybackCookie(response, request)
		cookie, err := http.ParseSetCookie(response.Header().Get("Set-Cookie"))
		require.NoError(t, err)
		require.True(t, cookie.Secure && cookie.HttpOnly)
		request.AddCookie(cookie)
		require.True(t, issuer.hasPlaybackCookie(request))
		require.False(t, (&server{secrets: config.Secrets{ClusterSecret: "second", OriginSecret: "origin"}}).hasPlaybackCookie(request))

		time.Sleep(playbackCookieLifetime)
		require.False(t, issuer.hasPlaybackCookie(request))
		request.Header.Set("Cookie", playbackCookieName+"=9"+cookie.Value)
		require.False(t, issuer.hasPlaybackCookie(request), "the signature covers the expiry")
	})
}

func TestAdminRequestsAreClassifiedByTheirCredential(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const adminToken = "admin-token-for-tests"
		format := &wire.Format{}
		format.Raise(wire.LatestVersion)
		tokens, err := registry.New(registry.Options{
			ServerName: "a", Store: kvtest.NewStore().NewClient(), Logger: slog.New(slog.DiscardHandler), Seed: registry.Seed{AdminToken: adminToken}, Format: format,
		})
		require.NoError(t, err)
		var group sync.WaitGroup
		group.Go(func() { tokens.Run(t.Context()) })
		t.Cleanup(group.Wait)
		require.NoError(t, tokens.WaitUntilLoaded(t.Context()))
		_, readToken, err := tokens.CreateToken(t.Context(), registry.Token{Role: registry.RoleRead})
		require.NoError(t, err)
		s := &server{registry: tokens, secrets: config.Secrets{OriginSecret: "origin"}}
		for _, test := range []struct {
			method, path, token string
			expected            admission.Class
		}{
			{http.MethodPut, "/v1/channels/news", adminToken, admission.ClassAdmin},
			{http.MethodGet, "/v1/status", adminToken, admission.ClassAdmin},
			{http.MethodGet, "/metrics", "origin", admission.ClassAdmin},
			{http.MethodGet, "/v1/channels", adminToken, admission.ClassAPIRead},
			{http.MethodPut, "/v1/channels/news", readToken, admission.ClassAPIRead},
			{http.MethodPut, "/v1/channels/news", "wrong", admission.ClassAnonymous},
			{http.MethodGet, "/v1/status", "origin", admission.ClassAnonymous},
			{http.MethodGet, "/metrics", "", admission.ClassAnonymous},
		} {
			request := httptest.NewRequest(test.method, test.path, nil)
			request.Header.Set("Authorization", "Bearer "+test.token)
			require.Equal(t, test.expected, s.classifyAdminRequest(request), test)
		}
	})
}
