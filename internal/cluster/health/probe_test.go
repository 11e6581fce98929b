package health

import (
	"context"
	"log/slog"
	"maps"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/cluster"
	"github.com/pocket-arena/sparecast/internal/cluster/peer"
	"github.com/pocket-arena/sparecast/internal/platform/nettest"
	"github.com/pocket-arena/sparecast/internal/protocols/wire"
)

func TestProbeIsReadableInFormatVersion2(t *testing.T) {
	var received probe
	require.NoError(t, wire.Decode(New(Options{Self: 7, Format: new(wire.Format)}).encodeProbe(), 2, &received))
	require.EqualValues(t, 7, received.sender)
}

// blackHoleConn delivers nothing from its first large write on, like TCP on a link that drops large packets.
type blackHoleConn struct {
	net.Conn
	isBlocked bool
}

func (c *blackHoleConn) Write(data []byte) (int, error) {
	if c.isBlocked = c.isBlocked || len(data) > 1300; c.isBlocked {
		return len(data), nil
	}
	return c.Conn.Write(data)
}

func TestLinkThatDropsOnlyLargePacketsFails(t *testing.T) {
	t.Run("neighbor", func(t *testing.T) { testLargePacketLoss(t, true) })
	t.Run("distant peer", func(t *testing.T) { testLargePacketLoss(t, false) })
}

func testLargePacketLoss(t *testing.T, isNeighbor bool) {
	nettest.Run(t, 1, func(t *testing.T, network *nettest.Network) {
		peerURLs := map[cluster.ServerID]string{}
		for _, id := range []cluster.ServerID{faulty, healthy} {
			mux := http.NewServeMux()
			New(Options{Self: id}).RegisterPeerRoutes(mux)
			server := network.AddHost(id.String()).StartProcess().NewServer(t, mux)
			server.Start()
			peerURLs[id] = server.URL
		}
		process := network.AddHost("self").StartProcess()
		credentials := peer.NewCredentials("secret", nil).WithDialer(func(ctx context.Context, network, address string) (net.Conn, error) {
			conn, err := process.DialContext(ctx, network, address)
			if err == nil && strings.HasSuffix(peerURLs[faulty], address) {
				conn = &blackHoleConn{Conn: conn}
			}
			return conn, err
		})
		neighborURLs := maps.Clone(peerURLs)
		if !isNeighbor {
			delete(neighborURLs, faulty)
		}
		m := New(Options{
			Self: self, Client: peer.NewStreamClient(credentials.NewDataClient()), Logger: slog.New(slog.DiscardHandler),
			OnReport:        func(Report) {},
			ListPeers:       func() map[cluster.ServerID]string { return neighborURLs },
			FindDistantPeer: func(id cluster.ServerID) string { return peerURLs[id] },
		})
		go m.Run(t.Context())
		if !isNeighbor {
			m.ReportLate(faulty)
		}
		time.Sleep(3 * time.Second)
		for range 100 {
			require.True(t, m.IsLinkFailed(faulty))
			require.False(t, m.IsLinkFailed(healthy))
			time.Sleep(100 * time.Millisecond)
		}
	})
}

func TestOwnURLIsRefusedOnlyIfAnotherServerAnswers(t *testing.T) {
	nettest.Run(t, 1, func(t *testing.T, network *nettest.Network) {
		mux, process := http.NewServeMux(), network.AddHost("host").StartProcess()
		New(Options{Self: healthy}).RegisterPeerRoutes(mux)
		server := process.NewServer(t, mux)
		server.Start()
		client := peer.NewStreamClient(peer.NewCredentials("secret", nil).WithDialer(process.DialContext).NewDataClient())
		require.ErrorContains(t, New(Options{Self: self, Client: client}).CheckOwnURL(t.Context(), server.URL), "leads to another server")
		require.NoError(t, New(Options{Self: healthy, Client: client}).CheckOwnURL(t.Context(), server.URL))
		require.NoError(t, New(Options{Self: self, Client: client}).CheckOwnURL(t.Context(), "http://host:1"))
	})
}
