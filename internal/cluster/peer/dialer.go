package peer

import (
	"context"
	"net"
	"net/url"
	"sync"
	"sync/atomic"

	"github.com/pocket-arena/sparecast/internal/cluster"
	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
	"github.com/pocket-arena/sparecast/internal/platform/socket"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
)

// The states of the traffic to one address. Each is worse than the previous one, and any received byte resets it.
const (
	trafficAnswered   int32 = iota
	trafficUnanswered       // Something was sent since the last check.
	trafficOverdue          // It was unanswered at the last check too.
)

// traffic is shared by all connections to one address.
type traffic struct {
	state         atomic.Int32
	hasDialFailed atomic.Bool
}

func (t *traffic) recordSend() {
	if t.state.Load() == trafficAnswered {
		t.state.CompareAndSwap(trafficAnswered, trafficUnanswered)
	}
}

// Dialer connects to other servers, and notices from their traffic which links may have failed.
type Dialer struct {
	credentials Credentials
	byAddress   sync.Map // To *traffic.
}

// NewDialer returns a dialer that connects as credentials does.
func NewDialer(credentials Credentials) *Dialer { return &Dialer{credentials: credentials} }

// DialContext fits Credentials.WithDialer.
func (d *Dialer) DialContext(ctx context.Context, network, address string) (net.Conn, error) {
	value, _ := d.byAddress.LoadOrStore(address, new(traffic))
	t := value.(*traffic)
	t.recordSend()
	conn, err := d.credentials.dial(ctx, network, address)
	if err != nil {
		t.hasDialFailed.Store(true)
		return nil, err
	}
	return &observedConn{conn, t}, nil
}

// Run calls onOverdue for each server that has sent nothing in response to a write or a dial, until ctx ends.
// That is no proof of a fault, because a call may wait for an event.
func (d *Dialer) Run(ctx context.Context, membership cluster.Membership, onOverdue func(id cluster.ServerID, hasDialFailed bool)) {
	var knownView *cluster.View
	ids := map[string]cluster.ServerID{}
	monotonic.Repeat(ctx, timing.Heartbeat, func() {
		if view, _ := membership.GetView(); view != knownView {
			knownView = view
			clear(ids)
			for _, server := range view.Servers {
				ids[getAddress(server.PeerURL)] = server.ID
			}
		}
		for address, value := range d.byAddress.Range {
			t := value.(*traffic)
			isOverdue, hasDialFailed := t.state.CompareAndSwap(trafficOverdue, trafficAnswered), t.hasDialFailed.Swap(false)
			t.state.CompareAndSwap(trafficUnanswered, trafficOverdue)
			if id := ids[address.(string)]; id != 0 && (isOverdue || hasDialFailed) {
				onOverdue(id, hasDialFailed)
			}
		}
	})
}

// CanConnect reports whether a new TCP connection to peerURL succeeds.
func (c Credentials) CanConnect(ctx context.Context, peerURL string) bool {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	conn, err := c.dial(ctx, "tcp", getAddress(peerURL))
	if err == nil {
		socket.ResetOnClose(conn).Close()
	}
	return err == nil
}

func getAddress(peerURL string) string {
	parsed, err := url.Parse(peerURL)
	if err != nil {
		return ""
	}
	port := parsed.Port()
	if port == "" {
		port = map[string]string{"http": "80", "https": "443"}[parsed.Scheme]
	}
	return net.JoinHostPort(parsed.Hostname(), port)
}

type observedConn struct {
	net.Conn
	traffic *traffic
}

// NetConn lets package socket find the TCP connection.
func (c *observedConn) NetConn() net.Conn { return c.Conn }

func (c *observedConn) Write(data []byte) (int, error) {
	c.traffic.recordSend()
	return c.Conn.Write(data)
}

func (c *observedConn) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	if count > 0 && c.traffic.state.Load() != trafficAnswered {
		c.traffic.state.Store(trafficAnswered)
	}
	return count, err
}
