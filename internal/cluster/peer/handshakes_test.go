package peer

import (
	"context"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/platform/nettest"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
)

func TestHandshakesAreAShareOfTheResponses(t *testing.T) {
	nettest.Run(t, 1, func(t *testing.T, network *nettest.Network) {
		server := network.AddHost("server").StartProcess().NewServer(t, http.HandlerFunc(func(http.ResponseWriter, *http.Request) { time.Sleep(time.Second) }))
		server.Start()
		var dialCount atomic.Int64
		process := network.AddHost("client").StartProcess()
		client := NewCredentials("secret", nil).WithDialer(func(ctx context.Context, network, address string) (net.Conn, error) {
			dialCount.Add(1)
			return process.DialContext(ctx, network, address)
		}).NewDataClient()
		const requestCount = 3 * reservedHandshakeCount
		var requests sync.WaitGroup
		start := time.Now()
		for range requestCount {
			requests.Go(func() {
				_, err := Post(t.Context(), client, server.URL, nil)
				assert.NoError(t, err)
			})
		}
		requests.Wait()
		duration := time.Since(start)
		require.Less(t, duration, 4*time.Second)
		time.Sleep(time.Minute)
		require.LessOrEqual(t, dialCount.Load(), reservedHandshakeCount+requestCount/responsesPerHandshake+int64(duration/timing.Tick))
	})
}
