package server

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"time"

	"github.com/pocket-arena/sparecast/internal/cluster/peer"
	"github.com/pocket-arena/sparecast/internal/platform/socket"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
	"github.com/pocket-arena/sparecast/internal/protocols/httpapi"
	"github.com/pocket-arena/sparecast/internal/protocols/srt"
)

const (
	headerTimeout = timing.Session
	idleTimeout   = 2 * timing.Housekeeping
	// bodyTimeout and responseTimeout count from the end of a client's request header. A handler
	// whose request lasts longer, such as a stream, replaces the deadlines.
	bodyTimeout     = 3 * timing.Session
	responseTimeout = timing.Housekeeping
	maxHeaderBytes  = 16 << 10
	// maxClientStreams lets a cache hold many blocking reloads on one HTTP/2 connection.
	maxClientStreams = 2000
	// shutdownTimeout is how long requests in progress may take once the server stops.
	shutdownTimeout = 3 * timing.Poll
)

// listen opens every configured listener, so that a taken port fails the start at once.
func (s *server) listen() error {
	publicTLS, viewerTLS := s.newPacedTLSConfig(classifyHandshake), s.newPacedTLSConfig(classifyViewerHandshake)
	publicHandler := s.newPublicHandler()
	if s.config.TLS.IsEnabled() {
		publicHandler = requireTLS(publicHandler)
	} else {
		publicTLS, viewerTLS = nil, nil // The certificate is for RTMPS only.
	}
	addresses := s.config.Listen
	streams := &streamQuota{limit: 3 * s.capacity.heapBytes / heapPerViewerRequest / 2} // Viewers may take two thirds.
	return errors.Join(
		s.serveHTTP("peer", addresses.Peer, s.tls.peer, peer.MaxStreams, s.credentials.RequireToken(s.newPeerHandler())),
		s.serveHTTP("http", addresses.HTTP, publicTLS, maxClientStreams, s.markViewers(setDeadlines(limitHeader(streams.limitStreams(publicHandler))))),
		s.serveHTTP("viewer", addresses.Viewer, viewerTLS, maxClientStreams, s.markViewers(setDeadlines(limitHeader(streams.limitStreams(s.newViewerHandler()))))),
		s.serveRTMP("rtmp", addresses.RTMP, nil),
		s.serveRTMP("rtmps", addresses.RTMPS, s.newPacedTLSConfig(classifyRTMPSHandshake)),
		s.serveSRT("srt", addresses.SRT, srt.Listen),
		s.serveSRT("encrypted_srt", addresses.EncryptedSRT, srt.ListenEncrypted),
	)
}

// requireTLS exempts only the probes. A load balancer's check would otherwise wait behind its clients' handshakes,
// and fail on every server at once (journal/bugs/handshakes-mark-servers-down.md).
func requireTLS(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.TLS != nil || r.URL.Path == "/readyz" || r.URL.Path == "/healthz" {
			next.ServeHTTP(w, r)
			return
		}
		w.Header().Set("Connection", "close")
		http.Error(w, "Client sent an HTTP request to an HTTPS server.", http.StatusBadRequest) // As net/http answers.
	})
}

// setDeadlines keeps a client that stops sending or reading from holding its connection. It also
// bounds the rest of a refused body, which net/http reads before it sends the response.
func setDeadlines(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		// Either call fails only on a closed connection.
		if r.ContentLength != 0 {
			_ = http.NewResponseController(w).SetReadDeadline(time.Now().Add(bodyTimeout))
		}
		_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(responseTimeout))
		next.ServeHTTP(w, r)
	})
}

// reserveStack grows the new goroutine of an HTTP/2 request to 16 KiB while it has few frames. The runtime's
// time for a growth is per frame, and a playlist request would otherwise grow at 30 frames and again at 40.
func reserveStack(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.ProtoMajor == 2 {
			enterLargeFrame(-1)
		}
		next.ServeHTTP(w, r)
	})
}

// enterLargeFrame touches its frame only for an index of 0 or more, which keeps the compiler from removing it.
//
//go:noinline
func enterLargeFrame(index int) byte {
	if index < 0 {
		return 0
	}
	var frame [8 << 10]byte
	return frame[index]
}

// limitHeader makes maxHeaderBytes exact. net/http accepts 4 KiB more, but a smaller setting would lower the limit of HTTP/2.
func limitHeader(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		size := len(r.RequestURI) + len(r.Host)
		for name, values := range r.Header {
			for _, value := range values {
				size += len(name) + len(value)
			}
		}
		if size > maxHeaderBytes {
			httpapi.WriteError(w, http.StatusRequestHeaderFieldsTooLarge, fmt.Errorf("request header has %d bytes; the limit is %d", size, maxHeaderBytes))
			return
		}
		next.ServeHTTP(w, r)
	})
}

// openListener returns nil for an empty address.
func (s *server) openListener(name, address string) (net.Listener, error) {
	if address == "" {
		return nil, nil
	}
	limit := s.capacity.connections
	if name == "viewer" {
		limit = s.capacity.viewerConnections
	}
	listener, err := s.environment.Listen(address, limit)
	if err != nil {
		return nil, fmt.Errorf("listen.%s: %w", name, err)
	}
	return listener, nil
}

func (s *server) serveHTTP(name, address string, tlsConfig *tls.Config, maxStreams int, handler http.Handler) error {
	listener, err := s.openListener(name, address)
	if listener == nil {
		return err
	}
	if tlsConfig != nil {
		tlsConfig = tlsConfig.Clone()
		tlsConfig.NextProtos = []string{"h2", "http/1.1"}
	}
	if tlsConfig != nil && name != "peer" { // requireTLS or newViewerHandler decides who may use plaintext.
		listener = socket.NewOptionalTLSListener(listener, tlsConfig, headerTimeout)
	}
	var protocols http.Protocols
	protocols.SetHTTP1(true)
	protocols.SetHTTP2(true)
	protocols.SetUnencryptedHTTP2(true)
	httpServer := &http.Server{
		Handler: reserveStack(handler), TLSConfig: tlsConfig, Protocols: &protocols, ConnContext: newConnContext, ConnState: s.trackConn,
		HTTP2:             &http.HTTP2Config{MaxConcurrentStreams: maxStreams, WriteByteTimeout: idleTimeout},
		ReadHeaderTimeout: headerTimeout, IdleTimeout: idleTimeout, MaxHeaderBytes: maxHeaderBytes,
		ErrorLog: slog.NewLogLogger(s.logger.With("listener", name).Handler(), slog.LevelDebug),
	}
	s.runFallibleTask(func(context.Context) (err error) {
		if tlsConfig != nil && name == "peer" {
			err = httpServer.ServeTLS(listener, "", "")
		} else {
			err = httpServer.Serve(listener)
		}
		if errors.Is(err, http.ErrServerClosed) {
			return nil
		}
		return err
	})
	stop := func() {
		shutdownCtx, cancel := context.WithTimeout(context.Background(), shutdownTimeout)
		defer cancel()
		_ = httpServer.Shutdown(shutdownCtx) // Close ends the requests that remain.
		_ = httpServer.Close()
	}
	if name == "http" {
		s.stopPublicListener = stop
	}
	s.runTask(func(ctx context.Context) {
		<-ctx.Done()
		stop()
	})
	return nil
}
