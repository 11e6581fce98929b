package dashboard

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"
)

func getResponse(path string) *httptest.ResponseRecorder {
	mux, response := http.NewServeMux(), httptest.NewRecorder()
	RegisterRoutes(mux)
	mux.ServeHTTP(response, httptest.NewRequest(http.MethodGet, path, nil))
	return response
}

func TestEveryAssetHasATypeAndThePolicy(t *testing.T) {
	files, err := assets.ReadDir("assets")
	require.NoError(t, err)
	paths := []string{"/"}
	for _, file := range files {
		paths = append(paths, "/dashboard/"+file.Name())
	}
	for _, path := range paths {
		response := getResponse(path)
		require.Equal(t, http.StatusOK, response.Code, path)
		require.NotEmpty(t, response.Header().Get("Content-Type"), path)
		require.Contains(t, response.Header().Get("Content-Security-Policy"), "default-src 'none'", path)
	}
}

func TestUnknownFileIsNotFound(t *testing.T) {
	for _, path := range []string{"/dashboard/missing.js", "/dashboard/..%2Fdashboard.go", "/dashboard/%2E", "/other"} {
		require.Equal(t, http.StatusNotFound, getResponse(path).Code, path)
	}
}
