package pki

import (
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
