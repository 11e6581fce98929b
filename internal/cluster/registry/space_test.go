package registry

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/cluster/kv/kvtest"
)

func TestFullStoreRefusesOnlyNewChannels(t *testing.T) {
	runWithServers(t, func(t *testing.T, _ *kvtest.Store, a, _ testServer) {
		isFull := false
		a.options.IsStoreFull = func() bool { return isFull }
		_, err := a.PutChannel(t.Context(), "old", ChannelUpdate{})
		require.NoError(t, err)
		backup, err := a.CreateBackup(t.Context())
		require.NoError(t, err)

		isFull = true
		_, err = a.PutChannel(t.Context(), "new", ChannelUpdate{})
		require.ErrorContains(t, err, "metadata store is full")
		_, err = a.Restore(t.Context(), backup, RestoreOptions{OnConflict: ConflictSkip})
		require.ErrorContains(t, err, "metadata store is full")
		_, err = a.PutChannel(t.Context(), "old", ChannelUpdate{Disabled: new(true)})
		require.NoError(t, err)
		require.NoError(t, getError(a.DeleteChannel(t.Context(), "old", anyPresent)))

		isFull = false
		_, err = a.PutChannel(t.Context(), "new", ChannelUpdate{})
		require.NoError(t, err)
	})
}
