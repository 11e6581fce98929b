package registry

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/cluster/kv/kvtest"
)

func TestRotatedAdminTokenStaysRevokedAfterRestart(t *testing.T) {
	runWithServers(t, func(t *testing.T, store *kvtest.Store, a, _ testServer) {
		ctx, initialID := t.Context(), ComputeTokenID(testAdminToken)
		_, _, err := a.CreateToken(ctx, Token{Role: RoleAdmin, ExpiresAt: time.Now().Add(time.Hour)})
		require.NoError(t, err)
		require.ErrorIs(t, a.RevokeToken(ctx, initialID), ErrConflict)
		_, secret, err := a.CreateToken(ctx, Token{Role: RoleAdmin})
		require.NoError(t, err)
		require.NoError(t, a.RevokeToken(ctx, initialID))

		restarted := startServer(t, store)
		require.ErrorIs(t, restarted.AuthenticateAdmin(ctx, testAdminToken), ErrInvalidToken)
		require.NoError(t, restarted.AuthenticateAdmin(ctx, secret))
	})
}

func TestTokenHasOneRole(t *testing.T) {
	runWithServers(t, func(t *testing.T, _ *kvtest.Store, a, _ testServer) {
		require.ErrorIs(t, a.AuthenticateAdmin(t.Context(), testJoinToken), ErrInvalidToken)
		require.ErrorIs(t, getError(a.AuthenticateWorker(t.Context(), testAdminToken)), ErrInvalidToken)
		require.NotErrorIs(t, getError(a.AuthenticateWorker(t.Context(), testAdminToken)), ErrUnknownToken)
		require.ErrorIs(t, getError(a.AuthenticateWorker(t.Context(), "unknown")), ErrUnknownToken)
	})
}

func TestJoinTokenFollowsItsPoolAndExpires(t *testing.T) {
	runWithServers(t, func(t *testing.T, _ *kvtest.Store, a, b testServer) {
		ctx := t.Context()
		_, secret, err := a.CreateToken(ctx, Token{Role: RoleJoin, Pool: "ci", ExpiresAt: time.Now().Add(time.Minute)})
		require.NoError(t, err)
		synctest.Wait()
		changed := b.GetAccessChange()
		require.NoError(t, getError(a.SetPoolDisabled(ctx, "ci", true, anyPresent)))
		<-changed
		require.False(t, b.IsPoolEnabled("ci"))
		require.True(t, b.IsPoolEnabled(DefaultPool))
		require.ErrorIs(t, getError(b.AuthenticateWorker(ctx, secret)), ErrPoolDisabled)

		require.NoError(t, getError(a.SetPoolDisabled(ctx, "ci", false, anyPresent)))
		pool, err := b.AuthenticateWorker(ctx, secret)
		require.NoError(t, err)
		require.Equal(t, "ci", pool)
		time.Sleep(time.Minute)
		require.ErrorIs(t, getError(b.AuthenticateWorker(ctx, secret)), ErrInvalidToken)
	})
}

// Tokens are never deleted, and a commit's size is limited.
func TestRevocationHasNoConditionForEveryToken(t *testing.T) {
	runWithServers(t, func(t *testing.T, _ *kvtest.Store, a, _ testServer) {
		for range 50 {
			for _, properties := range []Token{{Role: RoleAdmin}, {Role: RoleJoin, Pool: DefaultPool}} {
				_, _, err := a.CreateToken(t.Context(), properties)
				require.NoError(t, err)
			}
		}
		var conditionCount atomic.Int64
		a.client.SetFaultHook(func(call kvtest.Call) kvtest.Fault {
			for _, transaction := range call.Transactions {
				conditionCount.Add(int64(len(transaction.Conditions)))
			}
			return kvtest.Fault{}
		})
		require.NoError(t, a.RevokeToken(t.Context(), ComputeTokenID(testAdminToken)))
		require.ErrorIs(t, a.AuthenticateAdmin(t.Context(), testAdminToken), ErrInvalidToken)
		require.Less(t, conditionCount.Load(), int64(10))
	})
}
