package registry

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/cluster/kv"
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
		result, err := restored.Restore(ctx, original.createBackup(t), RestoreOptions{OnConflict: ConflictFail})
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
		require.NoError(t, getError(a.DeleteChannel(ctx, "deleted", anyPresent)))
		a.putChannel(t, "watched", ChannelUpdate{Viewers: new(9)})
		require.NoError(t, getError(a.RotateStreamKey(ctx, "rotated", anyPresent)))
		require.NoError(t, a.RevokeToken(ctx, ComputeTokenID(testJoinToken)))

		revision := store.GetRevision()
		require.ErrorContains(t, getError(a.Restore(ctx, backup, RestoreOptions{OnConflict: ConflictFail})), "channel rotated exists")
		require.Equal(t, revision, store.GetRevision())
		result, err := a.Restore(ctx, backup, RestoreOptions{OnConflict: ConflictSkip, RevivesDeleted: true})
		require.NoError(t, err)
		require.Equal(t, RestoreResult{Created: 1, Unchanged: 4, Skipped: 1}, result)
		require.ErrorIs(t, getError(a.FindChannelByKey(ctx, oldKey)), channel.ErrInvalidKey)
		require.NoError(t, getError(a.Restore(ctx, backup, RestoreOptions{OnConflict: ConflictOverwrite})))
		require.NoError(t, getError(a.FindChannelByKey(ctx, oldKey)))
		require.ErrorIs(t, getError(a.AuthenticateWorker(ctx, testJoinToken)), ErrInvalidToken)

		require.NoError(t, getError(a.DeleteChannel(ctx, "rotated", anyPresent)))
		a.putChannel(t, "renamed", ChannelUpdate{StreamKey: &oldKey})
		require.ErrorContains(t, getError(a.Restore(ctx, backup, RestoreOptions{OnConflict: ConflictOverwrite, RevivesDeleted: true})), "belongs to another channel")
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
			require.ErrorIs(t, getError(a.Restore(t.Context(), invalid, RestoreOptions{OnConflict: ConflictFail})), ErrInvalidArgument)
		}
		require.Equal(t, revision, store.GetRevision())

		a.client.SetFaultHook(func(kvtest.Call) kvtest.Fault { return kvtest.Fault{DropResponse: store.GetRevision() == revision+2} })
		require.ErrorContains(t, getError(a.Restore(t.Context(), backup, RestoreOptions{OnConflict: ConflictFail})), "can be repeated")
		require.NoError(t, getError(a.Restore(t.Context(), backup, RestoreOptions{OnConflict: ConflictFail})))
		require.Equal(t, 1000, a.CountChannels().Total)
	})
}

func TestRestoreReplacesWhatAnEmptyClusterSeeded(t *testing.T) {
	runWithServers(t, func(t *testing.T, _ *kvtest.Store, a, _ testServer) {
		ctx, options := t.Context(), RestoreOptions{OnConflict: ConflictFail}
		// The configured tokens were created by an operator of the original cluster.
		backup := Backup{Version: BackupVersion, Pools: []Pool{{Name: DefaultPool, Disabled: true}, {Name: "ci"}}, Tokens: []*token{
			new(newToken(Token{Role: RoleAdmin, ExpiresAt: time.Now().Add(time.Minute)}, testAdminToken)),
			new(newToken(Token{Role: RoleJoin, Pool: "ci"}, testJoinToken)),
		}}
		for range 2 {
			require.NoError(t, getError(a.Restore(WithCaller(t.Context(), testAdminToken), backup, options)))
		}
		require.False(t, a.IsPoolEnabled(DefaultPool))
		pool, err := a.AuthenticateWorker(ctx, testJoinToken)
		require.NoError(t, err)
		require.Equal(t, "ci", pool)
		time.Sleep(time.Minute)
		require.ErrorIs(t, a.AuthenticateAdmin(ctx, testAdminToken), ErrInvalidToken)

		for _, write := range []versionedWrite{newPoolWrite(false), newChannelWrite(ChannelUpdate{})} {
			inUse := startServer(t, kvtest.NewStore())
			write.requireSuccess(t, inUse)
			require.ErrorContains(t, getError(inUse.Restore(ctx, backup, options)), "pool default exists")
		}
	})
}

func TestRestoreRevokesItsCallerLast(t *testing.T) {
	runWithServers(t, func(t *testing.T, _ *kvtest.Store, a, _ testServer) {
		backup := Backup{Version: BackupVersion, Tokens: []*token{new(newToken(Token{Role: RoleAdmin, RevokedAt: time.Now()}, testAdminToken))}}
		for index := range maxBatchKeyCount {
			backup.Tokens = append(backup.Tokens, new(newToken(Token{Role: RoleAdmin}, fmt.Sprint(index))))
		}
		result, err := a.Restore(WithCaller(t.Context(), testAdminToken), backup, RestoreOptions{OnConflict: ConflictFail})
		require.NoError(t, err)
		require.Equal(t, RestoreResult{Created: maxBatchKeyCount, Overwritten: 1}, result)
	})
}

func TestRestoreOverwritesMovedKeysBesideViewerUpdates(t *testing.T) {
	runWithServers(t, func(t *testing.T, _ *kvtest.Store, a, b testServer) {
		const channelCount = 300
		// The second backup gives each channel the key of the next one.
		var backups [2]Backup
		viewers := map[string]int{}
		for shift := range backups {
			backups[shift].Version = BackupVersion
			for index := range channelCount {
				viewers[fmt.Sprint(index)] = 7
				backups[shift].Channels = append(backups[shift].Channels, ChannelSettings{Name: fmt.Sprint(index), KeyHash: hashSecret(fmt.Sprint((index + shift) % channelCount))})
			}
		}
		require.NoError(t, getError(a.Restore(t.Context(), backups[0], RestoreOptions{OnConflict: ConflictFail})))
		ctx := WithCaller(t.Context(), testAdminToken)
		time.Sleep(time.Second)
		require.NoError(t, getError(b.UpdateViewers(t.Context(), viewers)))
		result, err := a.Restore(ctx, backups[1], RestoreOptions{OnConflict: ConflictOverwrite})
		require.NoError(t, err)
		require.Equal(t, RestoreResult{Overwritten: channelCount}, result)
		for index := range channelCount {
			found, err := a.FindChannelByKey(t.Context(), fmt.Sprint((index+1)%channelCount))
			require.NoError(t, err)
			require.Equal(t, channel.Channel{ID: found.ID, Name: fmt.Sprint(index), Viewers: 7, KeyHash: found.KeyHash}, found)
		}
	})
}

func TestRestoreRevivesNoDeletedChannelByDefault(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, options := startServer(t, kvtest.NewStore()), RestoreOptions{OnConflict: ConflictOverwrite}
		oldKey := a.putChannel(t, "news", ChannelUpdate{}).StreamKey
		backup := a.createBackup(t)
		deleteChannel.requireSuccess(t, a)
		result, err := a.Restore(t.Context(), backup, options)
		require.NoError(t, err)
		require.Equal(t, 1, result.Skipped)

		time.Sleep(tombstoneLifetime * 3 / 2)
		require.ErrorContains(t, getError(a.Restore(t.Context(), backup, options)), "channel news may have been deleted")
		require.ErrorIs(t, getError(a.FindChannelByKey(t.Context(), oldKey)), channel.ErrInvalidKey)
		require.NoError(t, getError(startServer(t, kvtest.NewStore()).Restore(t.Context(), backup, options)), "into a new cluster")

		options.RevivesDeleted = true
		require.NoError(t, getError(a.Restore(t.Context(), backup, options)))
		require.NoError(t, getError(a.FindChannelByKey(t.Context(), oldKey)))
	})
}

func TestRestoreRepeatsADeletionThatARecoveryHasLost(t *testing.T) {
	runWithServers(t, func(t *testing.T, store *kvtest.Store, original, _ testServer) {
		ctx, overwrite := t.Context(), RestoreOptions{OnConflict: ConflictOverwrite}
		key := original.putChannel(t, "news", ChannelUpdate{}).StreamKey
		copied, recoveredStore := startServer(t, kvtest.NewStore()), kvtest.NewStore()
		require.NoError(t, getError(copied.Restore(ctx, original.createBackup(t), overwrite)))
		require.NoError(t, getError(copied.DeleteChannel(ctx, "news", anyPresent)))
		require.NoError(t, getError(original.Restore(ctx, copied.createBackup(t), overwrite)))
		require.NoError(t, getError(original.FindChannelByKey(ctx, key)), "the backup of a copy has deleted the original's channel")

		entries, _, err := store.NewClient().List(ctx, "")
		require.NoError(t, err)
		require.NoError(t, getError(original.DeleteChannel(ctx, "news", anyPresent)))
		backup := original.createBackup(t)
		_, _, err = recoveredStore.NewClient().Commit(ctx, kv.Transaction{Puts: entries})
		require.NoError(t, err)
		recovered := startServer(t, recoveredStore)
		require.ErrorContains(t, getError(recovered.Restore(ctx, backup, RestoreOptions{OnConflict: ConflictFail})), "a recovery has revived it")
		require.NoError(t, getError(recovered.Restore(ctx, backup, RestoreOptions{OnConflict: ConflictSkip})))
		require.NoError(t, getError(recovered.FindChannelByKey(ctx, key)))
		require.NoError(t, getError(recovered.Restore(ctx, backup, overwrite)))
		require.ErrorIs(t, getError(recovered.FindChannelByKey(ctx, key)), channel.ErrInvalidKey)

		key = recovered.putChannel(t, "news", ChannelUpdate{Precondition: Precondition{RequiresAbsence: true}}).StreamKey
		require.NoError(t, getError(recovered.Restore(ctx, backup, overwrite)))
		require.NoError(t, getError(recovered.FindChannelByKey(ctx, key)), "the restore has deleted the name's next channel")
	})
}
