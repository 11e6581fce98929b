package server

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/netip"
	"strings"

	"github.com/pocket-arena/sparecast/internal/cluster"
	"github.com/pocket-arena/sparecast/internal/cluster/membership"
	"github.com/pocket-arena/sparecast/internal/delivery/origin"
	"github.com/pocket-arena/sparecast/internal/delivery/playerpage"
	"github.com/pocket-arena/sparecast/internal/ingest/admission"
	"github.com/pocket-arena/sparecast/internal/operations/admin"
	"github.com/pocket-arena/sparecast/internal/operations/dashboard"
	"github.com/pocket-arena/sparecast/internal/protocols/httpapi"
	"github.com/pocket-arena/sparecast/internal/protocols/wire"
	"github.com/pocket-arena/sparecast/internal/protocols/workerproto"
)

func (s *server) newPeerHandler() http.Handler {
	mux := http.NewServeMux()
	s.metadata.RegisterPeerRoutes(mux)
	s.health.RegisterPeerRoutes(mux)
	s.dialer.RegisterPeerRoutes(mux)
	s.replica.RegisterPeerRoutes(mux)
	s.archive.RegisterPeerRoutes(mux)
	s.clock.RegisterPeerRoutes(mux)
	s.router.RegisterPeerRoutes(mux)
	s.controller.RegisterPeerRoutes(mux)
	s.dispatcher.RegisterPeerRoutes(mux)
	s.thumbnails.RegisterPeerRoutes(mux)
	if s.webhooks != nil {
		s.webhooks.RegisterPeerRoutes(mux)
	}
	getPressure.Handle(mux, s.getPressure)
	getServerReport.Handle(mux, s.buildReport)
	getTimeline.Handle(mux, s.getTimeline)
	getNeighborReport.Handle(mux, s.buildNeighborReport)
	listWorkers.Handle(mux, s.listWorkers)
	listOutcomeRuns.Handle(mux, s.listOutcomeRuns)
	filterPendingSegments.Handle(mux, s.filterPendingSegments)
	listClockSamples.Handle(mux, s.listClockSamples)
	getLatestVersion.Handle(mux, func(context.Context, struct{}) (byte, error) { return wire.LatestVersion, nil })
	findLivePeerURL.Handle(mux, s.findLivePeerURL)
	findAddress.Handle(mux, func(_ context.Context, name string) (membership.Address, error) { return s.addresses.Find(name), nil })
	getDrainReport.Handle(mux, s.buildDrainReport)
	setDraining.Handle(mux, s.serveSetDraining)
	return mux
}

func (s *server) newPublicHandler() http.Handler {
	if s.config.MetadataOnly {
		return s.newMetadataOnlyHandler()
	}
	mux := newMux()
	s.registerPublicRoutes(mux)
	return origin.ExtractToken(mux)
}

// pacedRouter makes the requests of its routes wait for a core.
type pacedRouter struct {
	httpapi.Router
	pacer    *admission.Pacer
	classify func(*http.Request) admission.Class
}

func (p pacedRouter) HandleFunc(pattern string, handler func(http.ResponseWriter, *http.Request)) {
	p.Router.HandleFunc(pattern, func(w http.ResponseWriter, r *http.Request) {
		if err := p.pacer.WaitForCore(r.Context(), p.classify(r)); err != nil {
			httpapi.WriteError(w, http.StatusServiceUnavailable, err)
		} else {
			handler(w, r)
		}
	})
}

// classifyWorkerRequest does not verify the capability, which selects only a queue.
func classifyWorkerRequest(r *http.Request) admission.Class {
	switch r.URL.Path {
	case workerproto.SessionPath:
		return admission.ClassJoin
	case workerproto.ThumbnailPath:
		return admission.ClassSheddable
	}
	if grant, err := workerproto.ParseCapability(httpapi.GetBearerToken(r)); err == nil && !grant.IsCheck() && grant.Bundle.Renditions.Contains(0) {
		return admission.ClassWorker
	}
	return admission.ClassSheddable
}

// classifyAdminRequest keeps requests without a credential, and a site's reads, from using up the share of a ban.
func (s *server) classifyAdminRequest(r *http.Request) admission.Class {
	token := httpapi.GetBearerToken(r)
	isAdmin := s.registry.IsAdminToken(token)
	switch {
	case isAdmin && (r.Method != http.MethodGet && r.Method != http.MethodHead || r.URL.Path == "/v1/status"):
		return admission.ClassAdmin
	case r.URL.Path == "/metrics" && r.Header[publicHeader] == nil && (isAdmin || s.acceptsOriginSecret(token) || s.acceptsOriginSecret(r.Header.Get(originSecretHeader))):
		return admission.ClassAdmin
	case isAdmin || s.registry.IsReadToken(token):
		return admission.ClassAPIRead
	}
	return admission.ClassAnonymous
}

func (s *server) registerPublicRoutes(router httpapi.Router) {
	s.registerProbes(router)
	s.registerPlaybackRoutes(playbackRouter{router, s})
	s.ingest.RegisterRoutes(publisherRouter{cutOffRouter{router, s}, s.steering})
	s.dispatcher.RegisterRoutes(pacedRouter{router, s.pacer, classifyWorkerRequest})
	router = pacedRouter{router, s.pacer, s.classifyAdminRequest}
	s.admin.RegisterRoutes(router)
	dashboard.RegisterRoutes(router)
	router.HandleFunc("OPTIONS /v1/channels/{channel}/health", admin.ServeHealthPreflight)
	router.HandleFunc("POST /v1/seed", s.admin.NewSeedHandler(s.secrets.ClusterSecret))
	router.HandleFunc("GET /v1/channels/{channel}/thumbnail", s.admin.RequireAdmin(s.origin.ServeOperatorThumbnail))
	router.HandleFunc("GET /v1/status", s.requireOperator(s.serveStatus))
	router.HandleFunc("GET /v1/status/history", s.requireOperator(s.serveHistory))
	router.HandleFunc("GET /v1/servers/{name}/drain", s.admin.RequireAdmin(s.serveDrain))
	router.HandleFunc("POST /v1/servers/{name}/drain", s.admin.RequireCurrentAdmin(s.serveDrain))
	router.HandleFunc("DELETE /v1/servers/{name}/drain", s.admin.RequireCurrentAdmin(s.serveDrain))
	router.HandleFunc("DELETE /v1/servers/{name}", s.admin.RequireCurrentAdmin(s.serveRemoval))
	router.HandleFunc("POST /v1/metadata/recover", s.requireOperator(s.serveRecovery))
	router.HandleFunc("GET /metrics", s.guardMetrics(newMetricsHandler(s.metrics)))
}

func (s *server) registerPlaybackRoutes(router httpapi.Router) {
	s.origin.RegisterRoutes(router)
	playerpage.RegisterRoutes(s.origin.LimitRoutes(router))
}

// newViewerHandler serves only what a CDN may see. The probes need no secret.
func (s *server) newViewerHandler() http.Handler {
	mux := http.NewServeMux()
	s.registerProbes(mux)
	viewers := newMux()
	s.registerPlaybackRoutes(viewers)
	requiresTLS := s.secrets.OriginSecret != "" && s.config.TLS.IsEnabled() && !s.config.AllowPlaintext
	mux.HandleFunc("/", func(w http.ResponseWriter, r *http.Request) {
		switch {
		case requiresTLS && isPlaintextFromNetwork(r):
			httpapi.WriteError(w, http.StatusForbidden, fmt.Errorf("header %s must not cross a network in plaintext; use https://, or set allow_plaintext", originSecretHeader))
		case !s.acceptsOriginSecret(r.Header.Get(originSecretHeader)):
			httpapi.WriteError(w, http.StatusForbidden, errOriginSecret)
		default:
			viewers.ServeHTTP(w, r)
		}
	})
	return origin.ExtractToken(mux)
}

func isPlaintextFromNetwork(r *http.Request) bool {
	if r.TLS != nil {
		return false
	}
	address, err := netip.ParseAddrPort(r.RemoteAddr)
	return err != nil || !address.Addr().IsLoopback()
}

// newMux returns a router whose own errors are JSON too.
func newMux() *http.ServeMux {
	mux := http.NewServeMux()
	mux.HandleFunc("/", func(w http.ResponseWriter, r *http.Request) {
		status := http.StatusNotFound
		for _, method := range []string{http.MethodGet, http.MethodPut, http.MethodPost, http.MethodDelete} {
			if _, pattern := mux.Handler(&http.Request{Method: method, URL: r.URL}); strings.HasPrefix(pattern, method) {
				w.Header().Add("Allow", method)
				status = http.StatusMethodNotAllowed
			}
		}
		httpapi.WriteError(w, status, fmt.Errorf("no route for %.16s %.120q", r.Method, r.URL.Path))
	})
	return mux
}

func (s *server) registerProbes(router httpapi.Router) {
	isOK := map[string]string{"status": "ok"}
	router.HandleFunc("GET /healthz", func(w http.ResponseWriter, _ *http.Request) { httpapi.WriteJSON(w, http.StatusOK, isOK) })
	router.HandleFunc("GET /readyz", func(w http.ResponseWriter, _ *http.Request) {
		if err := s.checkReadiness(); err != nil {
			httpapi.WriteError(w, http.StatusServiceUnavailable, err)
		} else {
			httpapi.WriteJSON(w, http.StatusOK, isOK)
		}
	})
}

// checkReadiness says why the server should get no new clients, and why no other should be stopped now.
func (s *server) checkReadiness() error {
	view, _ := s.membership.GetView()
	switch {
	case s.config.MetadataOnly && s.drain.isActive():
		return errDraining
	case s.config.MetadataOnly && s.metadata.IsReady():
		return nil
	case !s.isStarted.Load():
		return errors.New("server is starting")
	case s.drain.isActive() && s.tls.hasPeerCertificateExpired():
		return errCertificateExpired
	case view.GetSelf().IsSlow():
		return cluster.ErrSlow
	case s.drain.isActive() || view.GetSelf().IsDraining():
		return errDraining
	case !view.HasQuorum:
		return cluster.ErrNoQuorum
	case s.metadata.HasStalledMember() && !s.membership.IsLate():
		return errors.New("etcd member is catching up")
	}
	// The remaining conditions apply to the whole cluster during a failover. If they made every
	// server unready, a load balancer would have none left, so they only delay the first success.
	if !s.wasReady.Load() {
		if !s.metadata.IsReady() {
			return errors.New("etcd has no leader yet")
		}
		if count := s.shards.CountShardsByServer()[0]; count > 0 {
			return fmt.Errorf("%d shards have no owner yet", count)
		}
		s.wasReady.Store(true)
	}
	return nil
}
