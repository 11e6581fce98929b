package edge

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/protocols/httpapi"
)

// A server refuses a takeover whose client has left, so it must see that.
func TestBalancerPassesOnTheCloseOfAnAbandonedTakeover(t *testing.T) {
	t.Parallel()
	isReceived, isClosed := make(chan struct{}), make(chan bool, 1)
	address := startBalancer(t, func(_ http.ResponseWriter, r *http.Request) {
		_, _ = io.Copy(io.Discard, r.Body)
		close(isReceived)
		select {
		case <-r.Context().Done():
			isClosed <- true
		case <-time.After(20 * time.Second): // Below the balancer's own timeout.
			isClosed <- false
		}
	})[0]
	segment := make([]byte, 100_000)
	connection, err := net.Dial("tcp", address)
	require.NoError(t, err)
	_, err = fmt.Fprintf(connection, "PUT /v1/ingest/news/next/0?takeover=true HTTP/1.1\r\nHost: test\r\n%s: 7\r\nContent-Length: %d\r\n\r\n%s",
		httpapi.StartRevisionHeader, len(segment), segment)
	require.NoError(t, err)
	<-isReceived
	require.NoError(t, connection.Close())
	require.True(t, <-isClosed)
}
