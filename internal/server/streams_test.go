package server

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/tools/testenv"
)

func TestUnreadResponsesCountAgainstTheStreamQuota(t *testing.T) {
	var protocols http.Protocols
	protocols.SetUnencryptedHTTP2(true)
	quota := &streamQuota{limit: 5}
	server := httptest.NewUnstartedServer(quota.limitStreams(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write([]byte("short")) })))
	server.Config.Protocols, server.Config.ConnContext = &protocols, newConnContext
	server.Start()
	defer server.Close()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, server.URL, nil)
	require.NoError(t, err)

	stalled := &http.Transport{Protocols: &protocols, HTTP2: &http.HTTP2Config{MaxReceiveBufferPerStream: 1}}
	for range quota.limit {
		response, err := stalled.RoundTrip(request)
		require.NoError(t, err)
		defer response.Body.Close()
	}
	_, err = stalled.RoundTrip(request) //nolint:bodyclose // There is no response.
	require.ErrorContains(t, err, "stream error")

	response, err := (&http.Transport{Protocols: &protocols}).RoundTrip(request)
	require.NoError(t, err, "another connection keeps its reserved streams")
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	require.Equal(t, "short", string(body))
	cancel()
	testenv.WaitUntil(t, 10*time.Second, "every stream has ended", func() bool { return quota.count.Load() == 0 })
}
