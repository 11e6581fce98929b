package httpapi

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestValidateServers(t *testing.T) {
	require.NoError(t, ValidateServers([]string{"http://127.0.0.1:8100", "https://server.invalid"}))
	require.ErrorContains(t, ValidateServers(nil), "no server")
	for _, server := range []string{"", "server.invalid:8100", "rtmp://server.invalid", "http://"} {
		require.ErrorContains(t, ValidateServers([]string{server}), fmt.Sprintf("%q", server))
	}
}

func TestReadErrorDecodesOwnErrorsAndQuotesOthers(t *testing.T) {
	own := httptest.NewRecorder()
	WriteError(own, http.StatusGone, errors.New("job is closed"))
	err := ReadError(own.Result())
	require.EqualError(t, err, "job is closed (status 410)")
	require.Equal(t, http.StatusGone, GetErrorStatus(fmt.Errorf("upload: %w", err)))
	require.Zero(t, GetErrorStatus(errors.New("connection refused")))

	proxy := httptest.NewRecorder()
	http.Error(proxy, "<h1>\x1b", http.StatusBadGateway)
	require.EqualError(t, ReadError(proxy.Result()), `"<h1>\x1b\n" (status 502)`)
}
