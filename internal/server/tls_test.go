package server

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyTheFirstOfThreeOrMoreCertificatesToExpireDrains(t *testing.T) {
	expiry := time.Unix(1e9, 0)
	isFirst := func(neighborOffsets ...time.Duration) bool {
		var reports []neighborReport
		for _, offset := range neighborOffsets {
			reports = append(reports, neighborReport{CertificateExpiry: expiry.Add(offset)})
		}
		return isFirstExpiry(expiry, reports)
	}
	require.True(t, isFirst(time.Hour, 2*time.Hour))
	require.False(t, isFirst(time.Second, time.Second), "issued together")
	require.False(t, isFirst(0, time.Hour), "one was renewed")
	require.False(t, isFirst(-time.Hour, time.Hour, time.Hour), "the second to expire")
	require.False(t, isFirst(time.Hour), "one live neighbor")
}
