package integration

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/operations/admin"
	"github.com/pocket-arena/sparecast/internal/tools/localcluster"
)

// The steps are those of "When something fails" in docs/operations.md.
func TestRecoveryFromPermanentQuorumLoss(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Options{})
	servers, streamKey := c.GetServers(), c.createChannel("finals")
	survivor := servers[0]
	c.uploadSegment(survivor.URL, "finals", streamKey, 0)
	oldPaths := c.waitForSegments(survivor.URL, "finals", 1)

	for _, lost := range servers[1:] {
		require.NoError(t, lost.Wipe())
	}
	c.waitUntil("the survivor reports the loss", func() bool { return !c.getStatus().HasQuorum })
	require.Equal(t, http.StatusServiceUnavailable, c.fetchURL(survivor.URL+getPlaylistPath("finals", "source")).status)

	// Replacements with the same names and addresses recover the channels from the survivor's log.
	for _, replacement := range servers[1:] {
		require.NoError(t, replacement.Start())
	}
	c.waitUntilReady()
	c.uploadSegment(servers[1].URL, "finals", streamKey, 1)
	require.Equal(t, oldPaths[0], c.waitForSegments(servers[2].URL, "finals", 2)[0])

	// With every disk lost, the backup remains.
	oldPaths = c.waitForSegments(survivor.URL, "finals", 2)
	c.runCommand("backup", c.getPath("backup.json"))
	for _, lost := range servers {
		require.NoError(t, lost.Wipe())
	}
	for _, replacement := range servers {
		require.NoError(t, replacement.Start())
	}
	c.waitUntilReady()
	require.Equal(t, http.StatusNotFound, c.sendSegment(survivor.URL, "finals", streamKey, 0).status)
	c.runCommand("restore", c.getPath("backup.json"))
	c.uploadSegment(survivor.URL, "finals", streamKey, 0)
	require.NotContains(t, oldPaths, c.waitForSegments(survivor.URL, "finals", 1)[0])
}

// The steps are those of "Resume without a lost member" in docs/metadata.md.
func TestOperatorResumesAfterAPowerLoss(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Options{})
	servers, streamKey := c.GetServers(), c.createChannel("finals")
	revoked, err := c.Admin.CreateToken(t.Context(), admin.TokenRequest{Role: "admin"})
	require.NoError(t, err)
	require.NoError(t, c.Admin.RevokeToken(t.Context(), revoked.ID))
	c.uploadSegment(servers[0].URL, "finals", streamKey, 0)
	oldPaths := c.waitForSegments(servers[0].URL, "finals", 1)
	c.waitUntil("the server has saved the revocation", func() bool {
		return strings.Contains(c.readFile(filepath.Join(servers[0].Config.DataDirectory, "admin-tokens-v2.json")), "revoked_at")
	})
	recoverURL := servers[0].URL + "/v1/metadata/recover?accept_data_loss="
	require.Equal(t, http.StatusConflict, c.sendRequest(http.MethodPost, recoverURL+"true", "", "Authorization", "Bearer "+c.AdminToken).status)
	for _, server := range servers {
		require.NoError(t, server.Pause())
	}
	for _, server := range servers {
		server.Kill()
	}
	for _, server := range servers[:2] {
		require.NoError(t, server.Start())
	}

	var status admin.Status
	c.waitUntil("the status asks for an operator", func() bool {
		status, _ = c.Admin.GetStatus(t.Context())
		return status.Metadata.NeedsOperator
	})
	require.Contains(t, status.Metadata.Problem, servers[2].Name)
	for _, member := range status.Metadata.Members {
		require.Equal(t, admin.EtcdLagging, member.Role, "%s votes", member.Name)
	}
	c.runCommand("status")
	c.waitUntil("the alert's metric is set", func() bool {
		return strings.Contains(c.fetchURL(servers[0].URL+"/metrics").body, "\nsparecast_metadata_needs_operator 1\n")
	})
	require.Equal(t, http.StatusServiceUnavailable, c.sendRequest(http.MethodPost, recoverURL+"true", "", "Authorization", "Bearer "+revoked.Secret).status)
	require.Equal(t, http.StatusBadRequest, c.sendRequest(http.MethodPost, recoverURL, "", "Authorization", "Bearer "+c.AdminToken).status)

	c.runCommand("server", "recover", "--accept-data-loss")
	for _, server := range servers[:2] {
		require.NoError(t, server.WaitUntilReady(t.Context()))
	}
	c.uploadSegment(servers[1].URL, "finals", streamKey, 1)
	require.Equal(t, oldPaths[0], c.waitForSegments(servers[0].URL, "finals", 2)[0])
}

// Release 0.2 has saved no admin tokens, so the configured one may be revoked.
func TestRecoveryWithoutSavedTokensNeedsTheClusterSecret(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Options{})
	servers := c.GetServers()
	for _, server := range servers {
		require.NoError(t, server.Pause())
	}
	for _, server := range servers {
		server.Kill()
	}
	for _, server := range servers[:2] {
		require.NoError(t, os.RemoveAll(filepath.Join(server.Config.DataDirectory, "admin-tokens-v2.json")))
		require.NoError(t, server.Start())
	}
	c.waitUntil("the status asks for an operator", func() bool {
		status, _ := c.Admin.GetStatus(t.Context())
		return status.Metadata.NeedsOperator
	})
	for _, proof := range []string{"", admin.ComputeRecoveryProof("another secret")} {
		response := c.sendRequest(http.MethodPost, servers[0].URL+"/v1/metadata/recover?accept_data_loss=true", "", "Authorization", "Bearer "+c.AdminToken, admin.RecoveryProofHeader, proof)
		require.Equal(t, http.StatusServiceUnavailable, response.status)
		require.Contains(t, response.body, "cluster.secret")
	}
	c.runCommand("server", "recover", "--accept-data-loss")
	require.NoError(t, servers[0].WaitUntilReady(t.Context()))
}

func (c *testCluster) waitUntilReady() {
	c.t.Helper()
	for _, server := range c.GetServers() {
		c.waitUntil(server.Name+" is ready", func() bool { return server.IsReady(c.t.Context()) })
	}
}
