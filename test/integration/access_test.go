package integration

import (
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/tools/localcluster"
)

func TestOriginSecretGuardsTheWorkersPort(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Options{}, configureOriginSecret(t))
	server, streamKey := c.GetServers()[0], c.createChannel("finals")
	c.uploadSegment(server.URL, "finals", streamKey, 0)
	segmentPath := c.waitForSegments(server.URL, "finals", 1)[0]
	require.Empty(t, c.fetchURL(server.URL+"/v1/status").header.Get("Set-Cookie"))
	cookie, _, _ := strings.Cut(c.fetchURL(c.GetURLs()[1]+"/v1/status", "Authorization", "Bearer "+c.AdminToken).header.Get("Set-Cookie"), ";")

	for name, test := range map[string]struct {
		header                        []string
		playbackStatus, metricsStatus int
	}{
		"no credential":        {nil, http.StatusForbidden, http.StatusForbidden},
		"wrong secret":         {[]string{originSecretHeader, "another-secret"}, http.StatusForbidden, http.StatusForbidden},
		"join token":           {[]string{"Authorization", "Bearer " + c.JoinToken}, http.StatusUnauthorized, http.StatusUnauthorized},
		"stream key":           {[]string{"Authorization", "Bearer " + streamKey}, http.StatusUnauthorized, http.StatusUnauthorized},
		"secret in its header": {[]string{originSecretHeader, originSecret}, http.StatusOK, http.StatusOK},
		"secret as a token":    {[]string{"Authorization", "Bearer " + originSecret}, http.StatusOK, http.StatusOK},
		"admin token":          {[]string{"Authorization", "Bearer " + c.AdminToken}, http.StatusOK, http.StatusOK},
		"dashboard's cookie":   {[]string{"Cookie", cookie}, http.StatusOK, http.StatusForbidden},
	} {
		for _, path := range []string{getPlaylistPath("finals", "source"), segmentPath, "/watch/finals"} {
			require.Equal(t, test.playbackStatus, c.fetchURL(server.URL+path, test.header...).status, "%s: %s", name, path)
		}
		require.Equal(t, test.metricsStatus, c.fetchURL(server.URL+"/metrics", test.header...).status, name)
	}
	for _, path := range []string{"/", "/healthz", "/readyz"} {
		require.Equal(t, http.StatusOK, c.fetchURL(server.URL+path).status, path)
	}
}
