package cli

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/cluster/registry"
	"github.com/pocket-arena/sparecast/internal/operations/admin/admintest"
)

const testJoinToken = "join-token-for-tests"

// enterOperatorDirectory selects a directory like that of init, with the files of one server.
func enterOperatorDirectory(t *testing.T) {
	t.Chdir(t.TempDir())
	t.Setenv("SPARECAST_CLIENT", "client.yaml")
	require.NoError(t, os.Mkdir("a", 0o700))
	for name, content := range map[string]string{
		"client.yaml": "admin_token_file: admin.token", "cluster.secret": admintest.ClusterSecret,
		"admin.token": admintest.Token, "join.token": testJoinToken, filepath.Join("a", "join.token"): testJoinToken,
	} {
		require.NoError(t, os.WriteFile(name, []byte(content), 0o600))
	}
}

func selectEmptyCluster(t *testing.T) *admintest.Server {
	server := admintest.StartWithSeed(t, registry.Seed{})
	t.Setenv("SPARECAST_SERVER", server.URL)
	return server
}

func TestFirstCommandSeedsAnEmptyClusterWithValidTokens(t *testing.T) {
	enterOperatorDirectory(t)
	server := selectEmptyCluster(t)
	requireSuccess(t, "channel create news")
	_, err := server.Registry.AuthenticateWorker(t.Context(), testJoinToken)
	require.NoError(t, err)

	requireSuccess(t, "token revoke "+registry.ComputeTokenID(testJoinToken))
	revocations, err := openRevocations("a").Read()
	require.NoError(t, err)
	require.False(t, revocations.IsValid(testJoinToken), "beside the server's copy")
	server = selectEmptyCluster(t)
	requireSuccess(t, "channel list")
	_, err = server.Registry.AuthenticateWorker(t.Context(), testJoinToken)
	require.ErrorIs(t, err, registry.ErrInvalidToken)
}

func TestSeedNeedsTheClusterSecretAndAnEmptyCluster(t *testing.T) {
	enterOperatorDirectory(t)
	t.Setenv("SPARECAST_SERVER", admintest.StartWithSeed(t, registry.Seed{AdminToken: "another-admin-token"}).URL)
	requireFailure(t, "channel list", "status 401")

	selectEmptyCluster(t)
	require.NoError(t, os.WriteFile("cluster.secret", []byte("secret-of-another-cluster"), 0o600))
	requireFailure(t, "channel list", "not signed with this cluster's secret")
	require.NoError(t, os.Remove("cluster.secret"))
	requireFailure(t, "channel list", "cannot add the tokens")
}
