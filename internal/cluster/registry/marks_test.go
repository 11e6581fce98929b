package registry

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/cluster/kv/kvtest"
)

func TestMarksOutlastAWriteOfRelease03(t *testing.T) {
	runWithServers(t, func(t *testing.T, store *kvtest.Store, a, b testServer) {
		ctx := t.Context()
		a.putChannel(t, "news", ChannelUpdate{})
		tombstoneVersion, err := a.DeleteChannel(ctx, "news", Precondition{})
		require.NoError(t, err)
		banned := a.putChannel(t, "news", ChannelUpdate{Disabled: new(true), Precondition: requireVersion(tombstoneVersion)})
		a.putChannel(t, "news", ChannelUpdate{Disabled: new(false), Precondition: requireVersion(banned.Version)})
		expectedRevision := store.GetRevision()

		rewriteAsRelease03(t, store, settingsPrefix+"channels/news")
		for _, server := range []testServer{b, startServer(t, store)} {
			found, err := server.ReadChannel(ctx, "news")
			require.NoError(t, err)
			require.Equal(t, expectedRevision, found.BanEndRevision)
			require.InDelta(t, time.Now().Unix(), found.PredecessorDeletedAt, 60)
			require.ErrorIs(t, getError(server.DeleteChannel(ctx, "news", Precondition{})), ErrPreconditionRequired)
		}

		expireTombstone(t, store, "news") // Release 0.3 deletes only the record.
		a.putChannel(t, "news", ChannelUpdate{})
		found, err := b.ReadChannel(ctx, "news")
		require.NoError(t, err)
		require.Zero(t, found.BanEndRevision)
		require.NoError(t, getError(b.DeleteChannel(ctx, "news", Precondition{})))
	})
}
