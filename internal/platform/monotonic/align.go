package monotonic

// Periodic writes of different servers share a Raft round, a sync and their wake-ups if they start together. So they follow the
// wall clock's phase. A wrong clock loses only that saving (journal/server-cost.md).

import (
	"context"
	"time"
)

// getPhase returns the time since the wall clock was last a multiple of interval.
func getPhase(interval time.Duration) time.Duration {
	return (time.Duration(time.Now().UnixNano())%interval + interval) % interval
}

// RepeatAligned is Repeat with the steps at the multiples of an interval on the wall clock, as it is at the call
// or after a change of the interval.
func RepeatAligned(ctx context.Context, getInterval func() time.Duration, step func()) {
	for interval := getInterval(); Sleep(ctx, interval-getPhase(interval)); interval = getInterval() {
		intervalCtx, cancel := context.WithCancel(ctx)
		ticker := time.NewTicker(interval)
		step()
		repeatOnTicks(intervalCtx, ticker, func() {
			if step(); getInterval() != interval {
				cancel()
			}
		})
		ticker.Stop()
		cancel()
	}
}

// AlignDelay returns interval, changed by at most a twentieth, so that repeated delays come to end at its multiples on the wall clock.
func AlignDelay(interval time.Duration) time.Duration {
	lateness := (getPhase(interval)+interval/2)%interval - interval/2
	return interval - min(max(lateness, -interval/20), interval/20)
}
