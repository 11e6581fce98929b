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
