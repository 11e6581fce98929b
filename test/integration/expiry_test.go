package integration

import (
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/operations/config"
	"github.com/pocket-arena/sparecast/internal/tools/localcluster"
)

// writeExpiringCertificate returns the paths of a self-signed copy of the servers' certificate, and of a CA file that includes it.
func writeExpiringCertificate(t *testing.T, files config.TLS, expiry time.Time) (certificatePath, caPath string) {
	pair, err := tls.LoadX509KeyPair(files.Certificate, files.Key)
	require.NoError(t, err)
	pair.Leaf.NotAfter = expiry
	data, err := x509.CreateCertificate(rand.Reader, pair.Leaf, pair.Leaf, pair.Leaf.PublicKey, pair.PrivateKey)
	require.NoError(t, err)
	certificate := string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: data}))
	output := &testCluster{t: t, directory: t.TempDir()}
	return output.writeFile("server.crt", certificate), output.writeFile("ca.crt", output.readFile(files.CA)+certificate)
}

// startClusterUntilExpiry returns 2 s after the peer certificate of the first expiringCount servers has expired.
func startClusterUntilExpiry(t *testing.T, expiringCount int) *testCluster {
	expiry := time.Now().Add(time.Minute)
	var certificatePath, caPath string
	var first sync.Once
	c := startCluster(t, localcluster.Options{TLS: true}, func(configuration *config.Config) {
		files := &configuration.TLS
		files.PublicCertificate, files.PublicKey = files.Certificate, files.Key
		first.Do(func() { certificatePath, caPath = writeExpiringCertificate(t, *files, expiry) })
		files.CA = caPath
		if expiringCount--; expiringCount >= 0 {
			files.Certificate = certificatePath
		}
	})
	time.Sleep(time.Until(expiry) + 2*time.Second)
	return c
}

func TestServerWithAnExpiredPeerCertificateIsNotReady(t *testing.T) {
	t.Parallel()
	c := startClusterUntilExpiry(t, 1)
	for range 20 {
		require.NotEqual(t, http.StatusOK, c.fetchURL(c.GetURLs()[0]+"/readyz").status, "the first server is ready although no peer can connect to it")
		for _, url := range c.GetURLs()[1:] {
			require.Equal(t, http.StatusOK, c.fetchURL(url+"/readyz").status)
		}
		time.Sleep(time.Second)
	}
}

func TestCommonExpiryOfPeerCertificatesDrainsNoServer(t *testing.T) {
	t.Parallel()
	c := startClusterUntilExpiry(t, 3)
	for _, url := range c.GetURLs() { // A drain for an expiry would never end.
		require.Eventually(t, func() bool { return c.fetchURL(url+"/readyz").status == http.StatusOK }, 20*time.Second, time.Second)
	}
}
