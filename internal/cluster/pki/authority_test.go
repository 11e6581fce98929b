package pki

import (
	"crypto/tls"
	"crypto/x509"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func issueLeaf(t *testing.T, authority KeyPair, host string) *x509.Certificate {
	issued, err := IssueServer(authority, "server", []string{host})
	require.NoError(t, err)
	pair, err := tls.X509KeyPair(issued.Certificate, issued.Key)
	require.NoError(t, err)
	return pair.Leaf
}

// verifyAsBrowser applies the name constraints of authority.
func verifyAsBrowser(leaf *x509.Certificate, authority []byte) error {
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(authority)
	_, err := leaf.Verify(x509.VerifyOptions{Roots: roots})
	return err
}

func TestAuthorityIsValidOnlyForTheClustersHosts(t *testing.T) {
	authority, err := CreateAuthority("own", "A.example.com", "*.cdn.example", "live", "rack_1.example", "10.0.0.1", "192.0.2.1", "2001:db8::1")
	require.NoError(t, err)
	for _, host := range []string{"a.example.com", "*.cdn.example", "live", "rack_1.example", "localhost", "127.0.0.11", "10.0.0.4", "192.0.2.1", "2001:db8::1"} {
		require.NoError(t, verifyAsBrowser(issueLeaf(t, authority, host), authority.Certificate), host)
	}
	for _, host := range []string{"bank.example", "example.com", "bank.live", "10.0.1.1", "192.0.2.2", "2001:db8::2"} {
		require.ErrorContains(t, verifyAsBrowser(issueLeaf(t, authority, host), authority.Certificate), "not authorized", host)
	}
}

func TestExtendedAuthorityKeepsAllCertificatesValid(t *testing.T) {
	authority, err := CreateAuthority("own", "a.example")
	require.NoError(t, err)
	unchanged, err := ExtendAuthority(authority, []string{"a.example", "127.0.0.2"})
	require.NoError(t, err)
	require.Nil(t, unchanged)

	extended, err := ExtendAuthority(authority, []string{"b.example"})
	require.NoError(t, err)
	added := issueLeaf(t, KeyPair{extended, authority.Key}, "b.example")
	require.NoError(t, verifyAsBrowser(added, extended))
	require.NoError(t, verifyAsBrowser(issueLeaf(t, authority, "a.example"), extended))
	require.Error(t, verifyAsBrowser(issueLeaf(t, authority, "c.example"), extended))

	path := filepath.Join(t.TempDir(), "ca.crt")
	require.NoError(t, os.WriteFile(path, authority.Certificate, 0o600))
	config, err := LoadClientConfig(path)
	require.NoError(t, err)
	_, err = added.Verify(x509.VerifyOptions{Roots: config.RootCAs})
	require.NoError(t, err, "a worker needs no new file")
}

func TestRenewalExtendsAnAuthorityThatWouldExpireFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		authority, err := CreateAuthority("own")
		require.NoError(t, err)
		time.Sleep(authorityLifetime - serverLifetime/2)
		leaf := issueLeaf(t, authority, "localhost")
		extended, err := ExtendAuthority(authority, nil)
		require.NoError(t, err)
		time.Sleep(time.Until(leaf.NotAfter) - time.Hour)
		require.ErrorContains(t, verifyAsBrowser(leaf, authority.Certificate), "expired")
		require.NoError(t, verifyAsBrowser(leaf, extended))
	})
}

// GnuTLS, unlike Go, compares a name with the constraints byte by byte, and refuses the whole certificate for one mismatch.
func TestEverySpellingOfAHostSatisfiesTheConstraints(t *testing.T) {
	for _, host := range []string{"Live.Example.test", "NODE1", "node1.example.test.", "*.CDN.example.", "*.internal", "a.internal"} {
		created, err := CreateAuthority("own", host, "internal")
		require.NoError(t, err)
		extended, err := CreateAuthority("own", "internal")
		require.NoError(t, err)
		for _, added := range []string{host, "later.example"} {
			extended.Certificate, err = ExtendAuthority(extended, []string{added})
			require.NoError(t, err)
		}
		for _, authority := range []KeyPair{created, extended} {
			leaf := issueLeaf(t, authority, host)
			require.NoError(t, verifyAsBrowser(leaf, authority.Certificate), host)
			require.NoError(t, leaf.VerifyHostname(strings.Replace(host, "*", "any", 1)), host)
			require.Contains(t, parseCertificates(authority.Certificate)[0].PermittedDNSDomains, strings.TrimPrefix(leaf.DNSNames[0], "*."))
		}
	}
}
