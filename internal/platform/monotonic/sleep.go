package monotonic

import (
	"context"
	"time"
)

// Sleep waits for duration, or until ctx ends. It returns false if ctx has ended.
func Sleep(ctx context.Context, duration time.Duration) bool {
	select {
	case <-time.After(duration):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

// Repeat calls step after every interval until ctx ends. It drops the calls that a slow step overlaps.
func Repeat(ctx context.Context, interval time.Duration, step func()) {
	ticker := time.NewTicker(interval)
	defer ticker.Stop()
	repeatOnTicks(ctx, ticker, step)
}

func repeatOnTicks(ctx context.Context, ticker *time.Ticker, step func()) {
	for {
		select {
		case <-ticker.C:
			step()
		case <-ctx.Done():
			return
		}
	}
}
