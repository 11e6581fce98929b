package registry

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/cluster/kv/kvtest"
	"github.com/pocket-arena/sparecast/internal/protocols/wire"
)

func TestLatencyModeIsBackedUpAndNeedsFormatVersion4(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		original, update := startServer(t, kvtest.NewStore()), ChannelUpdate{LatencyMode: new(channel.LatencyLow)}
		_, err := original.PutChannel(t.Context(), "news", update)
		require.NoError(t, err)
		_, err = original.PutChannel(t.Context(), "news", ChannelUpdate{LatencyMode: new(channel.LatencyMode(""))})
		require.ErrorIs(t, err, ErrInvalidArgument)
		backup, err := original.CreateBackup(t.Context())
		require.NoError(t, err)

		var format wire.Format
		upgrading := startServer(t, kvtest.NewStore(), func(options *Options) { options.Format = &format })
		_, err = upgrading.PutChannel(t.Context(), "news", update)
		require.ErrorIs(t, err, ErrConflict)
		_, err = upgrading.Restore(t.Context(), backup, RestoreOptions{OnConflict: ConflictFail})
		require.ErrorIs(t, err, ErrConflict)

		format.Raise(wire.LatestVersion)
		_, err = upgrading.Restore(t.Context(), backup, RestoreOptions{OnConflict: ConflictFail})
		require.NoError(t, err)
		for _, test := range []struct{ update, expected *channel.LatencyMode }{
			{update: nil, expected: new(channel.LatencyLow)},
			{update: new(channel.LatencyDefault), expected: new(channel.LatencyMode(""))},
		} {
			result, err := upgrading.PutChannel(t.Context(), "news", ChannelUpdate{LatencyMode: test.update})
			require.NoError(t, err)
			require.Equal(t, *test.expected, result.Channel.LatencyMode)
		}
	})
}
