package pki

import (
	"crypto/x509"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestClockStepDoesNotEndTheValidityButTimeDoes(t *testing.T) {
	clock := validityClock{certificate: &x509.Certificate{NotBefore: time.Unix(1000, 0), NotAfter: time.Unix(2000, 0)}}
	for _, step := range []struct {
		name                        string
		instant, wallTime, expected int64
	}{
		{"wrong from the start", 0, 5, 5},
		{"corrected", 10, 1500, 1500},
		{"stepped back", 20, 5, 1510},
		{"stepped forward", 30, 9000, 1520},
		{"corrected again", 40, 1531, 1531},
		{"expired", 640, 2131, 2131},
	} {
		require.Equal(t, step.expected, clock.selectTime(time.Unix(step.wallTime, 0), time.Duration(step.instant)*time.Second).Unix(), step.name)
	}
}
