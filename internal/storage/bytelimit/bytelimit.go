// Package bytelimit bounds the rate of background work on stored copies.
package bytelimit

import (
	"context"

	"golang.org/x/time/rate"
)

const (
	// DefaultRepairRate bounds the bytes per second of repair, and again those of urgent verification.
	DefaultRepairRate = 128 << 20
	// burstSize is the most that a Limiter grants at once.
	burstSize = 4 << 20
)

// Limiter is safe for concurrent use.
type Limiter struct{ tokens *rate.Limiter }

// New returns a limiter that starts with a full burst.
func New(bytesPerSecond float64) *Limiter {
	return &Limiter{rate.NewLimiter(rate.Limit(bytesPerSecond), burstSize)}
}

// WaitForBytes accepts any size. It fails only if ctx ends.
func (l *Limiter) WaitForBytes(ctx context.Context, size int) error {
	for ; size > 0; size -= burstSize {
		if err := l.tokens.WaitN(ctx, min(size, burstSize)); err != nil {
			return err
		}
	}
	return nil
}
