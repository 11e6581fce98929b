package integration

import (
	"crypto/tls"
	"encoding/pem"
	"net/http"
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/cluster/pki"
	"github.com/pocket-arena/sparecast/internal/operations/admin"
	"github.com/pocket-arena/sparecast/internal/operations/config"
	"github.com/pocket-arena/sparecast/internal/tools/localcluster"
)

func TestSIGHUPReloadsTheClusterCertificateAndTheConfiguration(t *testing.T) {
	t.Parallel()
	files := &testCluster{t: t, directory: t.TempDir()}
	authority, err := pki.CreateAuthority("renewing")
	require.NoError(t, err)
	foreignAuthority, err := pki.CreateAuthority("foreign")
	require.NoError(t, err)
	issueCertificate := func(authority pki.KeyPair, host string) (certificateDER []byte) {
		issued, err := pki.IssueServer(authority, "server", []string{"localhost", host, "127.0.0.2", "127.0.0.3"})
		require.NoError(t, err)
		files.writeFile("server.crt", string(issued.Certificate))
		files.writeFile("server.key", string(issued.Key))
		block, _ := pem.Decode(issued.Certificate)
		return block.Bytes
	}
	c := startCluster(t, localcluster.Options{TLS: true}, func(configuration *config.Config) {
		files.writeFile("server.crt", files.readFile(configuration.TLS.Certificate))
		files.writeFile("server.key", files.readFile(configuration.TLS.Key))
		configuration.TLS = config.TLS{
			CA:          files.writeFile("ca.crt", files.readFile(configuration.TLS.CA)+string(authority.Certificate)),
			Certificate: files.getPath("server.crt"), Key: files.getPath("server.key"),
		}
	})
	server := c.GetServers()[0]
	issueCertificate(foreignAuthority, "127.0.0.1")
	require.NoError(t, syscall.Kill(server.GetPID(), syscall.SIGHUP))
	c.waitForLog(server.Process, "the authority in use does not accept it")
	c.runCommand("status")

	renewed := issueCertificate(authority, "127.0.0.1")
	edits := strings.NewReplacer("level: INFO", "level: DEBUG", "retention: 2m0s", "retention: 7m", "drain_timeout: 5s", "drain_timeout: 6s")
	require.NoError(t, os.WriteFile(server.ConfigPath, []byte(edits.Replace(c.readFile(server.ConfigPath))), 0o600))
	require.NoError(t, syscall.Kill(server.GetPID(), syscall.SIGHUP))
	c.waitForLog(server.Process, "received SIGHUP and reloaded")
	require.Contains(t, c.readFile(server.LogPath), "keys=[drain_timeout]")
	client, err := pki.LoadMutualConfig(files.getPath("ca.crt"), files.getPath("server.crt"), files.getPath("server.key"))
	require.NoError(t, err)
	client.ServerName = "localhost"
	listen := server.Config.Listen
	for _, address := range []string{listen.HTTP, listen.RTMPS, listen.Peer, listen.EtcdClient, listen.EtcdPeer} {
		conn, err := tls.Dial("tcp", address, client)
		require.NoError(t, err)
		require.Equal(t, renewed, conn.ConnectionState().PeerCertificates[0].Raw, address)
		require.NoError(t, conn.Close())
	}
	c.waitUntil("the log has debug records", func() bool {
		c.fetchURL(strings.Replace(server.URL, "https", "http", 1))
		return strings.Contains(c.readFile(server.LogPath), "level=DEBUG")
	})
	api, err := admin.NewClient(admin.ClientOptions{Servers: []string{server.URL}, Token: c.AdminToken, HTTPClient: &http.Client{Transport: &http.Transport{TLSClientConfig: client}}})
	require.NoError(t, err)
	settings, err := api.GetSettings(t.Context())
	require.NoError(t, err)
	require.Equal(t, "7m0s", settings["retention"])

	other := c.GetServers()[1] // It makes new connections, with the renewed certificate on both ends.
	require.NoError(t, other.Stop(t.Context()))
	require.NoError(t, other.Start())
	c.waitUntil("the restarted server has joined", func() bool { return strings.Count(c.readFile(other.LogPath), "server started") == 2 })
}

func TestWebhookIsSetWithoutARestartAndReportsPublishers(t *testing.T) {
	t.Parallel()
	site := startReceiver(t)
	c := startCluster(t, localcluster.Options{}, func(configuration *config.Config) { configuration.Secrets.WebhookSecretFile = site.secretPath })
	c.runCommand("settings", "set", "webhook.url="+site.url)
	baseURL := c.GetURLs()[0]
	c.startWorkers(baseURL, 2, 1)
	c.uploadSegment(baseURL, "news", c.createChannel("news"), 0)
	c.waitForEvent(site, "news", channel.EventStarted)
	require.Equal(t, http.StatusUnauthorized, c.sendRequestWithToken(http.MethodPut, baseURL+"/v1/ingest/news/b/0", "", "wrong-key").status)
	require.Contains(t, c.waitForEvent(site, "news", channel.EventRefused).Reason, "stream key")
	c.waitForEvent(site, "news", channel.EventStarving)
}
