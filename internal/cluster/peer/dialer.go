package peer

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"net"
	"net/http"
	"net/url"
	"sync"

	"github.com/pocket-arena/sparecast/internal/cluster"
	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
	"github.com/pocket-arena/sparecast/internal/platform/socket"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
)

// DialerOptions configure a Dialer.
type DialerOptions struct {
	Credentials Credentials // For direct connections.
	Membership  cluster.Membership
	// IsLinkFailed reports whether the probes of a server fail, although they succeed from the others.
	IsLinkFailed func(cluster.ServerID) bool
	// OnUnreachable, if set, receives a responsive server to which no new connection succeeds, not even through a reachable relay.
	OnUnreachable func(cluster.Server)
	Logger        *slog.Logger
}

// Dialer connects to other servers: directly, or through a third server while only the link between
// the two has failed. Neither end of such a link is at fault, so both keep their work.
type Dialer struct {
	options DialerOptions
	client  *http.Client

	mutex  sync.Mutex
	routes map[string]*route // By address.
}

// route is guarded by Dialer.mutex.
type route struct {
	relay                 cluster.Server // The zero Server stands for a direct connection.
	conns                 map[*routedConn]struct{}
	hasFailed, isChecking bool // A dial has failed since the last check; a check is in progress.
}

// NewDialer returns a dialer that connects directly until Run finds a failed link.
func NewDialer(options DialerOptions) *Dialer {
	return &Dialer{options: options, client: options.Credentials.NewDataClient(), routes: map[string]*route{}}
}

// DialContext fits Credentials.WithDialer.
func (d *Dialer) DialContext(ctx context.Context, _, address string) (net.Conn, error) {
	d.mutex.Lock()
	r := d.getRoute(address)
	relay := r.relay
	d.mutex.Unlock()

	conn, err := d.connect(ctx, address, relay.PeerURL)
	d.mutex.Lock()
	defer d.mutex.Unlock()
	switch {
	case err != nil:
		r.hasFailed = true
		return nil, err
	case r.relay.ID != relay.ID:
		return nil, errors.Join(errors.New("the route has changed during the dial"), conn.Close())
	}
	routed := &routedConn{conn, d, r}
	r.conns[routed] = struct{}{}
	return routed, nil
}

// getRoute requires the mutex.
func (d *Dialer) getRoute(address string) *route {
	if d.routes[address] == nil {
		d.routes[address] = &route{conns: map[*routedConn]struct{}{}}
	}
	return d.routes[address]
}

// connect uses no relay if relayURL is empty.
func (d *Dialer) connect(ctx context.Context, address, relayURL string) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	if relayURL == "" {
		return d.options.Credentials.dial(ctx, "tcp", address)
	}
	return d.openTunnel(ctx, relayURL+tunnelPath+url.PathEscape(address))
}

func (d *Dialer) canConnect(ctx context.Context, address, relayURL string) bool {
	conn, err := d.connect(ctx, address, relayURL)
	if err == nil {
		conn.Close()
	}
	return err == nil
}

// Run keeps the routes current until ctx ends.
func (d *Dialer) Run(ctx context.Context) {
	var checks sync.WaitGroup
	defer checks.Wait()
	monotonic.Repeat(ctx, timing.Heartbeat, func() {
		view, _ := d.options.Membership.GetView()
		failedLinks := map[string]bool{}
		for _, server := range view.Servers {
			if d.options.IsLinkFailed(server.ID) {
				failedLinks[getPeerAddress(server)] = true
			}
		}
		d.mutex.Lock()
		defer d.mutex.Unlock()
		for address, r := range d.routes {
			if current := r.relay.ID; !r.isChecking && (r.hasFailed || current != 0 || failedLinks[address]) {
				r.hasFailed, r.isChecking = false, true
				checks.Go(func() { d.setRoute(address, r, d.findRelay(ctx, address, current)) })
			}
		}
	})
}

// findRelay returns the zero Server if the direct connection works, or no relay helps.
func (d *Dialer) findRelay(ctx context.Context, address string, current cluster.ServerID) cluster.Server {
	view, _ := d.options.Membership.GetView()
	target := findServerAt(view, address)
	if !target.IsResponsive() || !d.options.IsLinkFailed(target.ID) && d.canConnect(ctx, address, "") {
		return cluster.Server{}
	}
	view, _ = d.options.Membership.GetView() // A failed dial takes as long as the detection of a failed server.
	relay, isFound := selectRelay(view, target.ID, current)
	if !isFound || !view.GetSelf().IsResponsive() || !findServerAt(view, address).IsResponsive() {
		return cluster.Server{}
	}
	if !d.canConnect(ctx, address, relay.PeerURL) {
		if d.options.OnUnreachable != nil && d.canConnect(ctx, getPeerAddress(relay), "") {
			d.options.OnUnreachable(target)
		}
		return cluster.Server{}
	}
	return relay
}

// setRoute resets the connections of the previous route. Their calls fail at once, and are repeated.
func (d *Dialer) setRoute(address string, r *route, relay cluster.Server) {
	d.mutex.Lock()
	previous, conns := r.relay, maps.Clone(r.conns)
	r.relay, r.isChecking = relay, false
	d.mutex.Unlock()
	if relay.ID == previous.ID {
		return
	}
	for conn := range conns {
		socket.ResetOnClose(conn)
		conn.Close()
	}
	if relay.ID == 0 {
		d.options.Logger.Info("connecting to a peer directly again", "address", address)
	} else {
		d.options.Logger.Warn("the link to a peer has failed; connecting through another server", "address", address, "relay", relay.Name)
	}
}

type routedConn struct {
	net.Conn
	dialer *Dialer
	route  *route
}

// NetConn lets package socket find the TCP connection.
func (c *routedConn) NetConn() net.Conn { return c.Conn }

func (c *routedConn) Close() error {
	c.dialer.mutex.Lock()
	delete(c.route.conns, c)
	c.dialer.mutex.Unlock()
	return c.Conn.Close()
}
