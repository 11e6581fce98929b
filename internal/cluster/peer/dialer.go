package peer

import (
	"context"
	"log/slog"
	"net"
	"net/http"
	"net/url"
	"sync"

	"github.com/pocket-arena/sparecast/internal/cluster"
	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
	"github.com/pocket-arena/sparecast/internal/platform/socket"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
)

const ticksPerHeartbeat = int(timing.Heartbeat / timing.Tick)

// DialerOptions configure a Dialer.
type DialerOptions struct {
	Credentials Credentials // For direct connections.
	Membership  cluster.Membership
	// IsLinkFailed reports whether the direct probes of a server fail.
	IsLinkFailed func(cluster.ServerID) bool
	// OnOverdue receives each server that has sent nothing in response to a write or a dial.
	// That is no proof of a fault, because a call may wait for an event.
	OnOverdue func(id cluster.ServerID, hasDialFailed bool)
	Logger    *slog.Logger
}

// Dialer connects to other servers: directly, or through a third server while only the link between
// the two has failed. Neither end of such a link is at fault, so both keep their work.
type Dialer struct {
	options DialerOptions
	client  *http.Client // Opens tunnels.
	routes  sync.Map     // Address to *route.
}

// NewDialer returns a dialer that connects directly until Run finds a failed link.
func NewDialer(options DialerOptions) *Dialer {
	return &Dialer{options: options, client: options.Credentials.NewDataClient()}
}

// DialContext fits Credentials.WithDialer.
func (d *Dialer) DialContext(ctx context.Context, _, address string) (net.Conn, error) {
	value, _ := d.routes.LoadOrStore(address, &route{conns: map[*routedConn]struct{}{}})
	r := value.(*route)
	r.recordSend()
	relay := r.getRelay()
	conn, err := d.connect(ctx, address, relay.PeerURL)
	if err != nil {
		r.hasDialFailed.Store(true)
		return nil, err
	}
	return r.addConn(conn, relay.ID)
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

// Run reports overdue responses and keeps the routes current, until ctx ends.
// It reacts to a newly failed link within a tick, and does all other checks once per heartbeat.
func (d *Dialer) Run(ctx context.Context) {
	var updates sync.WaitGroup
	defer updates.Wait()
	var knownView *cluster.View
	ids, tickCount := map[string]cluster.ServerID{}, 0
	monotonic.Repeat(ctx, timing.Tick, func() {
		if view, _ := d.options.Membership.GetView(); view != knownView {
			knownView = view
			clear(ids)
			for _, server := range view.Servers {
				ids[getAddress(server.PeerURL)] = server.ID
			}
		}
		tickCount++
		for key, value := range d.routes.Range {
			address, r := key.(string), value.(*route)
			wasLinkFailed := r.isLinkFailed
			r.isLinkFailed = d.options.IsLinkFailed(ids[address])
			isUpdateDue := r.isLinkFailed && !wasLinkFailed
			if tickCount%ticksPerHeartbeat == 0 {
				hasDialFailed := d.checkTraffic(ids[address], r)
				isUpdateDue = hasDialFailed || r.isLinkFailed || r.getRelay().ID != 0
			}
			if isUpdateDue && r.isSelecting.CompareAndSwap(false, true) {
				updates.Go(func() {
					defer r.isSelecting.Store(false)
					d.updateRoute(ctx, address, r)
				})
			}
		}
	})
}

// checkTraffic advances the traffic state of r. id is 0 if no registered server has the route's address.
func (d *Dialer) checkTraffic(id cluster.ServerID, r *route) (hasDialFailed bool) {
	isOverdue, hasDialFailed := r.traffic.CompareAndSwap(trafficOverdue, trafficAnswered), r.hasDialFailed.Swap(false)
	r.traffic.CompareAndSwap(trafficUnanswered, trafficOverdue)
	if id != 0 && (isOverdue || hasDialFailed) {
		d.options.OnOverdue(id, hasDialFailed)
	}
	return hasDialFailed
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
