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
	"github.com/pocket-arena/sparecast/internal/tools/knownbug"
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

func TestServerWithAnExpiredPeerCertificateIsNotReady(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "is ready although no peer can connect to it", func(t *testing.T) {
		expiry := time.Now().Add(time.Minute)
		var caPath string
		var first sync.Once
		c := startCluster(t, localcluster.Options{TLS: true}, func(configuration *config.Config) {
			files := &configuration.TLS
			files.PublicCertificate, files.PublicKey = files.Certificate, files.Key
			first.Do(func() { files.Certificate, caPath = writeExpiringCertificate(t, *files, expiry) })
			files.CA = caPath
		})
		time.Sleep(time.Until(expiry) + 2*time.Second)
		for range 20 {
			require.NotEqual(t, http.StatusOK, c.fetchURL(c.GetURLs()[0]+"/readyz").status, "the first server is ready although no peer can connect to it")
			time.Sleep(time.Second)
		}
	})
}
