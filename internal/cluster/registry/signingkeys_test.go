package registry

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/cluster/kv/kvtest"
)

func TestSigningKeysAreRestoredUnderAnotherClusterSecret(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		startWithSecret := func(secret string) testServer {
			return startServer(t, kvtest.NewStore(), func(options *Options) { options.ClusterSecret = secret })
		}
		original, restored := startWithSecret("first"), startWithSecret("second")
		_, _, err := original.CreateSigningKey(t.Context(), "not PEM", "")
		require.ErrorContains(t, err, "public_key must be")
		generated, privateKey, err := original.CreateSigningKey(t.Context(), "", "")
		require.NoError(t, err)
		imported, _, err := original.CreateSigningKey(t.Context(), generated.PublicKey+"more text", "")
		require.NoError(t, err)
		require.Equal(t, generated.PublicKey, imported.PublicKey)
		selectedID, _, err := original.SelectPrivateKey(t.Context())
		require.NoError(t, err)
		require.Equal(t, generated.ID, selectedID, "an imported key cannot sign")
		require.NoError(t, original.RevokeSigningKey(t.Context(), imported.ID))
		require.ErrorIs(t, original.RevokeSigningKey(t.Context(), "unknown"), ErrNotFound)

		backup, err := original.CreateBackup(t.Context())
		require.NoError(t, err)
		_, err = restored.Restore(t.Context(), backup, RestoreOptions{OnConflict: ConflictFail})
		require.NoError(t, err)
		keys, err := restored.ListSigningKeys(t.Context())
		require.NoError(t, err)
		require.Equal(t, backup.SigningKeys, keys)
		publicKey, err := restored.FindSigningKey(t.Context(), generated.ID)
		require.NoError(t, err)
		require.True(t, privateKey.PublicKey.Equal(publicKey))
		publicKey, err = restored.FindSigningKey(t.Context(), imported.ID)
		require.NoError(t, err)
		require.Nil(t, publicKey)
		selectedID, _, err = restored.SelectPrivateKey(t.Context())
		require.NoError(t, err)
		require.NotEqual(t, generated.ID, selectedID)
	})
}
