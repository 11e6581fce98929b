package peer

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptrace"
	"slices"
	"time"

	"github.com/pocket-arena/sparecast/internal/cluster"
	"github.com/pocket-arena/sparecast/internal/platform/socket"
	"github.com/pocket-arena/sparecast/internal/protocols/httpapi"
)

// A tunnel is an upgraded HTTP connection to a relay, which copies its bytes to and from the peer port of
// a third server. TLS between the two ends runs inside it.
const (
	tunnelPath     = "/peer/v1/tunnels/"
	tunnelProtocol = "sparecast-tunnel/1"
)

const maxRelayCandidateCount = 3

// findServerAt returns the server whose peer URL has address, or the zero Server, which is not live.
func findServerAt(view *cluster.View, address string) cluster.Server {
	for _, server := range view.Servers {
		if getAddress(server.PeerURL) == address {
			return server
		}
	}
	return cluster.Server{}
}

// listRelayCandidates returns only the current relay while that is usable, and otherwise a random sample.
func (d *Dialer) listRelayCandidates(view *cluster.View, target, current cluster.ServerID) []cluster.Server {
	if relay, _ := view.FindServer(current); relay.IsResponsive() && !d.options.IsLinkFailed(current) {
		return []cluster.Server{relay}
	}
	relays := slices.DeleteFunc(slices.Clone(view.Servers), func(s cluster.Server) bool {
		return !s.IsResponsive() || s.ID == target || s.ID == view.Self || d.options.IsLinkFailed(s.ID)
	})
	rand.Shuffle(len(relays), func(i, j int) { relays[i], relays[j] = relays[j], relays[i] })
	return relays[:min(len(relays), maxRelayCandidateCount)]
}

// selectRelay returns the first of candidates that opens a tunnel to address, or the zero Server.
// It tries them concurrently, because one whose own link to address has failed takes dialTimeout.
func (d *Dialer) selectRelay(ctx context.Context, address string, candidates []cluster.Server) cluster.Server {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results := make(chan cluster.Server, len(candidates))
	for _, relay := range candidates {
		go func() {
			if !d.canConnect(ctx, address, relay.PeerURL) {
				relay = cluster.Server{}
			}
			results <- relay
		}()
	}
	for range candidates {
		if relay := <-results; relay.ID != 0 {
			return relay
		}
	}
	return cluster.Server{}
}

// tunnelConn hides the connection to the relay from package socket, whose optimizations allow for one layer of TLS.
type tunnelConn struct {
	net.Conn
	transport net.Conn // Beneath TLS.
}

func (c tunnelConn) Close() error { return c.transport.Close() }

func (d *Dialer) openTunnel(ctx context.Context, tunnelURL string) (net.Conn, error) {
	var conn net.Conn
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(info httptrace.GotConnInfo) { conn = info.Conn }})
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, tunnelURL, nil)
	if err != nil {
		return nil, err
	}
	request.Header.Set("Connection", "Upgrade")
	request.Header.Set("Upgrade", tunnelProtocol)
	response, err := d.client.Do(request)
	if err != nil {
		return nil, err
	}
	if response.StatusCode != http.StatusSwitchingProtocols {
		defer response.Body.Close()
		return nil, fmt.Errorf("GET %s: status %d", tunnelURL, response.StatusCode)
	}
	return tunnelConn{conn, socket.ResetOnClose(conn)}, nil
}

// RegisterPeerRoutes lets this server be a relay to any registered server. It needs http.Hijacker.
func (d *Dialer) RegisterPeerRoutes(router httpapi.Router) {
	router.HandleFunc("GET "+tunnelPath+"{address}", d.serveTunnel)
}

func (d *Dialer) serveTunnel(w http.ResponseWriter, r *http.Request) {
	view, _ := d.options.Membership.GetView()
	address := r.PathValue("address")
	if !findServerAt(view, address).IsLive() {
		httpapi.WriteError(w, http.StatusNotFound, fmt.Errorf("address %.80q is not the peer address of a live server", address))
		return
	}
	target, err := d.connect(r.Context(), address, "")
	if err != nil {
		httpapi.WriteError(w, http.StatusBadGateway, err)
		return
	}
	defer socket.ResetOnClose(target).Close()
	// The client sends nothing before the response, so the hijacked reader is empty.
	client, _, err := http.NewResponseController(w).Hijack()
	if err != nil {
		httpapi.WriteError(w, http.StatusInternalServerError, err)
		return
	}
	defer client.Close()
	if err = client.SetDeadline(time.Time{}); err == nil {
		_, err = io.WriteString(client, "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: "+tunnelProtocol+"\r\n\r\n")
	}
	if err == nil { // The two ends report a broken tunnel.
		go func() {
			_, _ = io.Copy(target, client)
			target.Close()
		}()
		_, _ = io.Copy(client, target)
	}
}
