package peer

import (
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"crypto/tls"
	"encoding/hex"
	"errors"
	"net"
	"net/http"

	"github.com/pocket-arena/sparecast/internal/platform/budget"
	"github.com/pocket-arena/sparecast/internal/platform/socket"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
	"github.com/pocket-arena/sparecast/internal/protocols/httpapi"
)

const (
	dialTimeout = timing.Failure
	// pingInterval bounds how long calls stay on a connection whose packets are being dropped.
	pingInterval = timing.Failure
	// MaxStreams is the number of calls that may wait on one connection.
	MaxStreams = 50_000
)

// Credentials authenticate the servers of one cluster to each other.
type Credentials struct {
	token      string
	tls        *tls.Config
	handshakes *budget.Budget // Shared by all data clients.
	dial       func(ctx context.Context, network, address string) (net.Conn, error)
}

// NewCredentials derives the peer token from the cluster secret. clientTLS is nil for plaintext.
func NewCredentials(clusterSecret string, clientTLS *tls.Config) Credentials {
	mac := hmac.New(sha256.New, []byte(clusterSecret))
	mac.Write([]byte("sparecast peer token v1"))
	return Credentials{token: hex.EncodeToString(mac.Sum(nil)), tls: clientTLS, dial: new(socket.Dialer).DialContext, handshakes: budget.New(responsesPerHandshake, reservedHandshakeCount)}
}

// WithDialer returns credentials whose clients open their connections with dial.
func (c Credentials) WithDialer(dial func(ctx context.Context, network, address string) (net.Conn, error)) Credentials {
	c.dial = dial
	return c
}

// NewCallClient returns a client that multiplexes small calls on one HTTP/2 connection per peer.
func (c Credentials) NewCallClient() *http.Client {
	var protocols http.Protocols
	protocols.SetHTTP2(true)
	protocols.SetUnencryptedHTTP2(true)
	transport := c.newTransport(&protocols)
	transport.MaxConnsPerHost = 4
	dial := transport.DialContext
	transport.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := dial(ctx, network, address)
		// Otherwise the kernel delivers an abandoned connection's calls after a partition, however old they are.
		socket.ResetOnClose(conn)
		return conn, err
	}
	transport.HTTP2 = &http.HTTP2Config{SendPingTimeout: pingInterval, PingTimeout: 2 * pingInterval}
	return &http.Client{Transport: &authenticator{transport, "Bearer " + c.token}}
}

// NewDataClient returns a client that gives each transfer its own HTTP/1.1 connection.
func (c Credentials) NewDataClient() *http.Client {
	var protocols http.Protocols
	protocols.SetHTTP1(true)
	transport := c.newTransport(&protocols)
	dial, limiter := transport.DialContext, &handshakeLimiter{RoundTripper: &authenticator{transport, "Bearer " + c.token}, budget: c.handshakes}
	transport.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		if err := limiter.waitForDial(ctx, address); err != nil {
			return nil, err
		}
		return dial(ctx, network, address)
	}
	return &http.Client{Transport: limiter}
}

func (c Credentials) newTransport(protocols *http.Protocols) *http.Transport {
	return &http.Transport{
		Protocols: protocols,
		DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
			ctx, cancel := context.WithTimeout(ctx, dialTimeout)
			defer cancel()
			return c.dial(ctx, network, address)
		},
		TLSClientConfig:     c.tls.Clone(),
		TLSHandshakeTimeout: 2 * dialTimeout,
		DisableCompression:  true,
		MaxIdleConnsPerHost: 256,
		IdleConnTimeout:     timing.Housekeeping,
	}
}

type authenticator struct {
	*http.Transport
	authorization string
}

func (a *authenticator) RoundTrip(request *http.Request) (*http.Response, error) {
	request = request.Clone(request.Context())
	request.Header.Set("Authorization", a.authorization)
	return a.Transport.RoundTrip(request)
}

// RequireToken refuses the requests of anyone who does not know the cluster secret.
func (c Credentials) RequireToken(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !hmac.Equal([]byte(httpapi.GetBearerToken(r)), []byte(c.token)) {
			httpapi.WriteError(w, http.StatusUnauthorized, errors.New("peer token is wrong: the servers have different cluster secrets"))
			return
		}
		next.ServeHTTP(w, r)
	})
}
