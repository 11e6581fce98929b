package registry

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/cluster/kv/kvtest"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
)

func TestLaggingServerRefusesARevokedAdminToken(t *testing.T) {
	for name, call := range map[string]func(context.Context, testServer) error{
		"write": func(ctx context.Context, s testServer) error {
			_, _, err := s.CreateToken(ctx, Token{Role: RoleAdmin})
			return err
		},
		"read":    func(ctx context.Context, s testServer) error { return getError(s.CreateBackup(ctx)) },
		"confirm": func(ctx context.Context, s testServer) error { return s.ConfirmCaller(ctx) },
	} {
		t.Run(name, func(t *testing.T) {
			runWithServers(t, func(t *testing.T, store *kvtest.Store, a, b testServer) {
				created, secret, err := a.CreateToken(t.Context(), Token{Role: RoleAdmin})
				require.NoError(t, err)
				synctest.Wait()
				b.client.SetWatchPaused(true)
				require.NoError(t, a.RevokeToken(t.Context(), created.ID))
				expectedRevision := store.GetRevision()
				time.AfterFunc(timing.Poll, func() { b.client.SetWatchPaused(false) })
				require.ErrorIs(t, call(WithCaller(t.Context(), secret), b), ErrInvalidToken)
				require.Equal(t, expectedRevision, store.GetRevision())
			})
		})
	}
}
