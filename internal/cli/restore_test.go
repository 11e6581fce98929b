package cli

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/cluster/registry"
	"github.com/pocket-arena/sparecast/internal/media"
)

// startDeletingProxy creates the channel news, and returns the URL of a proxy that deletes it before each write.
func startDeletingProxy(t *testing.T) string {
	server := selectNewCluster(t)
	requireSuccess(t, "channel create news")
	target, err := url.Parse(server.URL)
	require.NoError(t, err)
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method != http.MethodGet {
			_, err := server.Registry.DeleteChannel(r.Context(), "news", registry.Precondition{})
			assert.NoError(t, err)
		}
		httputil.NewSingleHostReverseProxy(target).ServeHTTP(w, r)
	}))
	t.Cleanup(proxy.Close)
	return proxy.URL
}

func TestUpdateDoesNotRecreateAChannelThatIsDeletedAfterItsCheck(t *testing.T) {
	requireFailure(t, "channel enable news --server "+startDeletingProxy(t), "does not exist")
	requireFailure(t, "channel get news", "does not exist")
}

func TestRestoreSkipsAChannelThatIsDeletedAfterItsCheck(t *testing.T) {
	t.Chdir(t.TempDir())
	proxyURL := startDeletingProxy(t)
	requireSuccess(t, "backup backup.json")
	require.Regexp(t, "0 created, .* 1 skipped", requireSuccess(t, "restore backup.json --server "+proxyURL))
	requireFailure(t, "channel get news", "does not exist")
}

func TestRestoreNamesTheTokenThatAnEmptyClusterAccepts(t *testing.T) {
	t.Chdir(t.TempDir())
	selectNewCluster(t)
	requireSuccess(t, "backup backup.json")
	t.Setenv("SPARECAST_ADMIN_TOKEN", "rotated-admin-token")
	requireFailure(t, "restore backup.json", "secrets.admin_token_file")
}

func TestLadderDeletionSucceedsAfterALostResponse(t *testing.T) {
	server := selectNewCluster(t)
	ladder := registry.Ladder{Name: "small", Renditions: []registry.LadderRendition{{Rendition: media.NewDefaultLadder()[0]}}}
	_, _, err := server.Registry.PutLadder(t.Context(), ladder, registry.Precondition{})
	require.NoError(t, err)
	target, err := url.Parse(server.URL)
	require.NoError(t, err)
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodDelete {
			w.WriteHeader(http.StatusBadGateway)
			w = httptest.NewRecorder()
		}
		httputil.NewSingleHostReverseProxy(target).ServeHTTP(w, r)
	}))
	t.Cleanup(proxy.Close)
	requireSuccess(t, "ladder delete small --server "+proxy.URL+","+server.URL)
	requireFailure(t, "ladder delete small", "not found")
}

func TestRestoreWithoutAFileOnlyConfirmsTheReplacement(t *testing.T) {
	selectNewCluster(t)
	requireFailure(t, "restore", "FILE is missing")
	require.Contains(t, requireSuccess(t, "restore --replace-original"), "replaces the original")
}

func TestBackupNamesTheRemedyForAnExistingFile(t *testing.T) {
	t.Chdir(t.TempDir())
	selectNewCluster(t)
	requireSuccess(t, "backup backup.json")
	requireFailure(t, "backup backup.json", "on a schedule, use a name such as")
}
