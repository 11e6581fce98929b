package registry

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/cluster/kv"
	"github.com/pocket-arena/sparecast/internal/cluster/kv/kvtest"
)

func TestPartitionedServerNamesTheChannelOnlyForItsKey(t *testing.T) {
	runWithServers(t, func(t *testing.T, _ *kvtest.Store, a, _ testServer) {
		created := a.putChannel(t, "news", ChannelUpdate{})
		a.client.SetPartitioned(true)
		time.Sleep(2 * maxStaleness)
		for streamKey, expected := range map[string]channel.Channel{created.StreamKey: created.Channel, "wrong": {}} {
			found, err := a.AuthenticatePublisher(t.Context(), "news", streamKey)
			require.ErrorIs(t, err, kv.ErrUnavailable)
			require.Equal(t, expected, found)
		}
	})
}

func TestBanEndRevisionOutlastsLaterWrites(t *testing.T) {
	runWithServers(t, func(t *testing.T, store *kvtest.Store, a, _ testServer) {
		require.Zero(t, a.putChannel(t, "news", ChannelUpdate{Disabled: new(false)}).Channel.BanEndRevision)
		for range 2 {
			banned := a.putChannel(t, "news", ChannelUpdate{Disabled: new(true)})
			a.putChannel(t, "news", ChannelUpdate{Disabled: new(false), Precondition: requireVersion(banned.Version)})
			expected := store.GetRevision()
			for _, update := range []ChannelUpdate{{Viewers: new(5)}, {Disabled: new(false)}, {Disabled: new(true)}} {
				a.putChannel(t, "news", update)
				found, err := startServer(t, store).ReadChannel(t.Context(), "news")
				require.NoError(t, err)
				require.Equal(t, expected, found.BanEndRevision)
			}
		}
	})
}
