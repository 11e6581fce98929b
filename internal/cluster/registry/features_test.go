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

func TestFeaturesAreValidatedAndRestored(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		addArchive := func(options *Options) { options.HasArchive = true }
		original, withoutArchive := startServer(t, kvtest.NewStore(), addArchive), startServer(t, kvtest.NewStore())
		for field, update := range map[string]ChannelUpdate{
			"playback_policy is empty":         {PlaybackPolicy: new(channel.PlaybackPolicy(""))},
			`playback_policy is "private"`:     {PlaybackPolicy: new(channel.PlaybackPolicy("private"))},
			`ladder "premium" does not exist`:  {Ladder: new("premium")},
			"max_bitrate is 6000, expected 10": {MaxBitrate: new(6000)},
		} {
			_, err := original.PutChannel(t.Context(), "news", update)
			require.ErrorIs(t, err, ErrInvalidArgument)
			require.ErrorContains(t, err, field)
		}
		update := ChannelUpdate{Record: new(true), MaxBitrate: new(6_000_000), Ladder: new("default"), PlaybackPolicy: new(channel.PlaybackPublic)}
		_, err := withoutArchive.PutChannel(t.Context(), "news", update)
		require.ErrorIs(t, err, ErrConflict)
		require.ErrorContains(t, err, "archive.url")
		_, err = original.PutChannel(t.Context(), "news", update)
		require.NoError(t, err)

		backup, err := original.CreateBackup(t.Context())
		require.NoError(t, err)
		restored := startServer(t, kvtest.NewStore(), addArchive)
		_, err = restored.Restore(t.Context(), backup, RestoreOptions{OnConflict: ConflictFail})
		require.NoError(t, err)
		found, err := restored.FindChannel(t.Context(), "news")
		require.NoError(t, err)
		require.Equal(t, channel.Features{Record: true, MaxBitrate: 6_000_000}, found.Features)
	})
}
