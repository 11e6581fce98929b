package cli

import (
	"encoding/json"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/cluster/registry"
	"github.com/pocket-arena/sparecast/internal/operations/admin"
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
	seeded := selectEmptyCluster(t)
	require.NoError(t, seeded.Registry.AddSeed(t.Context(), registry.Seed{AdminToken: "another-admin-token"}))
	requireFailure(t, "channel list", "status 401")

	selectEmptyCluster(t)
	require.NoError(t, os.WriteFile("cluster.secret", []byte("secret-of-another-cluster"), 0o600))
	requireFailure(t, "channel list", "not signed with this cluster's secret")
	require.NoError(t, os.Remove("cluster.secret"))
	requireFailure(t, "channel list", "cannot add the tokens")
}

// rotateToken follows docs/operations.md: the operator's file is replaced before the revocation.
func rotateToken(t *testing.T, path, flags, oldSecret string) (newSecret string) {
	var created admin.CreatedToken
	require.NoError(t, json.Unmarshal([]byte(requireSuccess(t, "token create --json "+flags)), &created))
	require.NoError(t, os.WriteFile(path, []byte(created.Secret), 0o600))
	requireSuccess(t, "token revoke "+registry.ComputeTokenID(oldSecret))
	return created.Secret
}

func TestRestoreAfterARotationLeavesOnlyTheNewTokensValid(t *testing.T) {
	const thirdToken = "admin-token-of-another-operator"
	for name, serverSeed := range map[string]registry.Seed{
		"read-only servers":                  {},
		"servers that missed the revocation": {AdminToken: admintest.Token, JoinToken: testJoinToken},
		"servers that recorded it": {AdminToken: thirdToken, JoinToken: testJoinToken,
			Revocations: registry.Revocations{registry.ComputeTokenID(testJoinToken): {RevokedAt: time.Now()}}},
	} {
		t.Run(name, func(t *testing.T) {
			enterOperatorDirectory(t)
			selectEmptyCluster(t)
			requireSuccess(t, "backup backup.json")
			adminToken := rotateToken(t, "admin.token", "--admin", admintest.Token)
			joinToken := rotateToken(t, "join.token", "--pool default", testJoinToken)

			server := admintest.StartWithSeed(t, serverSeed)
			t.Setenv("SPARECAST_SERVER", server.URL)
			for _, line := range []string{"channel list", "restore backup.json"} {
				requireSuccess(t, line)
				require.NoError(t, server.Registry.AuthenticateAdmin(t.Context(), adminToken), line)
				require.ErrorIs(t, server.Registry.AuthenticateAdmin(t.Context(), admintest.Token), registry.ErrInvalidToken, line)
				_, err := server.Registry.AuthenticateWorker(t.Context(), joinToken)
				require.NoError(t, err, line)
				_, err = server.Registry.AuthenticateWorker(t.Context(), testJoinToken)
				require.ErrorIs(t, err, registry.ErrInvalidToken, line)
			}
		})
	}
}

func TestRestoreSendsTheRevocationsToAClusterThatIsSeededAlready(t *testing.T) {
	enterOperatorDirectory(t)
	lost := selectEmptyCluster(t)
	created, secret, err := lost.Registry.CreateToken(t.Context(), registry.Token{Role: registry.RoleJoin, Pool: "ci"})
	require.NoError(t, err)
	requireSuccess(t, "backup backup.json")
	requireSuccess(t, "token revoke "+created.ID)

	server := selectEmptyCluster(t)
	require.NoError(t, server.Registry.AddSeed(t.Context(), registry.Seed{AdminToken: admintest.Token}))
	requireSuccess(t, "restore backup.json")
	_, err = server.Registry.AuthenticateWorker(t.Context(), secret)
	require.ErrorIs(t, err, registry.ErrInvalidToken)
}
