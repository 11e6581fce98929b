package integration

import (
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/cluster/pki"
	"github.com/pocket-arena/sparecast/internal/operations/admin"
	"github.com/pocket-arena/sparecast/internal/operations/config"
	"github.com/pocket-arena/sparecast/internal/tools/localcluster"
)

func (c *testCluster) listProblems(title string) []admin.Problem {
	return slices.DeleteFunc(c.getStatus().Problems, func(problem admin.Problem) bool { return problem.Title != title })
}

// changeExpiry returns the certificate of subject with another expiry.
func changeExpiry(t *testing.T, subject, authority pki.KeyPair, expiry time.Time) string {
	pair, err := tls.X509KeyPair(subject.Certificate, subject.Key)
	require.NoError(t, err)
	issuer, err := tls.X509KeyPair(authority.Certificate, authority.Key)
	require.NoError(t, err)
	pair.Leaf.NotAfter = expiry
	data, err := x509.CreateCertificate(rand.Reader, pair.Leaf, issuer.Leaf, pair.Leaf.PublicKey, issuer.PrivateKey)
	require.NoError(t, err)
	return string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: data}))
}

// The servers' certificate also has a host that their copy of the authority does not permit, as after 'init --add'.
func TestExpiringCertificatesAreReported(t *testing.T) {
	t.Parallel()
	const day = 24 * time.Hour
	authority, err := pki.CreateAuthority("test")
	require.NoError(t, err)
	issued, err := pki.IssueServer(authority, "server", []string{"127.0.0.1", "added.example"})
	require.NoError(t, err)
	expiries := map[string]time.Time{"tls.ca": time.Now().Add(89 * day), "tls.certificate": time.Now().Add(day)}
	output := &testCluster{t: t, directory: t.TempDir()}
	files := config.TLS{
		CA:          output.writeFile("ca.crt", changeExpiry(t, authority, authority, expiries["tls.ca"])),
		Certificate: output.writeFile("server.crt", changeExpiry(t, issued, authority, expiries["tls.certificate"])),
		Key:         output.writeFile("server.key", string(issued.Key)),
	}
	c := startCluster(t, localcluster.Options{TLS: true}, func(configuration *config.Config) {
		files.PublicCertificate, files.PublicKey = configuration.TLS.Certificate, configuration.TLS.Key // The test's clients trust it.
		configuration.TLS = files
	})

	var problems []admin.Problem
	c.waitUntil("the status names all servers", func() bool {
		problems = c.listProblems("Certificate expires")
		return len(problems) == 2 && strings.Contains(problems[0].Text, "server-1, server-2 and server-3, tls.certificate")
	})
	require.Equal(t, admin.SeverityCritical, problems[0].Severity)
	require.Equal(t, admin.SeverityWarning, problems[1].Severity)
	require.Contains(t, problems[1].Text, "tls.ca")
	server := c.GetServers()[0]
	for key, expiry := range expiries {
		require.Contains(t, c.fetchURL(server.URL+"/metrics").body, fmt.Sprintf("sparecast_certificate_expiry_timestamp_seconds{key=%q} %g\n", key, float64(expiry.Unix())))
		c.waitForLog(server.Process, "key="+key+" expiry=")
	}
}

func TestDifferingSettingsAreReportedUntilTheRollingRestartEnds(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Options{})
	require.Empty(t, c.getStatus().SettingConflicts)
	secretPath := c.writeFile("origin.secret", originSecret)
	restartServer := func(server *localcluster.Server) {
		require.NoError(t, server.Stop(t.Context()))
		server.Command = append(server.Command, "--set=retention=5m", "--set=secrets.origin_secret_file="+secretPath)
		require.NoError(t, server.Start())
		c.waitUntil(server.Name+" is ready", func() bool { return c.fetchURL(server.URL+"/readyz").status == http.StatusOK })
	}
	hasConflictCount := func(server *localcluster.Server, count int) bool {
		return strings.Contains(c.fetchURL(server.URL+"/metrics", originSecretHeader, originSecret).body, fmt.Sprintf("\nsparecast_cluster_setting_conflicts %d\n", count))
	}
	servers := c.GetServers()

	restartServer(servers[0])
	for _, server := range servers {
		c.waitUntil(server.Name+" counts both conflicts", func() bool { return hasConflictCount(server, 2) })
		c.waitForLog(server.Process, "key=retention")
	}
	c.waitUntil("the status names the servers", func() bool {
		problems := c.listProblems("Settings differ")
		require.NotContains(t, fmt.Sprint(problems), originSecret)
		return len(problems) == 2 && strings.HasPrefix(problems[0].Text, "retention is 2m0s on server-2 and server-3, but 5m0s on server-1.")
	})

	restartServer(servers[1])
	restartServer(servers[2])
	c.waitUntil("no conflict remains", func() bool { return len(c.listProblems("Settings differ")) == 0 && hasConflictCount(servers[0], 0) })
}
