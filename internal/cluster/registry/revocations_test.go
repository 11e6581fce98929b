package registry

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/cluster/kv/kvtest"
)

func TestRecordedRevocationOfASigningKeyOutlastsAnOlderBackup(t *testing.T) {
	runWithServers(t, func(t *testing.T, _ *kvtest.Store, _, _ testServer) {
		ctx, original := t.Context(), startServer(t, kvtest.NewStore(), func(options *Options) { options.ClusterSecret = "secret" })
		key, _, err := original.CreateSigningKey(ctx, "", "")
		require.NoError(t, err)
		backup, changed := original.createBackup(t), original.GetAccessChange()
		require.NoError(t, original.RevokeSigningKey(ctx, key.ID))
		<-changed // Servers then write their files.
		revocations := original.GetRevocations()

		seeded := startServer(t, kvtest.NewStore(), func(options *Options) { options.Seed.Revocations = revocations })
		require.NoError(t, getError(seeded.Restore(ctx, backup, RestoreOptions{OnConflict: ConflictFail})))
		informedLater := startServer(t, kvtest.NewStore())
		require.NoError(t, getError(informedLater.Restore(ctx, backup, RestoreOptions{OnConflict: ConflictFail})))
		require.NoError(t, informedLater.AddRevocations(ctx, revocations))
		for _, restored := range []testServer{seeded, informedLater} {
			publicKey, err := restored.FindSigningKey(ctx, key.ID)
			require.NoError(t, err)
			require.Nil(t, publicKey)
		}
	})
}

func TestRevocationsLeaveAnAdminTokenWithoutExpiry(t *testing.T) {
	runWithServers(t, func(t *testing.T, _ *kvtest.Store, a, _ testServer) {
		ctx, revoked := t.Context(), Revocation{RevokedAt: time.Now()}
		second, _, err := a.CreateToken(ctx, Token{Role: RoleAdmin})
		require.NoError(t, err)
		require.ErrorIs(t, a.AddRevocations(ctx, Revocations{ComputeTokenID(testAdminToken): revoked, second.ID: revoked}), ErrConflict)
		require.Empty(t, a.GetRevocations())
		require.NoError(t, a.AddRevocations(ctx, Revocations{second.ID: revoked}))
		require.ErrorIs(t, a.AddRevocations(ctx, Revocations{ComputeTokenID(testAdminToken): revoked}), ErrConflict)
		require.NoError(t, a.AuthenticateAdmin(ctx, testAdminToken))
	})
}
