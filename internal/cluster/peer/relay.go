package peer

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptrace"
	"net/url"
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

// findServerAt returns the server whose peer URL has address, or the zero Server, which is not live.
func findServerAt(view *cluster.View, address string) cluster.Server {
	for _, server := range view.Servers {
		if getPeerAddress(server) == address {
			return server
		}
	}
	return cluster.Server{}
}

func getPeerAddress(server cluster.Server) string {
	parsed, err := url.Parse(server.PeerURL)
	if err != nil {
		return ""
	}
	port := parsed.Port()
	if port == "" {
		port = map[string]string{"http": "80", "https": "443"}[parsed.Scheme]
	}
	return net.JoinHostPort(parsed.Hostname(), port)
}

// selectRelay prefers the current relay, and returns false if no server can be one.
func selectRelay(view *cluster.View, target, current cluster.ServerID) (cluster.Server, bool) {
	if relay, _ := view.FindServer(current); relay.IsResponsive() {
		return relay, true
	}
	relays := slices.DeleteFunc(slices.Clone(view.Servers), func(s cluster.Server) bool {
		return !s.IsResponsive() || s.ID == target || s.ID == view.Self
	})
	if len(relays) == 0 {
		return cluster.Server{}, false
	}
	return relays[rand.IntN(len(relays))], true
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
		d.mutex.Lock()
		d.getRoute(address).hasFailed = true // A verdict on the target needs two servers.
		d.mutex.Unlock()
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
