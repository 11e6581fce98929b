package pki

import (
	"crypto/tls"
	"crypto/x509"
	"sync"
	"time"

	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
)

// validityClock gives the time at which peers' certificates must be valid. It ignores a step of the wall clock out of the validity
// of the own or a known peer's certificate: established connections would keep the server ready while it could open no others.
type validityClock struct {
	mutex            sync.Mutex
	certificate      *x509.Certificate
	peerCertificates map[string]*x509.Certificate // The latest verified one, by subject.
	// The latest accepted wall clock time, and the monotonic clock then.
	validTime    time.Time
	validInstant time.Duration
}

// installValidityClock sets config.Time and config.VerifyConnection.
func installValidityClock(config *tls.Config, getWallTime func() time.Time) *validityClock {
	clock := &validityClock{certificate: config.Certificates[0].Leaf, peerCertificates: map[string]*x509.Certificate{}}
	config.Time = func() time.Time { return clock.selectTime(getWallTime(), monotonic.Now()) }
	config.Time() // The wall clock may step before the first handshake.
	config.VerifyConnection = clock.recordPeerCertificate
	return clock
}

// recordPeerCertificate runs after the standard verification has succeeded.
func (c *validityClock) recordPeerCertificate(state tls.ConnectionState) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, chain := range state.VerifiedChains {
		c.peerCertificates[string(chain[0].RawSubject)] = chain[0]
	}
	return nil
}

func (c *validityClock) selectTime(wallTime time.Time, instant time.Duration) time.Time {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	steadyTime := c.validTime.Add(instant - c.validInstant)
	isAccepted := isValidAt(c.certificate, wallTime)
	for _, certificate := range c.peerCertificates {
		isAccepted = isAccepted && (isValidAt(certificate, wallTime) || !isValidAt(certificate, steadyTime))
	}
	if isAccepted {
		c.validTime, c.validInstant = wallTime, instant
	} else if !c.validTime.IsZero() {
		return steadyTime
	}
	return wallTime
}

func isValidAt(certificate *x509.Certificate, at time.Time) bool {
	return at.After(certificate.NotBefore) && at.Before(certificate.NotAfter)
}
