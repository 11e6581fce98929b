package registry

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/cluster/kv/kvtest"
)

func (s testServer) createBackup(t *testing.T) Backup {
	backup, err := s.CreateBackup(t.Context())
	require.NoError(t, err)
	return backup
}

func TestRestoreKeepsSecretsAndDrawsNewIDs(t *testing.T) {
	runWithServers(t, func(t *testing.T, _ *kvtest.Store, original, _ testServer) {
		ctx := t.Context()
		created := original.putChannel(t, "news", ChannelUpdate{Priority: new(3)})
		_, secret, err := original.CreateToken(ctx, Token{Role: RoleJoin, Pool: "ci"})
		require.NoError(t, err)
		require.NoError(t, original.RevokeToken(ctx, ComputeTokenID(testJoinToken)))

		restored := startServer(t, kvtest.NewStore())
		result, err := restored.Restore(ctx, original.createBackup(t), ConflictFail)
		require.NoError(t, err)
		require.Equal(t, RestoreResult{Created: 3, Unchanged: 2, Overwritten: 1}, result)
		found, err := restored.FindChannelByKey(ctx, created.StreamKey)
		require.NoError(t, err)
		require.Equal(t, 3, found.Priority)
		require.NotEqual(t, created.Channel.ID, found.ID)
		require.NoError(t, getError(restored.AuthenticateWorker(ctx, secret)))
		require.ErrorIs(t, getError(restored.AuthenticateWorker(ctx, testJoinToken)), ErrInvalidToken)
	})
}

func TestRestoreAppliesTheConflictPolicy(t *testing.T) {
	runWithServers(t, func(t *testing.T, store *kvtest.Store, a, _ testServer) {
		ctx := t.Context()
		a.putChannel(t, "deleted", ChannelUpdate{})
		a.putChannel(t, "watched", ChannelUpdate{})
		oldKey := a.putChannel(t, "rotated", ChannelUpdate{}).StreamKey
		backup := a.createBackup(t)
		require.NoError(t, a.DeleteChannel(ctx, "deleted"))
		a.putChannel(t, "watched", ChannelUpdate{Viewers: new(9)})
		require.NoError(t, getError(a.RotateStreamKey(ctx, "rotated")))
		require.NoError(t, a.RevokeToken(ctx, ComputeTokenID(testJoinToken)))

		revision := store.GetRevision()
		require.ErrorContains(t, getError(a.Restore(ctx, backup, ConflictFail)), "channel rotated exists")
		require.Equal(t, revision, store.GetRevision())
		result, err := a.Restore(ctx, backup, ConflictSkip)
		require.NoError(t, err)
		require.Equal(t, RestoreResult{Created: 1, Unchanged: 4, Skipped: 1}, result)
		require.ErrorIs(t, getError(a.FindChannelByKey(ctx, oldKey)), channel.ErrInvalidKey)
		require.NoError(t, getError(a.Restore(ctx, backup, ConflictOverwrite)))
		require.NoError(t, getError(a.FindChannelByKey(ctx, oldKey)))
		require.ErrorIs(t, getError(a.AuthenticateWorker(ctx, testJoinToken)), ErrInvalidToken)

		require.NoError(t, a.DeleteChannel(ctx, "rotated"))
		a.putChannel(t, "renamed", ChannelUpdate{StreamKey: &oldKey})
		require.ErrorContains(t, getError(a.Restore(ctx, backup, ConflictOverwrite)), "belongs to another channel")
	})
}

func TestInvalidBackupChangesNothingAndInterruptedRestoreResumes(t *testing.T) {
	runWithServers(t, func(t *testing.T, store *kvtest.Store, a, _ testServer) {
		backup := Backup{Version: BackupVersion}
		for index := range 1000 {
			backup.Channels = append(backup.Channels, ChannelSettings{Name: fmt.Sprint(index), KeyHash: hashSecret(fmt.Sprint(index))})
		}
		revision := store.GetRevision()
		for _, invalid := range []Backup{
			{},
			{Version: BackupVersion, Channels: append(backup.Channels[:999:999], backup.Channels[0])},
			{Version: BackupVersion, Channels: []ChannelSettings{{Name: "a", KeyHash: "plaintext"}}},
			{Version: BackupVersion, Channels: backup.Channels, Pools: []Pool{{Name: "a/b"}}},
			{Version: BackupVersion, Channels: backup.Channels, Tokens: []*token{nil}},
		} {
			require.ErrorIs(t, getError(a.Restore(t.Context(), invalid, ConflictFail)), ErrInvalidArgument)
		}
		require.Equal(t, revision, store.GetRevision())

		a.client.SetFaultHook(func(kvtest.Call) kvtest.Fault { return kvtest.Fault{DropResponse: store.GetRevision() == revision+2} })
		require.ErrorContains(t, getError(a.Restore(t.Context(), backup, ConflictFail)), "can be repeated")
		require.NoError(t, getError(a.Restore(t.Context(), backup, ConflictFail)))
		require.Equal(t, 1000, a.CountChannels().Total)
	})
}
