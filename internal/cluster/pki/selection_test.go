package pki

import (
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// createOtherAuthority returns one that is not from CreateAuthority. A nil issuer makes it a root.
func createOtherAuthority(t *testing.T, name string, issuer *tls.Certificate) KeyPair {
	template := &x509.Certificate{Subject: pkix.Name{CommonName: name}, KeyUsage: x509.KeyUsageCertSign, BasicConstraintsValid: true, IsCA: true}
	authority, err := createKeyPair(template, authorityLifetime, issuer)
	require.NoError(t, err)
	return authority
}

func issueChain(t *testing.T, authority KeyPair, host string) *tls.Certificate {
	issued, err := IssueServer(authority, "server", []string{host})
	require.NoError(t, err)
	pair, err := tls.X509KeyPair(append(issued.Certificate, authority.Certificate...), issued.Key)
	require.NoError(t, err)
	return &pair
}

func TestCertificateForAClientWithoutSNI(t *testing.T) {
	clusterAuthority, err := CreateAuthority("own")
	require.NoError(t, err)
	root := createOtherAuthority(t, "company root", nil)
	rootPair, err := tls.X509KeyPair(root.Certificate, root.Key)
	require.NoError(t, err)
	public := issueChain(t, createOtherAuthority(t, "public", nil), "live.example")
	for name, test := range map[string]struct{ anchor, issuer KeyPair }{
		"authority from init":     {anchor: clusterAuthority, issuer: clusterAuthority},
		"operator's intermediate": {anchor: root, issuer: createOtherAuthority(t, "company intermediate", &rootPair)},
	} {
		caPath := filepath.Join(t.TempDir(), "ca.crt")
		require.NoError(t, os.WriteFile(caPath, test.anchor.Certificate, 0o600))
		workerConfig, err := LoadClientConfig(caPath)
		require.NoError(t, err)
		cluster := issueChain(t, test.issuer, "127.0.0.1")
		for isPublicWithoutSNI, expectedForProxy := range map[bool]*tls.Certificate{true: public, false: cluster} {
			certificates := Certificates{Cluster: cluster, Public: public, IsPublicWithoutSNI: isPublicWithoutSNI}
			server := httptest.NewUnstartedServer(http.NotFoundHandler())
			server.Config.ErrorLog = log.New(io.Discard, "", 0)
			server.Listener = tls.NewListener(server.Listener, &tls.Config{NextProtos: []string{"http/1.1"},
				GetCertificate: func(hello *tls.ClientHelloInfo) (*tls.Certificate, error) { return certificates.Select(hello), nil }})
			server.Start()
			t.Cleanup(server.Close)
			fetchCertificate := func(config *tls.Config) []byte {
				connection, err := tls.Dial("tcp", server.Listener.Addr().String(), config)
				require.NoError(t, err, name)
				defer connection.Close()
				return connection.ConnectionState().PeerCertificates[0].Raw
			}
			require.Equal(t, cluster.Leaf.Raw, fetchCertificate(workerConfig), name)
			require.Equal(t, expectedForProxy.Leaf.Raw, fetchCertificate(&tls.Config{InsecureSkipVerify: true}), name)
		}
	}
}
