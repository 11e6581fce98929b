package cli

import (
	"fmt"
	"net/http"
	"net/url"
	"time"

	"github.com/pocket-arena/sparecast/internal/cluster/pki"
	"github.com/pocket-arena/sparecast/internal/operations/config"
)

// readCredential returns the secret in the file at path, which flag names, or else in variable.
// No flag takes a secret itself, because other users can read a process's arguments.
func readCredential(name, flag, path, variable string) (string, error) {
	if path != "" {
		secret, err := config.ReadSecret(path)
		if err != nil {
			return "", fmt.Errorf("%s: %w", flag, err)
		}
		return secret, nil
	}
	if secret, err := config.ReadSecretVariable(variable); secret != "" || err != nil {
		return secret, err
	}
	return "", fmt.Errorf("no %s: pass %s or set %s", name, flag, variable)
}

// newTransport refuses servers to which a token would travel unencrypted.
func newTransport(servers []string, caFile string, allowPlaintext bool) (*http.Transport, error) {
	for _, server := range servers {
		if parsed, err := url.Parse(server); err == nil && parsed.Scheme == "http" && !config.IsLoopback(parsed.Hostname()) && !allowPlaintext {
			return nil, fmt.Errorf("server %q would receive the token unencrypted; use https:// or pass --allow-plaintext", server)
		}
	}
	tlsConfig, err := pki.LoadClientConfig(caFile)
	return &http.Transport{Proxy: http.ProxyFromEnvironment, TLSClientConfig: tlsConfig, ExpectContinueTimeout: time.Second}, err
}
