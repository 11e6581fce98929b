package pki

import (
	"crypto/tls"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/tools/knownbug"
)

// One clock cannot tell a correction from a wrong step. See journal/bugs/clock-step-breaks-tls.md.
func TestCorrectedClockRefusesAnExpiredPeerCertificate(t *testing.T) {
	knownbug.ExpectFailure(t, "the expired certificate is accepted", func(t *testing.T) {
		const day = 24 * time.Hour
		synctest.Test(t, func(t *testing.T) {
			authority, err := CreateAuthority("own")
			require.NoError(t, err)
			expired := createMutualConfig(t, authority, "localhost")
			time.Sleep(serverLifetime - 40*day)
			own := createMutualConfig(t, authority, "localhost")
			time.Sleep(50 * day)
			clockError := -45 * day
			installValidityClock(own, func() time.Time { return time.Now().Add(clockError) })
			require.NoError(t, runHandshake(t, expired, own))
			clockError = 0
			require.Error(t, runHandshake(t, expired, own), "the expired certificate is accepted")
		})
	})
}

// The certificates of one init must not expire at once. See journal/weakened-promises.md.
func TestServerCertificateHasItsWholeLifetime(t *testing.T) {
	knownbug.ExpectFailure(t, `the certificate is valid for [\d.]+ days`, func(t *testing.T) {
		authority, err := CreateAuthority("own")
		require.NoError(t, err)
		pair, err := IssueServer(authority, "a", []string{"localhost"})
		require.NoError(t, err)
		certificate, err := tls.X509KeyPair(pair.Certificate, pair.Key)
		require.NoError(t, err)
		lifetime := certificate.Leaf.NotAfter.Sub(certificate.Leaf.NotBefore)
		require.Equal(t, serverLifetime, lifetime, "the certificate is valid for %.1f days", lifetime.Hours()/24)
	})
}
