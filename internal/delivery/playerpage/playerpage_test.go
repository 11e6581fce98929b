package playerpage

import (
	"encoding/json"
	"mime"
	"net/http"
	"net/http/httptest"
	"os"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"
)

func requestPath(path, etag string) *httptest.ResponseRecorder {
	mux := http.NewServeMux()
	RegisterRoutes(mux)
	request, response := httptest.NewRequest(http.MethodGet, path, nil), httptest.NewRecorder()
	request.Header.Set("If-None-Match", etag)
	mux.ServeHTTP(response, request)
	return response
}

func TestPageAndItsAssetsAreServed(t *testing.T) {
	page := requestPath("/watch/assets", "") // A valid channel name.
	require.Equal(t, http.StatusOK, page.Code)
	require.Contains(t, page.Header().Get("Content-Type"), "text/html")
	references := regexp.MustCompile(`"(assets/[^"]+)"`).FindAllStringSubmatch(page.Body.String(), -1)
	require.NotEmpty(t, references)
	for _, reference := range references {
		asset := requestPath("/watch/"+reference[1], "")
		require.Equal(t, http.StatusOK, asset.Code, reference[1])
		require.Equal(t, http.StatusNotModified, requestPath("/watch/"+reference[1], asset.Header().Get("ETag")).Code)
	}
}

func TestWrongAddressesGetAPage(t *testing.T) {
	for _, path := range []string{"/watch/%3Cb%3E", "/watch/%3Cb%3E/", "/watch/", "/watch/arena/extra"} {
		response := requestPath(path, "")
		require.Equal(t, http.StatusNotFound, response.Code, path)
		require.Equal(t, notFoundPage, response.Body.Bytes(), path)
	}
	require.Equal(t, "../arena", requestPath("/watch/arena/", "").Header().Get("Location"))
	require.Equal(t, "../arena?recording=12ab", requestPath("/watch/arena/?recording=12ab", "").Header().Get("Location"))
	require.Equal(t, http.StatusNotFound, requestPath("/watch/assets/missing.js", "").Code)
}

func TestEmbeddedPlayerIsTheTestedVersion(t *testing.T) {
	data, err := os.ReadFile("../../../test/players/package.json")
	require.NoError(t, err)
	var manifest struct{ Dependencies map[string]string }
	require.NoError(t, json.Unmarshal(data, &manifest))
	version := regexp.QuoteMeta(manifest.Dependencies["hls.js"])
	require.NotEmpty(t, version)
	require.True(t, regexp.MustCompile(`"`+version+`"`).Match(requestPath("/watch/assets/hls.light.min.js", "").Body.Bytes()), "run 'make update-hls'")
}

func TestScriptTypeIgnoresTheHostsMIMETable(t *testing.T) {
	require.NoError(t, mime.AddExtensionType(".js", "text/plain"))
	require.Contains(t, requestPath("/watch/assets/page.js", "").Header().Get("Content-Type"), "text/javascript")
}
