package server

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net/url"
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

var errCertificateExpired = errors.New("tls.certificate has expired; renew it, send SIGHUP and run 'sparecast server resume'")

// tlsConfigs has a nil field for each kind of listener without TLS.
type tlsConfigs struct {
	peer   *tls.Config // Mutual; also used for dialling.
	public *tls.Config

	identity          *pki.Identity                   // Of peer.
	authorityExpiry   time.Time                       // Zero if unknown.
	publicCertificate atomic.Pointer[tls.Certificate] // Nil without tls.public_certificate.
}

func (c *tlsConfigs) loadFiles(files config.TLS) (err error) {
	if files.IsEnabled() {
		if c.identity, err = pki.LoadIdentity(files.CA, files.Certificate, files.Key); err != nil {
			return err
		}
		c.peer, c.authorityExpiry = c.identity.Config, c.identity.FindAuthorityExpiry()
	}
	if files.IsEnabled() || files.PublicCertificate != "" {
		c.public = &tls.Config{MinVersion: tls.VersionTLS12, GetCertificate: func(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
			certificates := pki.Certificates{Public: c.publicCertificate.Load(), IsPublicWithoutSNI: files.PublicWithoutSNI}
			if c.identity != nil {
				certificates.Cluster = c.identity.GetCertificate()
			}
			return certificates.Select(hello), nil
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

// reloadPeerCertificate keeps the previous certificate after an error. Established connections continue.
func (s *server) reloadPeerCertificate() error {
	if s.tls.identity == nil {
		return nil
	}
	files := s.config.TLS
	certificate, certificateErr := s.environment.ReadFile(files.Certificate)
	key, keyErr := s.environment.ReadFile(files.Key)
	address, addressErr := url.Parse(s.config.Advertise.PeerURL)
	err := errors.Join(certificateErr, keyErr, addressErr)
	if err == nil {
		err = s.tls.identity.ReplaceCertificate(certificate, key, address.Hostname())
	}
	if err != nil {
		return fmt.Errorf("load tls.certificate %s and tls.key %s: %w", files.Certificate, files.Key, err)
	}
	return s.metadata.RenewCertificate(certificate, key)
}

// getPeerCertificateExpiry returns the zero time without TLS.
func (c *tlsConfigs) getPeerCertificateExpiry() time.Time {
	if c.peer == nil {
		return time.Time{}
	}
	return c.identity.GetCertificate().Leaf.NotAfter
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
