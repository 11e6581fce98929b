package integration

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/cluster/registry"
	"github.com/pocket-arena/sparecast/internal/operations/admin"
	"github.com/pocket-arena/sparecast/internal/operations/config"
	"github.com/pocket-arena/sparecast/internal/tools/knownbug"
	"github.com/pocket-arena/sparecast/internal/tools/localcluster"
)

// The servers have their own copy of the first admin token, which the operator never replaces.
func TestEmptiedClusterRefusesARevokedTokenInItsFiles(t *testing.T) {
	t.Parallel()
	for name, isWritable := range map[string]bool{"writable directory": true, "unwritable directory": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			serverDirectory := t.TempDir()
			revocationsPath := filepath.Join(serverDirectory, registry.RevocationsFileName)
			if !isWritable {
				require.NoError(t, os.Mkdir(revocationsPath, 0o700)) // Permissions would not stop root.
			}
			var operatorTokenPath string
			c := startCluster(t, localcluster.Options{}, func(configuration *config.Config) {
				operatorTokenPath, configuration.Secrets.AdminTokenFile = configuration.Secrets.AdminTokenFile, filepath.Join(serverDirectory, "admin.token")
				secret, err := os.ReadFile(operatorTokenPath)
				require.NoError(t, err)
				require.NoError(t, os.WriteFile(configuration.Secrets.AdminTokenFile, secret, 0o600))
			})
			requireStatusEverywhere := func(token string, expected int) {
				t.Helper()
				for _, url := range c.GetURLs() {
					var answer response
					c.waitUntil("the server answers", func() bool {
						answer = c.sendRequestWithToken(http.MethodGet, url+"/v1/tokens", "", token)
						return answer.status != http.StatusServiceUnavailable
					})
					require.Equal(t, expected, answer.status, answer.body)
				}
			}
			requireStatusEverywhere(c.AdminToken, map[bool]int{true: http.StatusOK, false: http.StatusUnauthorized}[isWritable])
			c.runCommand("status")
			requireStatusEverywhere(c.AdminToken, http.StatusOK)
			c.runCommand("channel", "create", "news")

			created, err := c.Admin.CreateToken(t.Context(), admin.TokenRequest{Role: registry.RoleAdmin})
			require.NoError(t, err)
			newToken := created.Secret
			require.NoError(t, os.WriteFile(operatorTokenPath, []byte(newToken), 0o600))
			oldID, backupPath := registry.ComputeTokenID(c.AdminToken), filepath.Join(t.TempDir(), "backup.json")
			c.runCommand("backup", backupPath) // It lacks the revocation.
			c.runCommand("token", "revoke", oldID)
			c.waitUntil("a server has recorded the revocation", func() bool { return !isWritable || strings.Contains(c.readFile(revocationsPath), oldID) })

			for _, server := range c.GetServers() {
				server.Kill()
				require.NoError(t, server.Wipe())
			}
			for _, server := range c.GetServers() {
				require.NoError(t, server.Start())
			}
			c.waitUntilReady()
			requireStatusEverywhere(c.AdminToken, http.StatusUnauthorized)
			c.runCommand("restore", backupPath)
			requireStatusEverywhere(newToken, http.StatusOK)
			c.runCommand("channel", "get", "news")
			requireStatusEverywhere(c.AdminToken, http.StatusUnauthorized)
		})
	}
}

// The server cannot tell whether the token was revoked before its disk was emptied.
func TestEmptyClusterWithReadOnlySecretsAcceptsItsAdminToken(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "the configured token gets status 401", func(t *testing.T) {
		serverDirectory := t.TempDir()
		require.NoError(t, os.Mkdir(filepath.Join(serverDirectory, registry.RevocationsFileName), 0o700)) // Permissions would not stop root.
		c := startCluster(t, localcluster.Options{}, func(configuration *config.Config) {
			secret, err := os.ReadFile(configuration.Secrets.AdminTokenFile)
			require.NoError(t, err)
			configuration.Secrets.AdminTokenFile = filepath.Join(serverDirectory, "admin.token")
			require.NoError(t, os.WriteFile(configuration.Secrets.AdminTokenFile, secret, 0o600))
		})
		var status int
		c.waitUntil("the server answers", func() bool {
			status = c.sendRequestWithToken(http.MethodGet, c.GetURLs()[0]+"/v1/tokens", "", c.AdminToken).status
			return status != http.StatusServiceUnavailable
		})
		require.Equal(t, http.StatusOK, status, "the configured token gets status %d", status)
	})
}
