package webhook

import (
	"log/slog"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/cluster/kv/kvtest"
)

func TestSenderUsesTheProxyAlthoughTheProcessHasCachedNone(t *testing.T) {
	request := httptest.NewRequest(http.MethodPost, testURL, nil)
	_, _ = http.ProxyFromEnvironment(request)
	t.Setenv("HTTP_PROXY", "http://proxy.invalid:3128")
	t.Setenv("NO_PROXY", "exempt.invalid")
	sender, err := New(Options{PeerClient: failingClient, GetSettings: getTestSettings, Secret: testSecret, Store: kvtest.NewStore().NewClient(), Membership: membership{}, Logger: slog.Default()})
	require.NoError(t, err)
	proxy, err := sender.options.Transport.(*http.Transport).Proxy(request)
	require.NoError(t, err)
	require.Equal(t, "proxy.invalid:3128", proxy.Host)
}
