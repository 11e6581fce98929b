package registry

import (
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/cluster/kv/kvtest"
	"github.com/pocket-arena/sparecast/internal/platform/atomicfile"
)

const rotatedAdminToken = "rotated-admin-token"

// A site may create a read token for each visit, and POST /v1/seed takes about 18,000 revocations.
func TestReadTokensAreNotSavedBesideTheTokenFiles(t *testing.T) {
	runWithServers(t, func(t *testing.T, _ *kvtest.Store, a, _ testServer) {
		changed := a.GetAccessChange()
		created, secret, err := a.CreateToken(t.Context(), Token{Role: RoleRead, ExpiresAt: time.Now().Add(time.Hour)})
		require.NoError(t, err)
		require.Empty(t, a.GetRevocations())
		require.NoError(t, a.RevokeToken(t.Context(), created.ID))
		require.ErrorIs(t, getError(a.AuthenticateReader(t.Context(), secret)), ErrInvalidToken)
		require.Empty(t, a.GetRevocations())
		require.Equal(t, changed, a.GetAccessChange(), "every worker's session is checked again")
	})
}

func TestRevocationOutlastsTheLossOfAllDisks(t *testing.T) {
	runWithServers(t, func(t *testing.T, _ *kvtest.Store, a, _ testServer) {
		ctx := t.Context()
		_, _, err := a.CreateToken(ctx, Token{Role: RoleAdmin})
		require.NoError(t, err)
		for _, secret := range []string{testAdminToken, testJoinToken} {
			require.NoError(t, a.RevokeToken(ctx, ComputeTokenID(secret)))
		}
		for _, hasMissedRevocation := range []bool{false, true} {
			store := kvtest.NewStore()
			if hasMissedRevocation {
				startServer(t, store)
			}
			emptied := startServer(t, store, func(options *Options) { options.Seed.Revocations = a.GetRevocations() })
			require.ErrorIs(t, emptied.AuthenticateAdmin(ctx, testAdminToken), ErrInvalidToken)
			require.NoError(t, emptied.AddSeed(ctx, Seed{AdminToken: testAdminToken}))
			require.NoError(t, emptied.AddSeed(ctx, Seed{AdminToken: rotatedAdminToken, JoinToken: testJoinToken}))
			require.NoError(t, emptied.AuthenticateAdmin(ctx, rotatedAdminToken))
			require.ErrorIs(t, emptied.AuthenticateAdmin(ctx, testAdminToken), ErrInvalidToken)
			require.ErrorIs(t, getError(emptied.AuthenticateWorker(ctx, testJoinToken)), ErrInvalidToken)
			require.ErrorIs(t, emptied.AddSeed(ctx, Seed{AdminToken: "third-admin-token"}), ErrConflict)
		}
	})
}

func TestOlderBackupRevivesNoRecordedRevocation(t *testing.T) {
	runWithServers(t, func(t *testing.T, _ *kvtest.Store, a, _ testServer) {
		created, secret, err := a.CreateToken(t.Context(), Token{Role: RoleAdmin})
		require.NoError(t, err)
		backup := a.createBackup(t)
		require.NoError(t, a.RevokeToken(t.Context(), created.ID))
		emptied := startServer(t, kvtest.NewStore(), func(options *Options) { options.Seed.Revocations = a.GetRevocations() })
		require.NoError(t, getError(emptied.Restore(t.Context(), backup, RestoreOptions{OnConflict: ConflictFail})))
		require.ErrorIs(t, emptied.AuthenticateAdmin(t.Context(), secret), ErrInvalidToken)
	})
}

func TestRevocationsOfOneServerApplyToARestoreThroughAnother(t *testing.T) {
	runWithServers(t, func(t *testing.T, _ *kvtest.Store, a, _ testServer) {
		ctx := t.Context()
		created, secret, err := a.CreateToken(ctx, Token{Role: RoleJoin, Pool: "ci"})
		require.NoError(t, err)
		backup := a.createBackup(t)
		require.NoError(t, a.RevokeToken(ctx, created.ID))
		for _, startsBeforeRestore := range []bool{true, false} {
			store := kvtest.NewStore()
			replaced := startServer(t, store)
			startRecordingServer := func() {
				startServer(t, store, func(options *Options) { options.Seed.Revocations = a.GetRevocations() })
			}
			if startsBeforeRestore {
				startRecordingServer()
			}
			require.NoError(t, getError(replaced.Restore(ctx, backup, RestoreOptions{OnConflict: ConflictFail})))
			if !startsBeforeRestore {
				startRecordingServer()
			}
			synctest.Wait()
			require.ErrorIs(t, getError(replaced.AuthenticateWorker(ctx, secret)), ErrInvalidToken)
			require.False(t, replaced.GetRevocations().IsValid(secret))
		}
	})
}

func TestOperatorSeedFollowsThatOfTheServersOnce(t *testing.T) {
	runWithServers(t, func(t *testing.T, store *kvtest.Store, a, _ testServer) {
		const rotatedJoinToken = "rotated-join-token"
		ctx := t.Context()
		require.True(t, a.IsSeedPending())
		require.ErrorIs(t, a.AddSeed(ctx, Seed{AdminToken: testAdminToken, Revocations: Revocations{"../head": {}}}), ErrInvalidArgument)
		revocations := Revocations{ComputeTokenID(testJoinToken): {RevokedAt: time.Now()}}
		require.NoError(t, a.AddSeed(ctx, Seed{AdminToken: testAdminToken, JoinToken: rotatedJoinToken, Revocations: revocations}))
		require.NoError(t, getError(a.AuthenticateWorker(ctx, rotatedJoinToken)))
		require.ErrorIs(t, getError(a.AuthenticateWorker(ctx, testJoinToken)), ErrInvalidToken)

		restarted := startServer(t, store, func(options *Options) { options.Seed.AdminToken = "token-for-a-lost-one" })
		require.False(t, restarted.IsSeedPending())
		revocations[ComputeTokenID(testAdminToken)] = Revocation{RevokedAt: time.Now()}
		require.ErrorIs(t, restarted.AddSeed(ctx, Seed{AdminToken: rotatedAdminToken, Revocations: revocations}), ErrConflict)
		require.NoError(t, restarted.AuthenticateAdmin(ctx, testAdminToken))
	})
}

func TestExpiryOutlastsTheLossOfAllDisks(t *testing.T) {
	runWithServers(t, func(t *testing.T, _ *kvtest.Store, a, _ testServer) {
		_, secret, err := a.CreateToken(t.Context(), Token{Role: RoleAdmin, ExpiresAt: time.Now().Add(time.Minute)})
		require.NoError(t, err)
		emptied := startServer(t, kvtest.NewStore(), func(options *Options) { options.Seed.AdminToken, options.Seed.Revocations = secret, a.GetRevocations() })
		require.NoError(t, emptied.AuthenticateAdmin(t.Context(), secret))
		time.Sleep(time.Minute)
		require.ErrorIs(t, emptied.AuthenticateAdmin(t.Context(), secret), ErrInvalidToken)
	})
}

func TestTokensThatMayBeStaleAreNeverAdded(t *testing.T) {
	for _, trust := range []SeedTrust{SeedUnverified, SeedUnverifiedOnNewDisk} {
		synctest.Test(t, func(t *testing.T) {
			ctx, store := t.Context(), kvtest.NewStore()
			first := startServer(t, store, func(options *Options) { options.SeedTrust = trust })
			require.ErrorIs(t, first.AuthenticateAdmin(ctx, testAdminToken), ErrInvalidToken)
			require.NotErrorIs(t, getError(first.AuthenticateWorker(ctx, testJoinToken)), ErrInvalidToken, "a worker must wait")

			require.NoError(t, first.AddSeed(ctx, Seed{AdminToken: rotatedAdminToken, JoinToken: testJoinToken}))
			restarted := startServer(t, store)
			require.NoError(t, getError(restarted.AuthenticateWorker(ctx, testJoinToken)))
			require.ErrorIs(t, restarted.AuthenticateAdmin(ctx, testAdminToken), ErrInvalidToken)

			const replacement = "token-for-a-lost-one"
			restarted = startServer(t, store, func(options *Options) { options.Seed.AdminToken, options.SeedTrust = replacement, SeedUnverified })
			require.NoError(t, restarted.AuthenticateAdmin(ctx, replacement))
		})
	}
}

func TestRevocationsFileKeepsEveryRevocation(t *testing.T) {
	file := RevocationsFile{Directory: t.TempDir(), ReadFile: os.ReadFile, ReplaceFile: atomicfile.Replace}
	first, second := ComputeTokenID("first"), ComputeTokenID("second")
	for _, additions := range []Revocations{nil, {first: {RevokedAt: time.Now()}}, nil, {first: {ExpiresAt: time.Now().Add(time.Hour)}, second: {ExpiresAt: time.Now()}}} {
		require.NoError(t, file.Add(additions))
	}
	revocations, err := file.Read()
	require.NoError(t, err)
	require.Equal(t, []bool{false, false, true}, []bool{revocations.IsValid("first"), revocations.IsValid("second"), revocations.IsValid("third")})

	require.NoError(t, os.WriteFile(file.getPath(), []byte("{"), 0o600))
	require.ErrorContains(t, file.Add(nil), RevocationsFileName)
}
