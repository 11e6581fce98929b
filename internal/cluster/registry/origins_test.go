package registry

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/cluster/kv/kvtest"
)

func TestRestoreKnowsAChannelByItsOrigin(t *testing.T) {
	runWithServers(t, func(t *testing.T, _ *kvtest.Store, original, _ testServer) {
		ctx, overwrite := t.Context(), RestoreOptions{OnConflict: ConflictOverwrite}
		oldKey := original.putChannel(t, "news", ChannelUpdate{}).StreamKey
		backup := original.createBackup(t)
		earlierFormat := backup
		earlierFormat.ChannelOrigins = nil
		for _, saved := range []Backup{backup, earlierFormat} {
			restored := startServer(t, kvtest.NewStore())
			require.NoError(t, getError(restored.Restore(ctx, saved, overwrite)))
			require.NoError(t, getError(restored.RotateStreamKey(ctx, "news", anyPresent)))
			ids, err := restored.MatchChannels(ctx, saved)
			require.NoError(t, err)
			require.Len(t, ids, 1)
		}

		unrelated := startServer(t, kvtest.NewStore())
		unrelated.putChannel(t, "news", ChannelUpdate{})
		require.ErrorContains(t, getError(unrelated.Restore(ctx, backup, overwrite)), "another channel than the backup's")

		require.NoError(t, getError(original.DeleteChannel(ctx, "news", anyPresent)))
		original.putChannel(t, "news", ChannelUpdate{Precondition: Precondition{RequiresAbsence: true}})
		for _, saved := range []Backup{backup, earlierFormat} {
			require.ErrorIs(t, getError(original.Restore(ctx, saved, overwrite)), ErrConflict)
			ids, err := original.MatchChannels(ctx, saved)
			require.NoError(t, err)
			require.Empty(t, ids)
		}
		overwrite.RevivesDeleted = true
		require.ErrorContains(t, getError(original.Restore(ctx, backup, overwrite)), "deleted and created again")
		require.ErrorIs(t, getError(original.FindChannelByKey(ctx, oldKey)), channel.ErrInvalidKey)
	})
}

// Without origins or a tombstone, the name's next owner looks like the same channel after a rotation of its key.
func TestBackupWithoutOriginsOpensNoLaterChannelOfTheName(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		a := startServer(t, kvtest.NewStore())
		oldKey := a.putChannel(t, "news", ChannelUpdate{}).StreamKey
		backup := a.createBackup(t)
		backup.ChannelOrigins = nil
		require.NoError(t, getError(a.DeleteChannel(t.Context(), "news", anyPresent)))
		time.Sleep(tombstoneLifetime + time.Minute)
		a.deleteExpiredTombstones(t.Context())
		a.putChannel(t, "news", ChannelUpdate{Precondition: Precondition{RequiresAbsence: true}})
		require.ErrorContains(t, getError(a.Restore(t.Context(), backup, RestoreOptions{OnConflict: ConflictOverwrite})), "--revive")
		require.ErrorIs(t, getError(a.FindChannelByKey(t.Context(), oldKey)), channel.ErrInvalidKey, "the deleted channel's key opens its successor")
	})
}

func TestDelayedRestoreLoosensNothing(t *testing.T) {
	for name, write := range map[string]versionedWrite{"ban": ban, "rotation": rotateKey, "deletion": deleteChannel} {
		runWithServers(t, func(t *testing.T, store *kvtest.Store, a, _ testServer) {
			key := a.putChannel(t, "news", ChannelUpdate{}).StreamKey
			backup, seen := a.createBackup(t), a.GetVersion()
			restore := func(versions ...Version) error {
				return getError(a.Restore(t.Context(), backup, RestoreOptions{OnConflict: ConflictOverwrite, RevivesDeleted: true, Precondition: &Precondition{Versions: versions}}))
			}
			require.NoError(t, restore(), name)
			require.NoError(t, write.send(t.Context(), a, anyPresent), name)
			revision := store.GetRevision()
			require.ErrorIs(t, restore(), ErrPreconditionRequired, name)
			require.ErrorIs(t, restore(seen), ErrPreconditionFailed, name)
			require.Equal(t, revision, store.GetRevision(), name)
			require.NoError(t, restore(a.GetVersion()), name)
			require.NoError(t, getError(a.FindChannelByKey(t.Context(), key)), name)
		})
	}
}
