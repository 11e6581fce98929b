package peer

import (
	"context"
	"errors"
	"maps"
	"net"
	"sync"
	"sync/atomic"

	"github.com/pocket-arena/sparecast/internal/cluster"
	"github.com/pocket-arena/sparecast/internal/platform/socket"
)

// The states of the traffic to one address. Each is worse than the previous one, and any received byte resets it.
const (
	trafficAnswered   int32 = iota
	trafficUnanswered       // Something was sent since the last check.
	trafficOverdue          // It was unanswered at the last check too.
)

// route is shared by all connections to one address.
type route struct {
	traffic       atomic.Int32
	hasDialFailed atomic.Bool // Since the last check of the traffic.
	isSelecting   atomic.Bool // Dialer.findRelay is in progress.
	isLinkFailed  bool        // At the latest tick; only Dialer.Run uses it.

	mutex sync.Mutex
	relay cluster.Server           // The zero Server stands for a direct connection.
	conns map[*routedConn]struct{} // All use relay.
}

func (r *route) recordSend() {
	if r.traffic.Load() == trafficAnswered {
		r.traffic.CompareAndSwap(trafficAnswered, trafficUnanswered)
	}
}

func (r *route) getRelay() cluster.Server {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.relay
}

// addConn closes conn if relayID, through which it was opened, is no longer the route's relay.
func (r *route) addConn(conn net.Conn, relayID cluster.ServerID) (net.Conn, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.relay.ID != relayID {
		return nil, errors.Join(errors.New("the route has changed during the dial"), conn.Close())
	}
	routed := &routedConn{conn, r}
	r.conns[routed] = struct{}{}
	return routed, nil
}

// setRelay resets the connections of the previous relay. Their calls fail at once, and are repeated.
func (r *route) setRelay(relay cluster.Server) {
	r.mutex.Lock()
	conns := maps.Clone(r.conns)
	r.relay = relay
	r.mutex.Unlock()
	for conn := range conns {
		socket.ResetOnClose(conn)
		conn.Close()
	}
}

func (d *Dialer) updateRoute(ctx context.Context, address string, r *route) {
	current := r.getRelay().ID
	relay := d.findRelay(ctx, address, current)
	if relay.ID == current {
		return
	}
	r.setRelay(relay)
	if relay.ID == 0 {
		d.options.Logger.Info("connecting to a peer directly again", "address", address)
	} else {
		d.options.Logger.Warn("the link to a peer has failed; connecting through another server", "address", address, "relay", relay.Name)
	}
}

// findRelay returns the zero Server if the direct connection works, or no relay helps.
func (d *Dialer) findRelay(ctx context.Context, address string, current cluster.ServerID) cluster.Server {
	view, _ := d.options.Membership.GetView()
	target := findServerAt(view, address)
	if !target.IsResponsive() || !d.options.IsLinkFailed(target.ID) && d.canConnect(ctx, address, "") {
		return cluster.Server{}
	}
	view, _ = d.options.Membership.GetView() // A failed dial takes as long as the detection of a failed server.
	if !view.GetSelf().IsResponsive() || !findServerAt(view, address).IsResponsive() {
		return cluster.Server{}
	}
	return d.selectRelay(ctx, address, d.listRelayCandidates(view, target.ID, current))
}

type routedConn struct {
	net.Conn
	route *route
}

// NetConn lets package socket find the TCP connection.
func (c *routedConn) NetConn() net.Conn { return c.Conn }

func (c *routedConn) Write(data []byte) (int, error) {
	c.route.recordSend()
	return c.Conn.Write(data)
}

func (c *routedConn) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	if count > 0 && c.route.traffic.Load() != trafficAnswered {
		c.route.traffic.Store(trafficAnswered)
	}
	return count, err
}

func (c *routedConn) Close() error {
	c.route.mutex.Lock()
	delete(c.route.conns, c)
	c.route.mutex.Unlock()
	return c.Conn.Close()
}
