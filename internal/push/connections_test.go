package push_test

import (
	"context"
	"io"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
	"github.com/pocket-arena/sparecast/internal/platform/nettest"
	"github.com/pocket-arena/sparecast/internal/protocols/httpapi"
	"github.com/pocket-arena/sparecast/internal/push"
)

// serverPair is two HTTP/1.1 servers that take saveTime for an upload, and a publisher to them.
type serverPair struct {
	publisher                        *push.Publisher
	saveTime, dialCount, uploadCount atomic.Int64
}

func startServerPair(t *testing.T, network *nettest.Network, refusesHedges bool) *serverPair {
	pair := new(serverPair)
	handler := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		isQuery := r.Method == http.MethodHead
		if isQuery {
			monotonic.Sleep(r.Context(), httpapi.MaxHedgeQueryWait)
		}
		switch {
		case refusesHedges && (isQuery || r.Header.Get(httpapi.HedgeHeader) != ""):
			w.WriteHeader(http.StatusServiceUnavailable)
		case isQuery:
			w.WriteHeader(http.StatusNoContent)
		default:
			pair.uploadCount.Add(1)
			_, _ = io.Copy(io.Discard, r.Body)
			monotonic.Sleep(r.Context(), time.Duration(pair.saveTime.Load()))
			_, _ = io.WriteString(w, healthyServer.body)
		}
	})
	var urls []string
	for _, name := range []string{"a", "b"} {
		server := network.AddHost(name).StartProcess().NewServer(t, handler)
		server.Start()
		t.Cleanup(server.Close)
		urls = append(urls, server.URL)
	}
	client := network.AddHost("publisher").StartProcess()
	transport := &http.Transport{ExpectContinueTimeout: time.Second, DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
		pair.dialCount.Add(1)
		return client.DialContext(ctx, network, address)
	}}
	t.Cleanup(transport.CloseIdleConnections)
	var err error
	pair.publisher, err = push.New(push.Options{Servers: urls, Channel: "arena", StreamKey: "key", HTTPClient: &http.Client{Transport: transport}})
	require.NoError(t, err)
	return pair
}

func (p *serverPair) publishSegments(t *testing.T, count int, saveTime time.Duration) {
	p.saveTime.Store(int64(saveTime))
	for range count {
		nextSegment := time.After(4 * time.Second)
		_, err := p.publisher.Publish(t.Context(), push.Segment{Data: []byte("bytes")})
		require.NoError(t, err)
		<-nextSegment
	}
}

func TestRefusedAndAbandonedHedgesKeepTheirConnection(t *testing.T) {
	for refusesHedges, expectedUploadCount := range map[bool]int{true: 6, false: 11} {
		nettest.Run(t, 1, func(t *testing.T, network *nettest.Network) {
			pair := startServerPair(t, network, refusesHedges)
			pair.publishSegments(t, 1, 0)
			pair.publishSegments(t, 5, 1800*time.Millisecond)
			require.EqualValues(t, expectedUploadCount, pair.uploadCount.Load())
			require.EqualValues(t, 2, pair.dialCount.Load())
		})
	}
}

func TestPublisherConnectsToItsNextServerInAdvance(t *testing.T) {
	nettest.Run(t, 1, func(t *testing.T, network *nettest.Network) {
		pair := startServerPair(t, network, false)
		pair.publishSegments(t, 6, 0)
		require.EqualValues(t, 2, pair.dialCount.Load())
		pair.publishSegments(t, 1, 1800*time.Millisecond)
		require.EqualValues(t, 8, pair.uploadCount.Load())
		require.EqualValues(t, 2, pair.dialCount.Load(), "the hedge has dialed")
	})
}
