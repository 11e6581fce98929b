package server

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/operations/config"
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
