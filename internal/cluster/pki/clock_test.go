package pki

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"io"
	"net"
	"testing"
	"testing/synctest"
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

func runHandshake(t *testing.T, client, server *tls.Config) error {
	clientConn, serverConn := net.Pipe()
	serverErr := make(chan error)
	go func() {
		err := tls.Server(serverConn, server).HandshakeContext(t.Context())
		serverErr <- errors.Join(err, serverConn.Close())
	}()
	client = client.Clone()
	client.ServerName = "localhost"
	_, _ = io.Copy(io.Discard, tls.Client(clientConn, client)) // Either end's failure fails the server's handshake.
	return errors.Join(clientConn.Close(), <-serverErr)
}

func TestClockStepWithinTheOwnValidityKeepsAKnownPeerValid(t *testing.T) {
	const day = 24 * time.Hour
	synctest.Test(t, func(t *testing.T) {
		authority, err := CreateAuthority("own")
		require.NoError(t, err)
		older := createMutualConfig(t, authority, "localhost")
		time.Sleep(800 * day)
		renewed := createMutualConfig(t, authority, "localhost")
		for step, configs := range map[time.Duration][2]*tls.Config{-2 * day: {older, renewed}, 30 * day: {renewed, older}} {
			own, peer := configs[0].Clone(), configs[1]
			var offset time.Duration
			installValidityClock(own, func() time.Time { return time.Now().Add(offset) })
			require.NoError(t, runHandshake(t, peer, own))
			offset = step
			require.WithinDuration(t, time.Now(), own.Time(), 0)
			require.NoError(t, runHandshake(t, peer, own))
			require.NoError(t, runHandshake(t, own, peer))
		}
	})
}

func TestKnownPeerCertificateExpiresWithTime(t *testing.T) {
	clock := validityClock{
		certificate:      &x509.Certificate{NotBefore: time.Unix(1000, 0), NotAfter: time.Unix(9000, 0)},
		peerCertificates: map[string]*x509.Certificate{"peer": {NotBefore: time.Unix(1000, 0), NotAfter: time.Unix(2000, 0)}},
	}
	require.EqualValues(t, 1500, clock.selectTime(time.Unix(1500, 0), 0).Unix())
	require.EqualValues(t, 2100, clock.selectTime(time.Unix(2100, 0), 600*time.Second).Unix())
	require.EqualValues(t, 5000, clock.selectTime(time.Unix(5000, 0), 601*time.Second).Unix(), "an expired certificate hides no step")
}
