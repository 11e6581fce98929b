package etcd

import (
	"net/http"
	"net/url"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/client/pkg/v3/transport"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"

	"github.com/pocket-arena/sparecast/internal/tools/testenv"
)

func TestRaftIgnoresTheEnvironmentsProxy(t *testing.T) {
	t.Parallel()
	const proxyURL, exemptHost = "http://proxy.invalid:3128", "exempt.invalid"
	if os.Getenv("HTTPS_PROXY") != proxyURL { // A process reads the variables once.
		command := testenv.NewTestCommand(t)
		command.Env = append(command.Env, "HTTPS_PROXY="+proxyURL, "NO_PROXY="+exemptHost)
		output, err := command.CombinedOutput()
		require.NoError(t, err, "%s", output)
		return
	}
	store, err := New(createSpecs(t, 1)[0].buildOptions())
	require.NoError(t, err)
	defer store.Close()
	roundTripper, err := rafthttp.NewRoundTripper(transport.TLSInfo{}, probeDialTimeout)
	require.NoError(t, err)
	proxy, err := roundTripper.(*http.Transport).Proxy(&http.Request{URL: &url.URL{Scheme: "https", Host: "member.invalid:8105"}})
	require.NoError(t, err)
	require.Nil(t, proxy)
	require.Equal(t, exemptHost, os.Getenv("NO_PROXY"))
}
