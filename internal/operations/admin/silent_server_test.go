package admin

import (
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// silentFirstTransport never answers for the host "silent". Other hosts take bulkDuration for all but a probe.
type silentFirstTransport struct{ bulkDuration time.Duration }

func (s silentFirstTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.URL.Host == "silent" {
		<-request.Context().Done()
	} else if request.Method != http.MethodGet {
		time.Sleep(s.bulkDuration)
	}
	return &http.Response{StatusCode: http.StatusNoContent, Body: http.NoBody}, request.Context().Err()
}

func TestLongRequestSkipsASilentServerPromptly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const bulkDuration = bulkTimeout / 2
		client, err := NewClient(ClientOptions{
			Servers: []string{"http://silent", "http://running"}, Token: "token", HTTPClient: &http.Client{Transport: silentFirstTransport{bulkDuration}},
		})
		require.NoError(t, err)
		start := time.Now()
		require.NoError(t, client.ForceRecovery(t.Context()))
		require.Equal(t, defaultTimeout+bulkDuration, time.Since(start))
	})
}
