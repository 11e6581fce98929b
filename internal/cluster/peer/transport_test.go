package peer

import (
	"context"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/platform/nettest"
)

func TestAbandonedCallIsNotDeliveredAfterAPartition(t *testing.T) {
	nettest.Run(t, 1, func(t *testing.T, network *nettest.Network) {
		var callCount atomic.Int32
		server := network.AddHost("server").StartProcess().NewServer(t, http.HandlerFunc(func(http.ResponseWriter, *http.Request) { callCount.Add(1) }))
		server.Config.Protocols = new(http.Protocols)
		server.Config.Protocols.SetUnencryptedHTTP2(true)
		server.Start()
		client := NewCredentials("secret", nil).WithDialer(network.AddHost("client").StartProcess().DialContext).NewCallClient()
		_, err := Post(t.Context(), client, server.URL, nil)
		require.NoError(t, err)

		endPartition := network.AddRules(nettest.Rule{LossShare: 1})
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err = Post(ctx, client, server.URL, nil)
		require.Error(t, err)
		time.Sleep(10 * time.Second)
		endPartition()
		time.Sleep(time.Minute)
		require.EqualValues(t, 1, callCount.Load())
	})
}
