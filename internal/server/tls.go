package server

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/pocket-arena/sparecast/internal/cluster/pki"
	"github.com/pocket-arena/sparecast/internal/operations/config"
	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
)

// commonExpiryTolerance is the largest difference between the expiries of certificates that count as issued together.
const commonExpiryTolerance = timing.Housekeeping

// minRemainingServerCount servers hold the copies of an object.
const minRemainingServerCount = 2

var errCertificateExpired = errors.New("tls.certificate has expired; renew it and restart this server")

// tlsConfigs has a nil field for each kind of listener without TLS.
type tlsConfigs struct {
	peer   *tls.Config // Mutual; also used for dialling.
	public *tls.Config
}

func loadTLS(files config.TLS) (configs tlsConfigs, err error) {
	if files.IsEnabled() {
		if configs.peer, err = pki.LoadMutualConfig(files.CA, files.Certificate, files.Key); err != nil {
			return configs, err
		}
	}
	if path := cmp.Or(files.PublicCertificate, files.Certificate); path != "" {
		certificate, err := tls.LoadX509KeyPair(path, cmp.Or(files.PublicKey, files.Key))
		if err != nil {
			return configs, fmt.Errorf("load certificate %s: %w", path, err)
		}
		configs.public = &tls.Config{Certificates: []tls.Certificate{certificate}, MinVersion: tls.VersionTLS12}
	}
	return configs, nil
}

// getPeerCertificateExpiry returns the zero time without TLS.
func (c tlsConfigs) getPeerCertificateExpiry() time.Time {
	if c.peer == nil {
		return time.Time{}
	}
	return c.peer.Certificates[0].Leaf.NotAfter
}

func (c tlsConfigs) hasPeerCertificateExpired() bool {
	return c.peer != nil && c.peer.Time().After(c.getPeerCertificateExpiry())
}

// drainAfterCertificateExpiry drains this server once, if its certificate expires before all of its neighbors' and two servers
// remain. Its probes still succeed, but no new connection does. Failing the probes would reset established connections.
func (s *server) drainAfterCertificateExpiry(ctx context.Context) {
	for s.tls.peer != nil && monotonic.Sleep(ctx, timing.Heartbeat) {
		view, _ := s.membership.GetView()
		if s.tls.hasPeerCertificateExpired() && len(view.ListEligible(view.Self)) >= minRemainingServerCount &&
			isFirstExpiry(s.tls.getPeerCertificateExpiry(), s.listNeighborReports()) {
			s.logger.Error("draining the server", "reason", errCertificateExpired)
			_, _ = s.setDraining(ctx, true)
			return
		}
	}
}

// isFirstExpiry holds for at most one of two neighbors, whatever their clocks say. So a cluster whose
// certificates all expire keeps serving on its established connections.
func isFirstExpiry(expiry time.Time, neighbors []neighborReport) bool {
	return len(neighbors) >= minRemainingServerCount && !slices.ContainsFunc(neighbors, func(neighbor neighborReport) bool {
		return !neighbor.CertificateExpiry.After(expiry.Add(commonExpiryTolerance))
	})
}
