package server

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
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

	authorityExpiry   time.Time                       // Zero if unknown.
	publicCertificate atomic.Pointer[tls.Certificate] // Nil without tls.public_certificate.
}

func (c *tlsConfigs) loadFiles(files config.TLS) (err error) {
	var clusterCertificate *tls.Certificate
	if files.IsEnabled() {
		if c.peer, err = pki.LoadMutualConfig(files.CA, files.Certificate, files.Key); err != nil {
			return err
		}
		clusterCertificate, c.authorityExpiry = &c.peer.Certificates[0], pki.FindAuthorityExpiry(c.peer)
	}
	if files.IsEnabled() || files.PublicCertificate != "" {
		c.public = &tls.Config{MinVersion: tls.VersionTLS12, GetCertificate: func(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
			return pki.Certificates{Cluster: clusterCertificate, Public: c.publicCertificate.Load(), IsPublicWithoutSNI: files.PublicWithoutSNI}.Select(hello), nil
		}}
	}
	return c.loadPublicCertificate(files)
}

// loadPublicCertificate keeps the previous certificate after an error.
func (c *tlsConfigs) loadPublicCertificate(files config.TLS) error {
	if files.PublicCertificate == "" {
		return nil
	}
	certificate, err := tls.LoadX509KeyPair(files.PublicCertificate, files.PublicKey)
	if err != nil {
		return fmt.Errorf("load tls.public_certificate %s and tls.public_key %s: %w", files.PublicCertificate, files.PublicKey, err)
	}
	c.publicCertificate.Store(&certificate)
	return nil
}

// reloadPublicCertificate handles each SIGHUP until ctx ends.
func (s *server) reloadPublicCertificate(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-s.environment.ReloadSignals:
		}
		if err := s.tls.loadPublicCertificate(s.config.TLS); err != nil {
			s.logger.Error("received SIGHUP; the previous certificate stays in use", "error", err)
		} else if certificate := s.tls.publicCertificate.Load(); certificate != nil {
			s.logger.Info("received SIGHUP and reloaded tls.public_certificate; other changes need a restart", "expiry", certificate.Leaf.NotAfter)
		} else {
			s.logger.Info("received SIGHUP, which reloads only tls.public_certificate; other changes need a restart")
		}
	}
}

// getPeerCertificateExpiry returns the zero time without TLS.
func (c *tlsConfigs) getPeerCertificateExpiry() time.Time {
	if c.peer == nil {
		return time.Time{}
	}
	return c.peer.Certificates[0].Leaf.NotAfter
}

func (c *tlsConfigs) hasPeerCertificateExpired() bool {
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
			s.setDraining(true)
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
