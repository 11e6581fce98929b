package cli

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestRestoreSkipsAChannelThatIsDeletedAfterItsCheck(t *testing.T) {
	t.Chdir(t.TempDir())
	server := selectNewCluster(t)
	requireSuccess(t, "channel create news")
	requireSuccess(t, "backup backup.json")
	target, err := url.Parse(server.URL)
	require.NoError(t, err)
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/v1/restore" {
			assert.NoError(t, server.Registry.DeleteChannel(r.Context(), "news"))
		}
		httputil.NewSingleHostReverseProxy(target).ServeHTTP(w, r)
	}))
	defer proxy.Close()
	require.Regexp(t, "0 created, .* 1 skipped", requireSuccess(t, "restore backup.json --server "+proxy.URL))
	requireFailure(t, "channel get news", "does not exist")
}

func TestRestoreNamesTheTokenThatAnEmptyClusterAccepts(t *testing.T) {
	t.Chdir(t.TempDir())
	selectNewCluster(t)
	requireSuccess(t, "backup backup.json")
	t.Setenv("SPARECAST_ADMIN_TOKEN", "rotated-admin-token")
	requireFailure(t, "restore backup.json", "secrets.admin_token_file")
}
