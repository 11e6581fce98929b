package registry

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/cluster/kv/kvtest"
	"github.com/pocket-arena/sparecast/internal/tools/knownbug"
)

func TestRevocationOutlastsTheLossOfAllDisks(t *testing.T) {
	knownbug.ExpectFailure(t, "the revoked token works before the restore", func(t *testing.T) {
		runWithServers(t, func(t *testing.T, _ *kvtest.Store, a, _ testServer) {
			_, _, err := a.CreateToken(t.Context(), Token{Role: RoleAdmin})
			require.NoError(t, err)
			require.NoError(t, a.RevokeToken(t.Context(), ComputeTokenID(testAdminToken)))
			err = startServer(t, kvtest.NewStore()).AuthenticateAdmin(t.Context(), testAdminToken)
			require.ErrorIs(t, err, ErrInvalidToken, "the revoked token works before the restore")
		})
	})
}
