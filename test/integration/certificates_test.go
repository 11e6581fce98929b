package integration

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"net"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/operations/config"
	"github.com/pocket-arena/sparecast/internal/tools/localcluster"
)

// publicCertificate is a self-signed tls.public_certificate.
type publicCertificate struct {
	files    *testCluster
	template x509.Certificate
}

func createPublicCertificate(t *testing.T, template x509.Certificate) *publicCertificate {
	p := &publicCertificate{files: &testCluster{t: t, directory: t.TempDir()}, template: template}
	p.writeFiles(60 * 24 * time.Hour)
	return p
}

// writeFiles replaces the key and the certificate.
func (p *publicCertificate) writeFiles(lifetime time.Duration) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	require.NoError(p.files.t, err)
	p.template.NotAfter = time.Now().Add(lifetime).Truncate(time.Second)
	certificateDER, err := x509.CreateCertificate(rand.Reader, &p.template, &p.template, key.Public(), key)
	require.NoError(p.files.t, err)
	keyDER, err := x509.MarshalPKCS8PrivateKey(key)
	require.NoError(p.files.t, err)
	p.files.writeFile("public.crt", string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificateDER})))
	p.files.writeFile("public.key", string(pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: keyDER})))
}

func (p *publicCertificate) configureServer(configuration *config.Config) {
	configuration.TLS.PublicCertificate, configuration.TLS.PublicKey = p.files.getPath("public.crt"), p.files.getPath("public.key")
}

// isPresentedAt reports whether a client that sends only serverName gets the current certificate.
func (p *publicCertificate) isPresentedAt(address, serverName string) bool {
	conn, err := tls.Dial("tcp", address, &tls.Config{ServerName: serverName, InsecureSkipVerify: true})
	require.NoError(p.files.t, err)
	defer conn.Close()
	return conn.ConnectionState().PeerCertificates[0].NotAfter.Equal(p.template.NotAfter)
}

func (c *testCluster) waitForLog(process *localcluster.Process, text string) {
	c.t.Helper()
	c.waitUntil(process.Name+" logs "+text, func() bool { return strings.Contains(c.readFile(process.LogPath), text) })
}

func TestPublicCertificateIsSelectedByName(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		template       x509.Certificate
		isPublicByName map[string]bool // "" is a client that dials the IP address.
	}{
		"distinct names": {x509.Certificate{DNSNames: []string{"*.example.com"}}, map[string]bool{"ingest.example.com": true, "localhost": false, "": false}},
		"common names": {
			x509.Certificate{DNSNames: []string{"localhost"}, IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)}}, map[string]bool{"localhost": true, "": true},
		},
	} {
		t.Run(name, func(t *testing.T) {
			public := createPublicCertificate(t, test.template)
			c := startCluster(t, localcluster.Options{TLS: true}, public.configureServer)
			listen := c.GetServers()[0].Config.Listen
			for serverName, isPublic := range test.isPublicByName {
				for _, address := range []string{listen.HTTP, listen.Viewer, listen.RTMPS} {
					require.Equal(t, isPublic, public.isPresentedAt(address, serverName), "name %q at %s", serverName, address)
				}
			}
			c.runCommand("status")
			worker, err := c.AddWorker()
			require.NoError(t, err)
			c.waitForLog(worker, "joined server")
		})
	}
}

func TestSIGHUPReloadsAServerAndStopsAWorker(t *testing.T) {
	t.Parallel()
	public := createPublicCertificate(t, x509.Certificate{DNSNames: []string{"ingest.example.com"}})
	c := startCluster(t, localcluster.Options{TLS: true}, public.configureServer)
	server := c.GetServers()[0]

	public.files.writeFile("public.key", "truncated")
	require.NoError(t, syscall.Kill(server.GetPID(), syscall.SIGHUP))
	c.waitForLog(server.Process, "the previous certificate stays in use")
	require.True(t, public.isPresentedAt(server.Config.Listen.RTMPS, "ingest.example.com"))
	require.Empty(t, c.listProblems("Certificate expires"))

	public.writeFiles(13 * 24 * time.Hour)
	require.NoError(t, syscall.Kill(server.GetPID(), syscall.SIGHUP))
	c.waitForLog(server.Process, "reloaded tls.public_certificate")
	require.True(t, public.isPresentedAt(server.Config.Listen.RTMPS, "ingest.example.com"))
	c.waitUntil("the status has the new expiry", func() bool { return len(c.listProblems("Certificate expires")) == 1 })

	worker := c.startProcess("worker", "env", "--default-signal=HUP", // The test may run under nohup.
		binaryPath, "worker", "--dedicated", "--server", server.URL, "--join-token-file", c.JoinTokenFile, "--ca-file", c.CAFile)
	c.waitForLog(worker, "joined server")
	require.NoError(t, syscall.Kill(worker.GetPID(), syscall.SIGHUP))
	c.waitUntil("the worker has exited", func() bool { return !worker.IsRunning() })
	require.True(t, worker.GetExitState().Success(), worker.DescribeLog())
	require.Contains(t, c.readFile(worker.LogPath), "hangup")
}
