// Package webhook delivers the events that shard owners commit, at least once and in order per channel.
//
// The controller delivers. An event is deleted only after the receiver has accepted it, so the next
// controller continues where a failed one stopped.
package webhook

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"net/url"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/net/http/httpproxy"

	"github.com/pocket-arena/sparecast/internal/cluster"
	"github.com/pocket-arena/sparecast/internal/cluster/kv"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
	"github.com/pocket-arena/sparecast/internal/protocols/httpapi"
)

// Settings may change while a Sender runs.
type Settings struct {
	// URL is never quoted, because it may hold a credential. While it is empty, every attempt fails.
	URL string
	// MaxAge is how long the controllers together try to deliver an event before they discard it.
	MaxAge time.Duration
}

// Options configures a Sender.
type Options struct {
	GetSettings func() Settings
	Secret      string
	Store       kv.Store
	Membership  cluster.Membership
	PeerClient  *http.Client
	Logger      *slog.Logger
	Registerer  prometheus.Registerer
	Transport   http.RoundTripper // Optional.
}

// Sender delivers events while its server is the controller.
type Sender struct {
	options  Options
	client   *http.Client
	attempts *prometheus.CounterVec
	expired  prometheus.Counter
	backlog  prometheus.Gauge

	routeNumber atomic.Uint64 // See sendEvent.
}

// New returns a sender. Call Run to start it.
func New(options Options) (*Sender, error) {
	if options.GetSettings == nil || options.Secret == "" || options.Store == nil || options.Membership == nil || options.PeerClient == nil || options.Logger == nil {
		return nil, errors.New("webhook options GetSettings, Secret, Store, Membership, PeerClient and Logger are required")
	}
	if options.Transport == nil {
		findProxy := httpproxy.FromEnvironment().ProxyFunc() // Package etcd disables http.ProxyFromEnvironment.
		options.Transport = &http.Transport{
			Proxy: func(request *http.Request) (*url.URL, error) { return findProxy(request.URL) },
			// The default resolver may answer with a former address, which another party may have by now.
			DialContext:         (&net.Dialer{Resolver: new(net.Resolver)}).DialContext,
			MaxIdleConnsPerHost: maxConcurrentRequests, IdleConnTimeout: timing.Housekeeping,
		}
	}
	metrics := promauto.With(options.Registerer)
	return &Sender{
		options:  options,
		client:   httpapi.DisableRedirects(&http.Client{Transport: options.Transport, Timeout: requestTimeout}),
		attempts: metrics.NewCounterVec(prometheus.CounterOpts{Name: "sparecast_webhook_attempts_total", Help: "Webhook requests, by result."}, []string{"result"}),
		expired:  metrics.NewCounter(prometheus.CounterOpts{Name: "sparecast_webhook_discarded_total", Help: "Events discarded without delivery."}),
		backlog:  metrics.NewGauge(prometheus.GaugeOpts{Name: "sparecast_webhook_backlog", Help: "Undelivered events; 0 except on the controller."}),
	}, nil
}

// Run delivers events until ctx ends.
func (s *Sender) Run(ctx context.Context) {
	for s.waitForRole(ctx, true) {
		termContext, endTerm := context.WithCancel(ctx)
		go func() {
			s.waitForRole(termContext, false)
			endTerm()
		}()
		newOutbox(s).run(termContext)
		s.backlog.Set(0)
	}
}

// waitForRole returns true once this server is, or is not, the controller; false if ctx ends.
func (s *Sender) waitForRole(ctx context.Context, isController bool) bool {
	for ctx.Err() == nil {
		view, changed := s.options.Membership.GetView()
		if controller, found := view.FindController(); isController == (found && controller.ID == view.Self && view.HasQuorum) {
			return true
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
	return false
}
