package server

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/pocket-arena/sparecast/internal/operations/admin"
	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
)

// Configuration keys of the certificates that expire.
const (
	authorityKey         = "tls.ca"
	certificateKey       = "tls.certificate"
	publicCertificateKey = "tls.public_certificate"
)

const (
	day = 24 * time.Hour
	// expiryLogInterval repeats the warning often enough to stay in a rotated log.
	expiryLogInterval = 6 * time.Hour
)

// expiryWarningPeriods equals the thresholds in deploy/prometheus/alerts.yaml. An ACME client renews
// a public certificate with a third of its 45 to 90 days left, which is no reason for a warning.
var expiryWarningPeriods = map[string]time.Duration{authorityKey: 90 * day, certificateKey: 30 * day, publicCertificateKey: 14 * day}

// listExpiries returns the expiry of each certificate in use, by its configuration key.
func (c *tlsConfigs) listExpiries() map[string]time.Time {
	expiries := map[string]time.Time{authorityKey: c.authorityExpiry, certificateKey: c.getPeerCertificateExpiry()}
	if certificate := c.publicCertificate.Load(); certificate != nil {
		expiries[publicCertificateKey] = certificate.Leaf.NotAfter
	}
	maps.DeleteFunc(expiries, func(_ string, expiry time.Time) bool { return expiry.IsZero() })
	return expiries
}

func (c *tlsConfigs) listExpiringCertificates() (certificates []admin.ExpiringCertificate) {
	expiries := c.listExpiries()
	for _, key := range slices.Sorted(maps.Keys(expiries)) {
		if remaining := time.Until(expiries[key]); remaining < expiryWarningPeriods[key] {
			certificates = append(certificates, admin.ExpiringCertificate{Key: key, ExpiresAt: expiries[key], RemainingSeconds: int64(remaining.Seconds())})
		}
	}
	return certificates
}

// logExpiringCertificates returns when ctx ends.
func (s *server) logExpiringCertificates(ctx context.Context) {
	for isRunning := true; isRunning; isRunning = monotonic.Sleep(ctx, expiryLogInterval) {
		for _, certificate := range s.tls.listExpiringCertificates() {
			s.logger.Warn("a certificate expires soon or has expired; renew it", "key", certificate.Key, "expiry", certificate.ExpiresAt)
		}
	}
}

func (s *server) registerExpiryMetrics() {
	for key := range s.tls.listExpiries() {
		promauto.With(s.metrics).NewGaugeFunc(prometheus.GaugeOpts{
			Name: "sparecast_certificate_expiry_timestamp_seconds", Help: "Unix time at which a certificate in use expires.", ConstLabels: prometheus.Labels{"key": key},
		}, func() float64 { return float64(s.tls.listExpiries()[key].Unix()) })
	}
}
