package etcd

import (
	"net/http"
	"net/url"
	"os"
	"sync"
)

// disableProxy keeps Raft's traffic out of the proxy that HTTPS_PROXY or HTTP_PROXY names. etcd offers no way to
// replace its http.ProxyFromEnvironment, but that function reads the environment only at its first call.
// Other code in a server's process must therefore use httpproxy.FromEnvironment.
var disableProxy = sync.OnceFunc(func() {
	const variable = "NO_PROXY"
	previous, isSet := os.LookupEnv(variable)
	_ = os.Setenv(variable, "*") // These calls fail only for an invalid name.
	_, _ = http.ProxyFromEnvironment(&http.Request{URL: &url.URL{}})
	if _ = os.Unsetenv(variable); isSet {
		_ = os.Setenv(variable, previous)
	}
})
