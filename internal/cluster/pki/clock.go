package pki

import (
	"crypto/x509"
	"sync"
	"time"
)

// validityClock gives the time at which peers' certificates must be valid. It ignores a step of the wall clock out of
// the own certificate's validity: established connections would keep the server ready while it could open no others.
type validityClock struct {
	certificate *x509.Certificate

	mutex sync.Mutex
	// The latest wall clock time within the validity, and the monotonic clock then.
	validTime    time.Time
	validInstant time.Duration
}

func (c *validityClock) selectTime(wallTime time.Time, instant time.Duration) time.Time {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if wallTime.After(c.certificate.NotBefore) && wallTime.Before(c.certificate.NotAfter) {
		c.validTime, c.validInstant = wallTime, instant
	} else if c.validTime.IsZero() {
		return wallTime
	}
	return c.validTime.Add(instant - c.validInstant)
}
