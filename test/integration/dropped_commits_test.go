package integration

import (
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/operations/admin"
	"github.com/pocket-arena/sparecast/internal/tools/localcluster"
)

func TestRunningServerAppliesChangesAfterARecoveryFromAnOldDisk(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Options{ServerCount: 2})
	member, client := c.GetServers()[0], c.GetServers()[1]
	token, err := c.Admin.CreateToken(t.Context(), admin.TokenRequest{Role: "admin"})
	require.NoError(t, err)
	directory, old := filepath.Join(member.Config.DataDirectory, "metadata"), c.getPath("old-metadata")
	member.Kill()
	require.NoError(t, os.CopyFS(old, os.DirFS(directory)))
	require.NoError(t, member.Start())
	c.waitUntilReady()
	for range 200 { // More revisions than the recovered store commits before the revocation.
		c.createChannel("dropped")
	}
	member.Kill()
	require.NoError(t, os.RemoveAll(directory))
	require.NoError(t, os.Rename(old, directory))
	require.NoError(t, member.Start())

	getStatusCode := func(method, address, secret string) int {
		return c.sendRequest(method, address, "", "Authorization", "Bearer "+secret).status
	}
	c.waitUntil("the token is revoked", func() bool {
		return getStatusCode(http.MethodDelete, member.URL+"/v1/tokens/"+token.ID, c.AdminToken) == http.StatusNoContent
	})
	c.waitUntilReady()
	c.createChannel("created")
	c.waitUntil("the running server refuses the token", func() bool {
		return getStatusCode(http.MethodGet, client.URL+"/v1/tokens", token.Secret) == http.StatusUnauthorized
	})
	require.Equal(t, http.StatusNotFound, getStatusCode(http.MethodGet, client.URL+"/v1/channels/dropped", c.AdminToken))
}
