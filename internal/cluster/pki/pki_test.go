package pki

import (
	"crypto/tls"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func createMutualConfig(t *testing.T, authority KeyPair, host string) *tls.Config {
	issued, err := IssueServer(authority, "server", []string{host})
	require.NoError(t, err)
	var paths []string
	for _, data := range [][]byte{authority.Certificate, issued.Certificate, issued.Key} {
		paths = append(paths, filepath.Join(t.TempDir(), "file.pem"))
		require.NoError(t, os.WriteFile(paths[len(paths)-1], data, 0o600))
	}
	config, err := LoadMutualConfig(paths[0], paths[1], paths[2])
	require.NoError(t, err)
	return config
}

func TestMutualTLSAdmitsOnlyTheClustersCertificates(t *testing.T) {
	authority, err := CreateAuthority("own")
	require.NoError(t, err)
	otherAuthority, err := CreateAuthority("own")
	require.NoError(t, err)
	server := httptest.NewUnstartedServer(http.NotFoundHandler())
	server.TLS, server.Config.ErrorLog = createMutualConfig(t, authority, "127.0.0.1"), log.New(io.Discard, "", 0)
	server.StartTLS()
	defer server.Close()
	sendRequest := func(config *tls.Config) error {
		response, err := (&http.Client{Transport: &http.Transport{TLSClientConfig: config}}).Get(server.URL)
		if err != nil {
			return err
		}
		return response.Body.Close()
	}

	config := createMutualConfig(t, authority, "b.example")
	require.NoError(t, sendRequest(config))
	require.Error(t, sendRequest(&tls.Config{RootCAs: config.RootCAs}))
	require.Error(t, sendRequest(&tls.Config{RootCAs: config.RootCAs, Certificates: createMutualConfig(t, otherAuthority, "b.example").Certificates}))
	require.ErrorContains(t, sendRequest(&tls.Config{RootCAs: config.RootCAs, Certificates: config.Certificates, ServerName: "c.example"}), "c.example")
}

func TestCAFileWithoutCertificateIsRefused(t *testing.T) {
	_, err := LoadClientConfig(os.DevNull)
	require.ErrorContains(t, err, "no PEM certificate")
}
