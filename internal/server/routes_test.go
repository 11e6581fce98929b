package server

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/delivery/origin"
)

func TestOriginSecretNeedsTLSOffLoopback(t *testing.T) {
	for _, test := range []struct {
		url, remoteAddress string
		allowsPlaintext    bool
		expectedStatus     int
	}{
		{"https://origin/unknown", "192.0.2.1:1", false, http.StatusNotFound},
		{"http://origin/unknown", "127.0.0.1:1", false, http.StatusNotFound},
		{"http://origin/unknown", "192.0.2.1:1", true, http.StatusNotFound},
		{"http://origin/unknown", "192.0.2.1:1", false, http.StatusForbidden},
		{"http://origin/healthz", "192.0.2.1:1", false, http.StatusOK},
	} {
		s := &server{origin: &origin.Origin{}}
		s.secrets.OriginSecret, s.config.TLS.Certificate, s.config.AllowPlaintext = "secret", "server.crt", test.allowsPlaintext
		request, response := httptest.NewRequest(http.MethodGet, test.url, nil), httptest.NewRecorder()
		request.RemoteAddr = test.remoteAddress
		request.Header.Set(originSecretHeader, "secret")
		s.newViewerHandler().ServeHTTP(response, request)
		require.Equal(t, test.expectedStatus, response.Code, "%+v", test)
	}
}
